# Old delete markers stopped retention, offload, `verify` and `restore`

A model tester gave a mock of S3 the scan time of a published measurement: 0.54 s for 10 million delete markers.
With 100 million before each of 48 streams, no stream deleted anything after a change of owner. Offload stalled, owners changed 96 and 144 times in 70 s, and `verify` and `restore` exited with 5.

**Causes.**

- A listing had 4 s, and each retry repeated the scan. The HTTP client's default read timeout of 30 s also limited `ListObjectVersions`, which was meant to have 5 minutes.
- Each timeout halved the pool of all listings, so the others failed in its queue, which counted against the owner.
- A new owner's retention first listed the whole prefix.
- The offline tools listed `CLUSTER/` from its start, through `-generations/`.

**Fix.** `ListingRunner` sends a trivial listing once another has taken 2 s. If the server answers, the slow one continues outside the pool. `ExpirySweeper` lists only the last advance of the retained start, also on
a new owner, and runs the sweeps of whole prefixes in the background, 16 at a time. The tools list the descriptors, and then only the ids that have none. `MonitoredObjectStore` probes even while a listing is pending.

| Rejected by reasoning | Why |
|---|---|
| A long timeout only for the sweeps | Each caller would have to know whether it can meet delete markers. The search for the last watermark marker and the descriptors' listing can too. |
| Repeating a listing with growing timeouts | It takes up to four times the scan. After a NAT device has dropped the pooled connections, an urgent listing would wait 16 s on the next dead one. So the first request keeps running, and short ones race it. |
| Storing how far each prefix is swept | A further key for each stream, and late uploads still need a listing of the whole prefix. |

**Results,** each from one run on real processes and that mock, on a loaded machine.

| Case | Result |
|---|---|
| The tester's case | All 48 streams deleted objects. The largest offload lag was 5.4 s, and owners changed 16 times, as in the control. |
| 100 million markers in `-generations/`, and before the objects and the watermark markers of three streams | `verify` took 2.8 s and `restore` 2.7 s. No listing passed them. |
| Also 700 million before the descriptors, a scan of 38 s | Both took 78 s. The search for ids without a descriptor ran on into `streams/`, and scanned them again. With the first digit of an id in its prefix, both take 41 s. |

**Cost.** One more virtual thread for each listing, and one trivial listing at a time while any is slow. A slow listing has two requests: the first, and a repetition that is replaced at doubling intervals.
What an earlier owner had not deleted waits for the background sweep.

**A dropped connection during a slow scan.** At first each repetition had 4 s. A second model tester found that a scan of over 4 s could then never replace a first request whose connection was dropped:
the probes succeeded, so the listing waited for the socket timeout of 6 h. That holds a sweep, or `verify` and `restore`. A repetition now runs until the next one starts, so one outlasts any scan.
The price is that the server scans twice meanwhile. A device that drops every connection which is idle for less than the scan still defeats it. TCP keepalive was not tried.

**Remains.** A server that answers a long scan with an error, and not late, fails that listing each time. Only its sweep waits for it.

**Tests.** `ListingRunnerTest`, `ListingProbeTest`, and `SlowListingTest.deletesExpiredObjectsAfterAChangeOfOwner`.
