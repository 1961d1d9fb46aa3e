# `verify` called a bucket with a corrupt bundle intact

A model's test flipped one bit in the last of 18 bundles. `verify` reported no problem for any of 600 streams, and `restore` succeeded, although 32 streams lost an acknowledged record that was 6 s old.

**Cause.** Findings belong to streams, and a corrupt bundle names none. So it was only logged.

**Fix.** It is a finding for every stream, at its end. That also flags the streams that it did not hold, but nothing can tell them apart.

**Test.** `TailBundleTest.reportsCorruptBundleForEachStreamThatItMayContinue`.
