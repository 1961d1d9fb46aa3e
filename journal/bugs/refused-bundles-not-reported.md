# Refused bundles left the cluster `HEALTHY`

A model found it on real processes (`bucket/refused-bundles-not-reported`). The store refused each PUT under `-bundles/` for 50 s. The status had no problem, and a restore lost records older than 15 s in 670 streams.

**Cause.** The writer, the sweeper and the unpacker each used the unmonitored store, and logged or dropped their failures.

**Fix.** All three send their requests through `BundleSource`, which repeats each one and reports it as `object_store_failing` until it succeeds. That replaces their three kinds of retry.

Not chosen: the archive's `MonitoredObjectStore`. It keeps the latest result for each kind of request, so any other upload would clear the failure. It would also count the broker as unable to upload, and move its streams to brokers with the same policy.

**Test.** `BundleFaultTest.reportsRefusedRequestUntilItSucceeds`, for a PUT and a deletion.
