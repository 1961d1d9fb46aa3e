# Four suspects in the terms of two clusters

A model found them by reading. Each was real, and has a case in `SinglePrimaryTest`.

| Suspect | Cause | Fix |
|---|---|---|
| An earlier promotion fenced a later one (`operator-earlier-promotion-fences-later`, which another model showed on real processes). | During a handover, the old primary's promotion got term n+3, and the standby's n+2. No fixed increments fit both orders, since neither cluster knows of the other's promotion. | A promotion raises the term's number to the cluster's time in milliseconds. Clocks that differ by more than the time between the two choose the wrong one, but still only one. Clients need no change. |
| One failed poll disabled the check of a promotion. | See [the promotion beside a running primary](promotion-ignores-running-primary.md). | |
| A primary on a backup from its time as the standby left two standbys. | See [older metadata](older-metadata-makes-two-primaries.md). | |
| A primary of term 0 with a stray key `primary` was hidden from clients of both clusters. | Until it has metadata, its broker announces an empty standby. Term 0 had no announcement that replaces that. | Such a broker announces the primary with version 1. |

If the loser of two such promotions has the higher [range of ids](generation-ids-repeat.md), it cannot fail back without a full copy. It stays readable.
