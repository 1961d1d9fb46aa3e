# `verify` took a leftover copy of a marker for a corrupt manifest

A model tester's recorded history ended with `verify` reporting a corrupt snapshot manifest in an intact bucket. `restore` shares that code.

**Cause.** A manifest is confirmed with a [temporary key](temporary-keys-in-stream-prefix.md) beside it, which remains if its broker is killed. `StoredSnapshots` skipped such keys only among the snapshots' markers.

**Fix.** It skips them among the manifests too.

**Test.** `BlockedDeletionTest.verifiesABucketWithALeftoverCopyAmongTheManifests`.
