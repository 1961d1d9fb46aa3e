# `consume --allow-stale` fails with TLS (open)

Found by a model tester. After the loss of two zones, `consume --allow-stale` got no record from the remaining broker's cache.

**Cause.** With TLS, a broker serves clients only with a [lease on the rights](stale-broker-forwards-revoked-client.md), and a single zone cannot renew it.

**Why it is open.** The broker cannot distinguish the loss of two zones from a partition in which they confirm a revocation. An exemption for the option would let every revoked client read there, since the client sets it.
A fix needs an operator's action on that broker that waives the lease, which is a new feature.

**Test.** `StaleReadTest.readsTheOwnersCacheAfterTheLossOfTwoZones` is expected to fail.
