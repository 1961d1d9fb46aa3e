# Rolls without offload grew the metadata past one frame

**Found by** a model tester, with 1,000 streams, long node ids and 24 rolls during an outage of the object store. The metadata
passed 16 MiB. No restarted broker could receive it, so none could offload, and the cluster stayed down.

**Cause.** Each roll and takeover added a segment, and only offload removed one. Updates, descriptions and Raft snapshots are single frames.

**Fix.**

- An owner merges the eight shortest adjacent segments of a chain that has more than 32, by the copy that repairs use. It keeps the
  number of copies, and takes at most half of the free space.
- Merging needs a serving owner and space. So the controllers also admit no roll or takeover of a long chain while all chains
  have 32 MiB. Offload needs no completed takeover, and ends that state.
- A server's frame may have 96 MiB. By calculation, that holds these chains and the largest other metadata, which alone could exceed 16 MiB.
  A cluster that is stuck in this state recovers with the upgrade.

Paging alone would have left the size unbounded, and each roll sends its whole chain to every node.

**Cost.** Background copies during such an outage. At the limit, there is no failover until offload resumes. A client of wire version 2
still cannot read a description above 16 MiB.

**Tests.** `ChainCompactionTest`, `LargeMetadataTest` and `WireVersionTest`.
