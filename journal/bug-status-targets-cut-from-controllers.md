# The status said "no write commits" while writes committed

A model tester saw it once, with the targets of two zones cut from the controllers alone. The simulation reproduces it.

**Cause.** `too_few_nodes` counts the targets that are up for the controllers, and its text drew a conclusion about the brokers, which have their own connections.

**Fix.** The text says what the controllers see and when writes commit, and the action names the network. The verdict stays `unavailable`, although writes may commit.

**Test.** `TargetsCutFromControllersTest`.
