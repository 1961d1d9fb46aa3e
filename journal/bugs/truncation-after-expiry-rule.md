# `--on-gap truncate` dropped a whole stream after an expiry rule (partly open)

A model found it by reading, and the simulation confirmed it. After a first limit or a restore, records expire up to a whole retention late, so a slightly longer rule deletes the oldest objects first.
`restore` then needed `--on-gap`, and `truncate` ended the stream at its start. The choice is one for all streams, so an unfinished upload of one cost all records of another.

**Cause.** `truncate` ended at the first gap, also if no record preceded it.

**Fix.** It passes a gap before the first stored record, unless that is an unfinished upload, and ends at the next one. The gap is still reported, and is unreadable in the new cluster, as with `keep`.

**What remains.** The rule still deletes these records, and they are a gap until they expire. They are older than the retention, so none is deleted early. Two fixes were considered and not built:

| Option | Why not |
|---|---|
| Renew all records that count as new | A broker does not know whether the bucket has a rule. Every first limit and every restore would copy the whole history, to keep records that the operator wants deleted. |
| Take missing oldest objects for expired | Their age went with them, and the next entry's timestamp is from a wall clock. A real loss would become silent. |

**Test.** `LateExpiryTest`. Its `reportsNoGapForRecordsThatAreOlderThanTheRetention` is expected to fail.
