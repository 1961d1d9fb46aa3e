# A restore drill reported expired objects as gaps

A model tester restored beside a running cluster with a retention, and got gaps and unknown producers.

**Cause.** The retained start moved between the read of the descriptor and the listing.

**Fix.** A plan that finds damage is repeated while the descriptor has changed, up to 16 times.

**Cost.** None.

**Test.** `DamagedStreamRestoreTest`.
