# The rig's prewritten memory omitted the spill

A model ran `peak-long-outage.yaml`, whose drain refused 281,043 orders. The overload began within 2 s of the end of `MemoryBallast`, and the same run passed with twice that memory.

**Cause.** With emulated disks, the spill is on the tmpfs too, once in each zone. The estimate had only the objects and the histories, so each further page cost a fault in the hypervisor.

**Fix.** The estimate adds the payload of the object store's faults, three times and with a fifth for the framing. This repairs the rig, and is no gain of the product.

**Test.** `WorkloadParserTest.countsTheOutagesOfTheObjectStoreAsSpill` covers the estimate.

**Open.** The product amplified that shortage: it blamed each target in turn, rolled 406 times, and sent 650 MB/s of second copies. No test has a slowdown of all targets during a drain yet.
