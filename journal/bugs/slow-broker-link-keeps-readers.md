# A reader stayed on a broker's slow link

A model tester limited a follower's outbound bandwidth. The reader of its zone fell 12.8 s behind in 24 s.

**Cause.** A reader left only a broker that was silent or unavailable.

**Fix.** While entries arrive, the client pings their broker. If the answer takes 700 ms, the reader ranks that broker last. It does so again only after a timely answer
of its selected broker, so that a client whose own link is slow does not keep discarding its prefetch.

**Cost.** Four pings a second on each connection that delivers. Clients of 68925da lack this fix.

**Test.** `ReaderBrokerChoiceTest.leavesFollowerWhoseEntriesAreLate`, with `TO_CLIENT`.
