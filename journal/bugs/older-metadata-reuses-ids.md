# `accept-older-metadata` reused stream ids and entry indexes

**Found by** a model tester. After the runbook's procedure, a new stream served the records of a lost one, or all brokers crashed
in turn on an upload.

**Cause.** The acceptance only reset a number on the targets. The controllers assigned ids, epochs and indexes again, while the targets
and the bucket still held data under them.

**Fix.** Targets pass the acceptance to the leader, which commits `AcceptMetadataLoss`.

- Stream ids, owner epochs, snapshot ids and metadata versions skip a range that follows from the highest lost version. A constant skip
  would repeat them when one backup is accepted twice.
- Each owner adopts the stream's last descriptor from the bucket, with its origins, retained start or tombstone. Without that, a
  stream whose objects had expired or were deleted since the backup never resumed.
- The stream then continues as after `accept-loss`, with a new origin and generation. Of the open segment, it takes only entries that
  two members have or that are known to be committed, because a lost takeover may have replaced the others.
- Retention ends, since a lost change may have extended it. Targets delete the segments of lost streams.

**Cost.** No stream resumes without the object store. All running clients get `DATA_LOST`, and the operator sets each retention again.
A snapshot that was replaced after the backup is unreadable.

**Test.** `OlderMetadataTest`.
