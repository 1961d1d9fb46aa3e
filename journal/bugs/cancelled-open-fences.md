# A cancelled open fenced the next producer

Found by a model tester. After an open was cancelled, interrupted or timed out by the application, 15 of 48 later producers became
`FENCED`.

**Cause.** Nothing observed the future, so the operation kept retrying, and opened on top of its successor. Queries and commands
also continued.

**Fix.** No attempt starts once the operation's future is complete. An open that is in flight is awaited, and its epoch is closed.
A thread that is already interrupted sends nothing, and an interrupt that comes after the result returns that result.

A later model tester found the same in the example: cancelling `Gateway.openAsync` did not reach the open inside it, and fenced the running gateway in
3 of 3 runs. `Matcher.openAsync` leaked its reader. Both now pass a cancellation to their steps (`CancellableOpen`); `ExampleVenueTest` tests the gateway.

**Test.** `CancellationTest`. A cancelled store or deletion of a snapshot had the same mistake: `SnapshotCancellationTest`.
