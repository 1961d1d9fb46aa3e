# A stopped example matcher fenced its successor

A model tester found this in the code, and the simulation repeated it: a standby is cut off during its takeover and stopped, another instance opens the producer, and the cut ends.

**Cause.** `Matcher.run` closed the result of a pending open, but did not cancel it. The open read the successor's epoch, and fenced it.

**Fix.** It cancels the open. A request that is already sent is conditional on the earlier epoch.

**Test.** `ExampleVenueTest.stoppedMatcherDoesNotCompleteItsTakeover`.
