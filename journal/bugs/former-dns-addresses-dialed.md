# A client kept dialing a name's former addresses

A model tester found it in [the repeated lookup](later-dns-addresses-not-tried.md): 70 s after ten addresses had left the name, a client without streams dialed them 247 times in 3 s.

**Cause.** Only the arrival of a route closed expired links.

**Fix.** Each lookup closes those that no route has named. The others stay until a route arrives, so a long outage of the client loses no broker.

**Test.** `BootstrapNameTest.stopsDialingAnAddressThatTheNameHasLost`.
