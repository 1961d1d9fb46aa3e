# One corrupt byte lost all parts of a bundle

A model's test flipped one bit of a bundle, and 32 of 600 streams lost an acknowledged record in a restore.

**Cause.** A bundle had one checksum. Entries have their own, but no entry names its stream.

**Fix.** From feature level 6 on, each part has a checksum of its header and the bundle's key. `TailBundle.decodeContent` serves `verify`, `restore` and the brokers. If the bundle's checksum fails, it searches each byte index for a part whose header and entries are intact.
So it also passes a corrupt length, and reads a truncated bundle. The bundle is still reported for each stream, since the lost part's stream is unknown, and is never deleted.

Not chosen: trusting the entries' checksums alone, which would also serve older bundles. One bit in a stream id would give the records to another stream, and quiet streams often have equal positions.
A checksum without the key would take a record's payload for a part. A second copy of each bundle doubles the requests.

**Cost.** 4 bytes for each part, and format version 601.

**What remains.** The damaged part's records have no other copy in the bucket until their stream's next object. Bundles from before the upgrade's finalization are still lost whole; they live for minutes.

**Tests.** `BundleFaultTest.takesOnlyTheIntactPartsOfABundleWithAnyCorruptByte` and `restoresAndAssessesTheIntactPartsOfACorruptBundle`.
