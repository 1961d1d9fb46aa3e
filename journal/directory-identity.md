# Directories that are not what was recorded

## Problem

With the object store down, a trial gave each target another `spill_directory` in a rolling restart, and reverted it.
Acknowledged records were lost. Recovery treated a missing file as corruption and dropped it from the manifest. After the
revert, it deleted the intact file as unlisted. Each step is reasonable for one bad disk, but a setting is wrong on all
targets at once.

Before the fix, 14 of the 15 cases of `DirectoryMismatchTest` failed, mostly because the target started. They cover an empty,
swapped, older or incompletely copied directory, one of the node's previous disk, and missing WAL, manifest or identity files.

## What the target can tell

The manifest (version 2) records the disk ids of both directories. `TargetDirectories` compares them and the listed
files before recovery changes anything.

- **An older data directory beside the current spill directory** has the right ids, and its unlisted spill files look like
  the remains of a crash. So a generation is now durable before its file is written, and a higher one proves an older manifest.
  Waiting for the manifest before each copy failed the latency limit of `TargetDiskTest` during a repair. Consecutive copies
  now reserve the next generation ahead. A copy of the manifest from the middle of a spill cannot be told from a crash at that moment,
  unless a later file exists.
- **The way back.** Emptying both directories always works, but discards intact files that may be the last copies. A setting or
  a flag would stay in a unit file and disable the check for good. The file `accept-missing-files` applies to one start of one target.
- **Controllers** refuse another node's directory. An empty or old one still starts, since the vote gate makes it catch up.
  Refusing a log without an identity failed `RestoreTest`: a restore creates exactly that.

## What only the cluster can tell

If spill is inside the data directory, a changed or unmounted one looks exactly like a new disk, which must start with no
operator. The old disks keep their segments, but new records and repaired copies went to the wrong directories and vanished with the
revert. In `MissingDataTest`, the stream then did not resume.

| Option | Result |
|---|---|
| Refuse every new disk id until an operator confirms it | One empty disk would need an operator. |
| Refuse to register a second new disk | The status could not tell a lost disk from a stopped target, and `accept-loss` would need `declare-lost` first. |
| At most one replaced disk in a new ensemble, while the chain names the previous disks | Chosen. It needs no new state, and ends by itself with offload or repair. |

The status shows `replica_damaged` from the moment that a new disk registers, so a rolling restart that follows the runbook waits.

## Reverting all directories

`RevertedDirectoryTest` moves all nodes of a role to a second directory, empty or a copy, and later back. A rolling revert kept every
record. A simultaneous revert of the targets made the stream unavailable or reported the gap. A simultaneous revert of the
**controllers** failed all four cases: two were `HEALTHY` on the old metadata, and two did not recover on the newer directories.
Three old logs agree with each other, so only the other nodes can tell.

| Option | Result |
|---|---|
| Compare the heartbeats' metadata version | A restart of all nodes forgets it. And old controllers that start first pass it, by marking nodes as down. |
| Compare the epochs of the targets' segments | Misses a roll, which keeps the epoch. |
| Targets store the version of the last change to a stream | Chosen. No epoch is granted before targets have sent heartbeats. |

At first, an operator's command to a stream before any target was heard still advanced the version, and hid the rollback. The leader now
changes no stream until it has heard a target. A rollback is still missed if the only targets heard have not seen the lost changes either.

The manifest is written for it only when an open segment changes. Watermarks would add a write for each stream every 5 s.

The same test found that empty controllers answered a read before they had an incarnation. Running clients of the old
cluster were told that their stream was deleted.
