# A duplicate process witnessed a controller's clean stop

**Found by** a model, by reading. In the simulation, the duplicate was then stopped, as the status advises, and the controller could not rejoin without both peers.

**Cause.** `ZoneWitnesses` chose among all connections of the zone. Safety was not affected, since any process counts runs truthfully.

**Fix.** It omits duplicates. A duplicate's `LoadReport` needs no filter: ownership names a boot id, so a process that never registered reports no stream.

**Test.** `DuplicateProcessTest.namesNoDuplicateAsWitnessOfCleanStop`.
