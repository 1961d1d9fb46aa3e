# A new quota failed a flooding gateway's accepted writes (partly open)

A model set a quota of 100 kB/s on a flooding gateway. 50,000 accepted writes were rejected, and none committed for 30 s.
The broker charged what the client had accepted before it knew the quota, took it for a client that ignores quotas, and suspended it until that debt was paid.

**Fix.** For 10 s after a quota is set or lowered, a producer's batches cause a debt of at most 250 ms, up to the default queue and one window. Some debt remains, so that the processes of a name share the new rate at once.
An older debt shrinks with the rate. Only a broker to which the name is connected does this, so a broker's start grants nothing.

**Rejected.** The client could state its backlog. That is exact, but the broker would still have to bound the claim, and it would not help clients of 0.4.0 and 0.5.0.

**Cost.** A client that ignores `AppendQuota` gets 74 MiB for each session in those 10 s.

**Open.** A backlog above 74 MiB, one that needs over 10 s, and that of a stall of over 12 s are still charged. Each needs a larger queue or write timeout than the default.

**Test.** `QuotaTest.failsNoWriteThatPrecedesALowerQuota`.

## A lead: quotas after `accept-older-metadata`

A quota that is set afterwards applies, because the metadata version skips the lost ones. But a running client keeps a quota from the lost changes until it restarts or `quota set` is run, since the restored one has a lower version, or is never stated. That is open. `LostQuotaTest` shows both, and the second is expected to fail.
