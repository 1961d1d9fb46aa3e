# Hung name lookups blocked all other lookups

A model suspected it from reading, and a test confirmed it. If one host's name server does not answer, as when its zone is cut off, the repeated dials of that host
occupied all four lookup threads. The process then could not connect to any other host by name.

**Fix.** Dials of one address share one lookup, and each lookup has its own thread. So threads are bounded by the addresses in use.

**Test.** `HostResolverTest`, with a name service that hangs. It was not tried with a real name server.
