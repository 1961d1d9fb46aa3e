# A change of a named reader took effect twice

Found by a model that read the code, and shown by two model testers on real processes (`history-reader-change-applies-twice`, `history-deleted-reader-returns` and `connectors-reader-change-applied-twice`).

**Symptom.** After a short pause of a follower, one `setPosition` or `deleteReader` undid a newer instance's commit, and a deleted name returned.

**Cause.** The client took a conflict of one attempt as proof that no attempt had taken effect. The owner could not tell "never existed" from "deleted since".

**Fix.** The owner answers a copy of one of its last 32 changes with the first result. Otherwise the client repeats a change only if every attempt was refused, and else reports `UNAVAILABLE`. The claim of a new name carries the log index of its listing, and is refused if a deletion or a change of owner followed that. Tombstones were rejected, because they need a bound and space in each checkpoint.

**Cost.** A change that races both a failover and another change, or the creation of a name that races a failover, can end as `UNAVAILABLE`. Older clients keep the second cause, and part of the first.

**Tests.** `NamedReaderTest.appliesAChangeOnceIfItsAnswerIsLost` and `ignoresALateCopyOfTheClaimThatCreatedADeletedName`.
