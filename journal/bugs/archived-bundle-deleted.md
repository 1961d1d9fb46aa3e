# Brokers deleted an archived bundle with the only copy of its records

A model suspected it by reading, and another wrote a script for real processes: all targets lose their disks while the bundles are in an archive tier.

**Cause.** `BundleSource.readParts` returned no parts for a corrupt or archived bundle. The sweeper took that as proof that all parts were obsolete, and `accept-loss` as proof that the stream had no more records.

**Fix.** An unreadable bundle is a separate result. The sweeper keeps it, and the broker reports `history_unreadable` with its key. `accept-loss` waits for an archived bundle, whose records still exist. It passes a corrupt one, whose records are what the operator has given up.

**Cost.** An obsolete bundle that is unreadable stays until an operator restores or deletes it, and the report ends at the next sweep, within 5 minutes.

**Tests.** `BundleFaultTest.keepsAndReportsUnreadableBundle` and `acceptedLossWaitsForArchivedBundle`.
