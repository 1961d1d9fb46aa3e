# An expiry rule deleted a new snapshot's records after a first retention limit

A model tester suspected it, and the simulation confirmed it. A stream with old records got its first limit, and then a snapshot at an old offset. A rule longer than that limit deleted the records after the offset.

**Cause.** `SnapshotRenewal` took an offset's age from the retention's marks. The records that exist at a first limit count as new there, so their renewal started only after half the retention.

**Fix.** An offset that no mark precedes has an unknown age, and is renewed at once.

**Cost.** A needless renewal if a snapshot of young records precedes the first mark.

**Remains, by reading.** The marks do not count a stop of the cluster. A snapshot that is stored after one, at an offset from before it, is renewed late by that time.

**Test.** `FirstLimitRenewalTest` fails without the fix.
