# A close left a new epoch open

Found by a model tester. Of 25 producers that closed just after their epoch had ended, 21 had `OPENED` as their last event.

**Cause.** The close only forgot the request for the next epoch, which the owner already had. So did a client's close with a first
open in flight.

**Fix.** Both wait for the answer, and end that epoch.

**Cost.** In an outage, such a close takes its 900 ms of grace.

**Test.** `CancellationTest.closeEndsTheEpochThatItsProducerIsOpening` and `endsTheEpochOfAnOpenThatWasInFlight`.
