# `isEpochOfProducer` expired for a retained record

Found by a model tester, on real processes.

**Symptom.** For a tail record of a long-lived gateway, the question whether the matcher wrote it failed with `EXPIRED`. One forged report
therefore stopped the example gateway for good.

**Cause.** The search followed only the named producer's history, through the entries that opened its epochs. It did so even if the row
listed that whole history.

**Fix.** The owner first looks for the epoch in all resident rows. A row with fewer than four epochs needs no read. If the search still
meets an expired open, the queried epoch was opened before the retained start. So if it has a retained record, it is open in the checkpoint
there, which the owner reads. The example gateway repeats a check that has failed.

**Cost.** A query for an epoch that is not open scans the resident rows.

**Tests.** `EpochCheckTest`.
