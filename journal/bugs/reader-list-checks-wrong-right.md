# Any reader could move another client's named reader

Found by a model tester, on real processes (the listing), and by a model that read the manual.

**Symptom.** A holder of `read` could set, delete, open or commit the drop copy's name, and `reader set` left no audit line. `reader list` was denied to an administrator, and granted to a client that may only append.

**Cause.** A name had no owner. The listing needed `LOOK_UP`, which ignored the `monitor` that `administer` implies.

**Fix.** The client's broker writes the caller into each change, and the stream's owner compares it with the row. A name belongs to its first client. A Kafka endpoint names its own client, in a separate namespace, so it cannot act for a native reader. Rights by reader name, as for producers, were rejected: plain `read` would either stay unsafe or stop every existing named reader.
The first version treated every name without an owner as an administrator's. A model tester showed that this denied all commits of an older Kafka endpoint during an upgrade (`upgrade-denies-group-commits`), so an administrator's new name now has its own mark.

**Cost.** All instances of a reader or group need one client name. A row stores a digest of 8 bytes, because the names themselves made the largest checkpoint exceed an entry. Until its first use after the finalization, a name has no owner: another client can take it, which its own client sees as a denial, and can then delete it, which is audited.

**Tests.** `ReaderRightsTest`; `ReaderOwnershipTest`.
