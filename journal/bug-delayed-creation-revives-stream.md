# A creation that timed out revived a deleted stream

A model tester ran `stream create` in an isolated zone, and created and deleted that stream in another. The stream returned when the isolated controller next led.

**Cause.** A follower kept the creation pending without a deadline, and a creation had no base version.

**Fix.** A client reads the metadata version first. A tombstone records the version of its deletion, and a creation from before it fails with `STREAM_EXISTS`.
Followers drop a pending creation like any other command.

**Cost.** One more round trip. A client of wire version 2 sends no version, so the controller uses the one at the request's arrival. For those clients, a broker
that is paused with the request can still deliver it after the deletion.

**Test.** `DelayedCommandTest.refusesCreationAfterDeletion`, `PendingChangeTest.dropsCreationThatTimedOutInIsolatedZone`.
