# The example gateway called itself connected while it withheld reports

Found by a model that read the code. `isConnected` promises that silence means no trade.

**Cause.** It asked only the reader. Reports of a new epoch wait in the gateway until the cluster has said whose epoch that is.

**Fix.** It is false during that wait.

**Test.** `ExampleVenueTest.gatewayIsNotConnectedWhileItWithholdsReportsForAnEpochCheck`.
