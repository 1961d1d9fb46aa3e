# A handover ended a restarted broker's warm-up

At the peak, the broker then joined with interpreted code, got its zone's clients, and up to 21,276 orders were rejected.

**Cause.** Any stream in a takeover counted as an outage, also one that a saturated owner had just handed over.

**Fix.** A takeover by a running broker counts after 1 s. [The trace](../return-at-peak.md#the-broker-joined-without-its-warm-up) has the figures.

**Tests.** `OutageDetectorTest.ignoresSuccessiveHandovers` and `needsNodeOnceATakeoverLasts`.
