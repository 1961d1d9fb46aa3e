# Reads waited for a failed object store while targets had the records

A model tester saw seeks by time that timed out in fault runs, and found the causes by reading. The simulation confirmed both.

**Cause.** A seek among offloaded records began with an estimate from the objects' headers, and waited for it without limit. A fetch asked the targets once, skipping slow and
unreachable ones, and then only the object store.

**Fix.** While the object store is failing, a fetch asks the targets again each second, and a seek probes beside its pending estimate. These probes go back from the end at doubling distances,
since targets keep the newest entries. A seek that overshoots what they have still waits.

**Cost.** None while the object store works. While some requests fail, a seek can download a few more objects. A first version dropped the estimate, and `LongHistoryTest` timed out when a fifth of the requests failed.

**Test.** `ObjectStoreOutageReadTest`.

The third suspect, `EpochSearch`, reads only for an epoch that is older than the four in a producer's row. The needless read was [fixed earlier](epoch-check-expires.md).
