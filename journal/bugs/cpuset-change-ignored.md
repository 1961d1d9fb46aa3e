# A server ignored a change of its cpuset

A model tester moved a broker and a target to three other cores, of which one overlapped. Both were left with that core.

**Cause.** Linux 6.2 and later intersect a thread's cpuset with the mask that was last set for it. The server set the mask of every thread, including the one from which it read its cores.

**Fix.** The process's first thread, which is idle, is never set. A cpuset of fewer than three cores now also resets the other threads' masks.

**Test.** `ThreadSchedulingTest.followsChangesOfTheCpuset`, with a model of that kernel rule.
