# Relief returned a stream to a broker whose partition had just healed

**Symptom.** `NetworkFaultsIT.keepsOwnershipAwayFromABrokerThatIsStillCutOff` failed beside three other workloads. The owner was short of CPU
time, so it reported saturation, and its stream moved back to the first owner 2.3 s after a cut of 25 s. No release had this.

**Cause.** The [relief](../bounded-controller.md) of a saturated owner accepted any broker after a fifteenth of its hold-down. That is right after a
restart, but the hold-down exists for partitions that flap.

**Fix.** Only a new run of the broker recovers early. The cost is that a healed zone takes no streams for 30 s, as in 0.3.0.

**Not tried.** Telling a loop that waits for a core from one that is full. It would avoid this move, but not one at a real overload.

**Test.** `SaturationReliefTest.keepsHoldDownOfBrokerThatWasCutOff`.
