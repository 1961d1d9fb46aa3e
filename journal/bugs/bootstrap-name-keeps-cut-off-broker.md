# A new client stayed with a cut-off broker behind its only bootstrap name

A model tester gave `produce` one name with the addresses of all brokers, and cut the first one's zone from the others. The command exited with 5 in 4 of 4 runs.

**Cause.** A name had one link, which moved to the next address only when a connection failed. The broker that is cut off accepts connections, and refuses the lookup that would name the others.

**Fix.** At its start, a client also opens a link to each address of a name that has several. It uses only those of the first one's family, so that `localhost` gains no link that never connects.

**Tests.** `BootstrapNameTest`, and `HostResolverTest.listsTheAddressesOfTheFirstFamily`.
