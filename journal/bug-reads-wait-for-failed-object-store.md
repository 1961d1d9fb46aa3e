# Reads waited for a failed object store while targets had the records

A model tester saw seeks by time that timed out in fault runs, and found the causes by reading. The simulation confirmed both.

**Cause.** A seek among offloaded records began with an estimate from the objects' headers, and waited for it without limit. A fetch asked the targets once, skipping slow and
unreachable ones, and then only the object store.

**Fix.** While the object store is failing, a fetch asks the targets again each second, and a seek drops the estimate. Its probes then go back from the end at doubling distances,
since targets keep the newest entries. A seek that overshoots what they have still waits.

**Cost.** None while the object store works. A seek that has dropped its estimate can download more objects after the recovery.

**Test.** `ObjectStoreOutageReadTest`.

The third suspect, `EpochSearch`, reads only for an epoch that is older than the four in a producer's row. The needless read was [fixed earlier](bug-epoch-check-expires.md).
