# During a DNS outage, a connected client could open no reader

A model tester found this in the code. It was repeated with a scripted name service.

**Cause.** Readers have connections of their own since 68925da, and each dial needed a lookup. So did snapshot transfers and all redials.

**Fix.** `HostResolver` keeps each name's last addresses. It uses them if a lookup fails, or takes over 200 ms. A late result applies to the next dial.

**Cost.** The JDK reports a deleted name like an outage, so its last address is still dialed. The checks of the certificate, the node id and the incarnation apply to that connection.

**Test.** `HostResolverTest.usesTheLastAddressesOnlyDuringAnOutage`.
