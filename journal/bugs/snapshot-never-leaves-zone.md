# A snapshot transfer stayed with its zone's stuck brokers

A model tester found it on real processes of 68925da. While the object store hung for two brokers of the client's zone, every
transfer failed after 30 s.

**Cause.** A call had time for three attempts, and made two at each broker.

**Fix.** All attempts at one broker share a third of the timeout, so a third broker is always reached.

**Test.** `BrokerChannelTest.reachesAThirdBrokerAfterTwoThatDoNotAnswer`. It fails without the fix.
