# `produce` dropped any JSON object with `event_id`

A model tester found it on real processes of 68925da. An application's own object was skipped, with exit code 0.

**Cause.** That key alone identified a producer event.

**Fix.** An event needs a string `event`, an integer `event_id`, and no key that `consume` does not print. Anything else is
refused with its line.

**Test.** A row of `RecordFormatTest.namesTheLineOfInvalidJson`. It fails without the fix.
