# The status said "no write commits" and `UNAVAILABLE` while writes committed

A model tester saw it once, with the targets of two zones cut from the controllers alone. The simulation reproduces it, and also with a drained owner as the only running broker.

**Cause.** `too_few_nodes` counts the nodes that are up for the controllers, and drew a conclusion about the owners, which have their own connections. A first fix changed only its text.

**Fix.** While the owner of every stream reports that it can commit, the problem is `failover_blocked`, whose verdict is `DEGRADED`. A cluster without streams has no such evidence, and keeps `too_few_nodes`.
That verdict would hide full targets, which cannot report while they are cut. So an owner that lacks space reports `no_space` itself while it reaches a target that is down for the controllers.

**Limit.** The client computes the verdict, so one of 68925da still says `UNAVAILABLE`.

**Test.** `TargetsCutFromControllersTest`.
