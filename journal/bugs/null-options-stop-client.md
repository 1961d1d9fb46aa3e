# A null argument stopped the whole client

Found by a model tester. `openProducer` with null options closed all other producers.

**Cause.** The options were first read on the client's thread, where any exception is fatal. So were `ReaderOptions` and the id
for `declareControllerLost`.

**Fix.** The caller's thread checks them.

**Test.** `FaultyCallTest.throwsForNullArgumentsOnTheCallersThread`.
