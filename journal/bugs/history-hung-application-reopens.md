# The producer of a hung application opened a new epoch

A model tester found it on real processes. The application appended once and hung, the write timed out, and readers got `OPENED`, which a standby takes as proof of life.

**Cause.** Only an active epoch that the owner ended led to the suspension. The paths through a write timeout did not check the application's liveness.

**Fix.** `reopenEpoch`, which all of them use, suspends a producer without writes whose application is not alive. Readers of a continuous session still get `SESSION_TIMEOUT`, since the owner's timer runs on after `WRITE_TIMEOUT`.
`tryResume` on a recovering producer counts as a call, or an application that only waits for its position would never get it.

**What remains.** An open that was sent while the application was alive is repeated until it is answered, since it may have been committed.

**Tests.** `ProducerEventTest.hungApplicationReopensAfterAWriteTimeoutOnlyAtItsNextCall` and `applicationThatOnlyTriesToResumeGetsANewEpoch`.
