# A creation that timed out revived a deleted stream

A model tester ran `stream create` in an isolated zone, and created and deleted that stream in another. The stream returned when the isolated controller next led.

**Cause.** A follower kept the creation pending without a deadline, and a creation had no base version.

**Fix.** A client reads the metadata version first. A tombstone records the version of its deletion, and a creation from before it fails with `STREAM_EXISTS`.
Followers drop a pending creation like any other command.

**Cost.** One more round trip. A client of wire version 2 sends no version, and the one at the request's arrival let a paused broker deliver it after the deletion.
Such a client sends nothing before the broker has answered its incarnation, so the broker's version at that time precedes the request. If the name was deleted since,
the broker closes the connection, and only a client that still waits retries. An error would not do: a retry on the same connection looks like a delayed copy.
So an old client that deletes and recreates a name reconnects once to each broker that it asks.

**Test.** `DelayedCommandTest.refusesCreationAfterDeletion` and its two cases of version 2, `PendingChangeTest.dropsCreationThatTimedOutInIsolatedZone`.
