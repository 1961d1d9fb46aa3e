# A refused deletion of a finding's marker was reported as a failure to offload

A model tester denied `DeleteObject`, removed an object and put it back. The status then showed "cannot offload to the object store", although offload worked.

**Cause.** The broker deletes the `.unreadable` marker of a range that is readable again. That request went through `MonitoredObjectStore`, which repeats and reports a failed deletion.

**Fix.** That deletion is not monitored, like those of the other markers. While the marker remains, the owner checks its range every 5 s.
A refused deletion of expired objects or snapshots is still reported.

**Test.** `BlockedDeletionTest.reportsNoProblemOnceAMissingObjectIsBackWhileDeletionsAreRefused`.
