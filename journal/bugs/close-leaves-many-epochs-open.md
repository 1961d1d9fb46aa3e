# A close left most of thousands of epochs open

Found by a model tester, on real processes.

**Symptom.** A client with 16,000 producers ended 2,966 epochs, and returned normally.

**Cause.** Each producer's 900 ms started at once, while the client sends only 256 requests at a time.

**Fix.** While more than 256 closes are pending, each confirmed end restarts that time. That alone ended only 638 epochs on an overloaded machine, where every waiting request also ran its retry timer. So a stream's closes now start in turn, 256 at once. Sending all at once was rejected, because an owner refuses more than 4,096 pending requests.

**Cost.** Such a close lasts as long as the cluster needs. In an outage, it ends as early as before.

**Tests.** `CloseManyProducersTest`.
