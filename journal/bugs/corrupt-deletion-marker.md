# A corrupt deletion marker revived a snapshot

A model found it by reading, and the simulation confirmed it. `restore` reported the marker, and with `--on-gap` it restored the deleted snapshot.

**Cause.** Only the marker's content named the snapshot.

**Fix.** Its key has the id, and the commit marker or the manifest of that id names the producer. If those are gone too, the sweep has already deleted the producer's earlier manifests.

**Test.** `SnapshotOutcomeTest.restoreOmitsSnapshotsWhoseDeletionMarkerIsCorrupt`.
