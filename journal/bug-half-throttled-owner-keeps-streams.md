# An owner whose link carries half of the load keeps its streams

**Open.** Model testers limited the uplink of an owner's zone to 2.5 MB/s, and 72% of the writes were rejected without a handover. A throttled listen port gave no failover either,
and packets that were reordered on the way to an owner stalled the other zones for 6 to 12 s.

**Cause.** Both look like overload, which must keep the owner. A congested broker hands over only below 1.5 MB/s or below half of what another one sends, and an inbound link counts as
stalled only below 64 KiB in 600 ms. `UnreachableOwnerTest.keepsOwnerWhoseInboundLinksAreSaturated` requires the latter.

**Not attempted.** Telling the two apart needs a test of another broker's path at the stream's rate, whose padding would add to a real overload.
A limit on the age of a ping would also depose an owner under overload.

**Tests.** `ThrottledZoneTest.handsOverWhenUplinkCarriesHalfOfTheLoad` and `UnreachableOwnerTest.replacesOwnerWhoseInboundLinksCarryAFractionOfTheLoad`, expected to fail.
