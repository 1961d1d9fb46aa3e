# A promotion waited for a target that was down

A model's review powered off one target of a standby, and promoted the standby 20 s later. After a further 60 s, the stream still took no appends.

**Cause.** A mirror ends its generation like an accepted loss, whose survey waits for every member of every segment. The mirror had rolled, but its closed segment still named that target:
a mirror offloads only up to a checkpoint of the primary. The random runs missed it, because they check the promotion after all faults have ended.

**Fix.** A mirror's survey does not wait for the other members of a closed segment once one has reported its last entry. If that one then fails a read, the survey waits for all of them again.
So the result is that of a complete survey, and the model's rules are unchanged. The open segment at first still needed every member, so a target that failed during the promotion blocked it. Now the mirror's owner states the log's committed end in `EndGeneration`, which closes that segment too.

**Tests.** `PromotionTest.keepsEveryCopiedRecordWhileAZoneOfTheStandbyIsDown` and `keepsEveryCopiedRecordIfATargetFailsDuringThePromotion`.
