# Ordinary stalls renewed the overload limit forever

A model found it by reading, and showed it with `AdmissionControl` alone. After one overload, a stream with four times the needed capacity stalled for 200 to 350 ms in each 1.2 s. The producer refused 85 to 1,161 of 20,000 writes, and none without the earlier overload.

**Cause.** The limit is about 300 ms of the commit rate, and lasts until the backlog has stayed below half of it for 1.5 s. A stall of 150 ms reaches that half at any capacity.

**Fix.** The backlog renews the limit only together with a queueing delay, which a stall does not raise, or after half a second without a prompt write.

| Option | Result |
|---|---|
| End the limit after 500 ms of prompt writes | Not chosen. By reading, stalls that are under 500 ms apart would still renew it. |
| Only a queueing delay renews it | `OverloadTest.returnsToBackpressureAfterSuddenLossOfCapacity` failed. A producer with a small share gets so few acknowledgements that its waits count as stalls. |
| Chosen | `OverloadTest`, `VaryingCapacityTest` and `QuotaTest` pass unchanged. |

**Test.** `AdmissionControlTest.endsOverloadLimitDespiteRepeatedStalls`. Four of its five cases failed before.
