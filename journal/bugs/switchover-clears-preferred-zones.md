# A switchover cleared the preferred zones

A model found it on real processes (`standby/switchover-clears-preferred-zones`), with different zone names in the two regions.

**Cause.** A new mirror recorded its own preference as the primary's. The new primary's then looked like a change, and a change to a zone that the cluster lacks removed the preference.

**Fix.** A mirror follows a change only if that names or clears a zone of its own cluster. The first settings after a change of roles only record the new primary's preference, if the mirror has one of its own. This applies at feature level 6, since all controllers must decide alike.

**Cost.** One command after a change of roles, for each stream with a preference. Such a stream does not follow a change that the new primary makes before the old one has first read it. Carrying the preference in the term would not cover a failback either.

**Tests.** `RoleChangeTest` and `SwitchoverAnswerTest`.
