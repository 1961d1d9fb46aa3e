# A moved local cluster refused its bucket

A model tester took a port of a stopped local cluster. After `local start`, all brokers reported `wrong_bucket`, and reads of the history hung.

**Cause.** The S3 server's port is part of the recorded location.

**Fix.** `local start` adopts the bucket after a move. A file marks the move until that has succeeded.

**Cost.** That start takes a few seconds longer.

**Test.** `LocalCommandIT.reopensItsDataOnOtherPortsWhenOneWasTaken`.
