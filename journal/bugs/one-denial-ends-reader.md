# One broker with old rights ended a healthy reader

Found by a model that read the code. A reader also waits on the brokers that rank above its own, and a denial from any of them was final.

**Cause.** Each broker has its own copy of the rights file, but the reader took one answer for all.

**Fix.** A denial makes that broker unavailable, and is retried each second. The reader fails once all connected brokers among its
first six deny it.

**Cost.** After a revocation, a reader continues while one of those brokers has the old file. Any client could already do that.

**Test.** `StreamReaderTest.failsOnlyWhenEveryBrokerDeniesTheRight`.
