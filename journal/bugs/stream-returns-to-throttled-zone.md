# A stream returned to a throttled zone

A model tester found it on real processes. After two slow takeovers, the stream went back to the broker that had just failed its path test.

**Cause.** One failed takeover outranked a failed path. An idle second broker behind the same uplink looked healthy. A broker that had been `DOWN` never tested its path.

**Fix.** A failed path counts as four failed takeovers, and one elsewhere in the broker's zone as two, so each broker is still tried in the end. Balancing moves nothing into such a zone.
A broker that loses its streams while it is `DOWN` tests its path too, at 3 MB/s.

**Cost.** 3 MB of padding from each such broker after a partition. While one broker is slow, the others of its zone get no streams by balancing.

**Test.** `ThrottledZoneTest.givesIdleBrokerOfThrottledZoneNoStream`.
