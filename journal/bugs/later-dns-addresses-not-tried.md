# Addresses that a bootstrap name gained later were never tried

A model tester built a client while its bootstrap name had one address, added the other two, and cut the first broker's zone off. The client could open no producer.

**Cause.** `BrokerPool` listed a name's addresses only until the first answer.

**Fix.** It repeats the lookup each second, and links all addresses once the name has had more than one. The JVM caches lookups, by default for 30 s.

**Test.** `BootstrapNameTest.triesAddressesThatTheNameGainsLater`.
