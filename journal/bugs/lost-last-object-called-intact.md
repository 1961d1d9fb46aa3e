# `verify` and `restore` succeeded although a stream's last object was lost

A model tester offloaded 200 records, and deleted the object with the last 100. The watermark marker said 200. `verify` printed `intact` with the end offset 100, and `restore` exited with 0, so the new cluster
would have used the offsets 100 to 199 again.

**Cause.** `verify` used the marker only to lower the end, and `restore` never read it.

**Fix.** [One function](../stream-end.md) decides where a stream ends. An end below the marker is a gap. The tools also find a stream of which only the marker remains.

**Tests.** `StreamEndAgreementTest`: `verifiesAndRestoresEverySubsetOfTheObjects` and `reportsAStreamOfWhichOnlyTheMarkerRemains`.
