# A producer below its share was refused

A model found it in the simulation, after the [limit on small backlogs](overload-fails-accepted-writes.md). As an overload set in,
three producers of 40 kB/s, with a share of 333 kB/s, had 9 to 51 appends refused; with 68925da, none. Producers of 250 kB/s lost up to half
of their appends, with 68925da too. With all syncs at 300 to 800 ms and no overload, a quarter of the appends were refused in some seeds.

**Cause.** A producer saw only its own growing backlog. That looks the same for one of 90 equal producers, which must be limited, and for
a small one beside a large one. A step in the disks' latency looks like it too.

**Fix.**

- While acknowledgements are late, each broker measures what every producer of the late streams commits, and reports the max-min share
  (`FairShareMeter`, `FairShare`). No overload limit starts below it. Without a report, the client measures its own producers.
- The limit on a small backlog needs evidence of a queue: frequent acknowledgements, and 1 MiB in all contending backlogs together.

**Tried and failed.** Five acknowledgements during the oldest write's wait, as that evidence: three slow targets produce up to six, and 6 of 20 seeds
were refused. It also came too late until `GroupSizeLimit` followed a loss of throughput.

**Cost.** A message of wire version 3, at most 20 times a second on a connection. A map update for each late batch.

**Limits.** A broker does not see a stream for which it has no late producer.

**Test.** `OverloadTest.refusesNoSlowProducerAtTheStartOfAnOverload`, `refusesNoSlowProducerWhileOtherZonesCauseAnOverload`,
`refusesNoSmallProducerWhileAllSyncsAreSlow`, and `FairShareMeterTest`.

## A producer slightly below its share (open)

Four of twelve producers appended at a fraction of an equal share, and the others at 2 to 4 times that share. At 80%, none of six runs refused them; at 87% and at 95%, two of six each.
In one run at each of these rates, the refusals continued from the third to the sixth second, while the others committed more than the four had offered.

**Cause.** The first estimates of the share are low, so a limit can start. From then on it follows the producer's own commit rate, and the shares converge slowly.

**Tried and failed.** A limit from the larger of that rate and the share, and a floor of the share times the latency. Each ended the refusals at 87% in those runs, and
left two of six at 95%. The floor also lowered the others' throughput by up to 8%. Neither keeps the promise, so neither was kept.

**Test.** `OverloadTest.refusesNoProducerSlightlyBelowItsShare` is expected to fail.

## Large producers on disks with a high latency

With all syncs at 300 to 500 ms, producers with a backlog above 128 KiB have a third or more of their appends refused, as with 68925da. The step
in latency starts an overload limit of at most 340 ms at the measured rate. That is less than one write takes, so the rate falls, and the limit with it.

**Fix.** The [new admission](../admission.md) counts a wait for a sync as a stall, which starts no limit.

**Test.** `OverloadTest.refusesNoLargeProducerWhileAllSyncsAreSlow`.
