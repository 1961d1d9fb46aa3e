# `accept-older-metadata` would have reused stream ids with a higher stream limit

A model found it by reading. It was latent: the limits of 4,096 streams and 32,768 deletions prevented it.

**Cause.** An accepted loss skips 40,000 stream ids for each block of 2^48 metadata versions. Only a comment said that the two limits must sum to less.

**Options.**

| Option | Verdict |
|---|---|
| Check the sum at startup | Ends when deletions become unbounded, since no constant then bounds the ids. |
| Skip 2^24 ids, and refuse a creation beyond them | Needs a new change type for the replay of stored logs, and a snapshot without one nonce for each skipped id (128 MB). |
| Let the version count the ids | Chosen. It changes no format, and no stored log has reached a multiple of 40,000. |

**Fix.** The creation that assigns a multiple of 40,000 raises the version by one block, so the targets' recorded version bounds the lost ids.
Targets record a version asynchronously, so an accepted loss now skips one block more. Versions last for 1.3 billion creations.

**Test.** `StreamIdReuseTest`. Six of its eight cases failed before.
