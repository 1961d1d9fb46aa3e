# Intact data of an unknown format was discarded as corrupt

**Found by** a model tester in [the controller log](log-truncated-by-earlier-release.md), and elsewhere by reading.

**Cause.** One exception stood for both a wrong checksum and content that could not be decoded. So a controller truncated its log,
a target overwrote a copy of its manifest or identity and dropped WAL groups and entries, and `restore` omitted a descriptor's origins, a
snapshot or a stream's last object.

**Fix.** Each format verifies its checksum first. After that, a failure to decode stops the server or the restore, and changes no file.
A broker reports such an object as unreadable, and never deletes it for that.

**Cost.** A log whose intact entries have a gap, which only a bug can write, stops its controller instead of being restored by the leader.

**Tests.** `LogFormatTest`, `UnsupportedFormatTest` and `UnsupportedObjectTest`.
