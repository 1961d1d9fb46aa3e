# `drain` and `declare-lost` undid each other

A model tester found this by reading, and the simulation confirmed it. `drain` made takeovers wait again for a target that was declared lost. `declare-lost` made a drained target
take new records when it returned.

**Cause.** A node had one mode, and each command replaced it.

**Fix.** The mode `DRAINED_AND_LOST` keeps both. `undrain` still reverts both, as documented. Clients of wire version 2 see that mode as `LOST`.

**Test.** `NodeOperationsTest.keepsBothDrainAndDeclaredLoss`.
