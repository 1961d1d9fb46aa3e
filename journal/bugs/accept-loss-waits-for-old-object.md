# `accept-loss` waited for an archived object

A model tester archived the object of a stream's last record, and accepted a loss. The stream never resumed, although a later checkpoint was readable.

**Cause.** The search for a checkpoint started at the last record.

**Fix.** It goes backwards by object from the end.

**Cost.** One listing for each object that it reads.

**Test.** `BlockedDeletionTest`.
