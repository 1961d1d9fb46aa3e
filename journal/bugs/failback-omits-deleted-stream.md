# A failback did not export a stream that the promoted cluster had deleted

A model found it on real processes (`generations/failback-omits-deleted-stream`). The old primary had acknowledged 20 records after the cut. The failback exited with 0 and an empty file, and the records were gone. The guarantees exempted that case.

**Cause.** `FailbackPlan` took the deletion for the operator's consent. But that operator had never seen the records after the cut.

**Fix.** The export has every retained record of each stream that the failback deletes, since a tombstone does not show the cut. The exemption is gone.
The same mistake had a second instance: the promoted cluster has expired records that the old primary's own retention or snapshot would keep. The export then begins at the old primary's start too.
A deletion between the export and the failback makes the command refuse, so that it is repeated.

**Rejected.** A refusal would leave only a full copy, since a fenced cluster takes no deletion. Exporting everything that the promoted cluster has expired would write days of records after each long outage, which both retentions have given up.

**Cost.** Such an export also has records from before the cut, which the application has processed. [Snapshots](failback-omits-snapshots.md) are exported too.

**Tests.** `StreamComparisonTest`, and the planted bug `failback-omits-deleted-stream` of the random runs.
