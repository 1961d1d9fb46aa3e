# A target lost space or its reserve

A model suspected five ways from the code. Tests showed three.

| Cause | Fix | Test |
|---|---|---|
| A spill file whose deletion failed kept its space until a restart. | The deletion is repeated, for WAL files too. | `SpillTest.repeatsFailedDeletion` |
| A spill whose copies failed still counted as the reserve, so a takeover found no space. | It counts as full while it fails. | `SpillTest.keepsReserveInWalWhileSpillFails` |
| On a file system that others had filled, the manifest could not grow, so most of a large WAL stayed unused. | A start reserves the manifest's space for all WAL files. | `WalAllocationTest.usesWholeWalAfterOthersHaveFilledItsFileSystem` |

The other two were only read. A repair's copy of a segment that has left the chain is trimmed by the same watermark, or discarded by the next roll.
A start with another file size deletes the free WAL files, and creates new ones only above the file system's reserve; the rest follow when there is space, as documented.
