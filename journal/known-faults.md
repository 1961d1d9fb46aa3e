# The known faults of 0.1.0, and their tests

Independent trials and reviews of e377bc5, all done by models, found these faults. A model that wrote none of the fixes then checked them.
**Test** means that it copied the test into e377bc5, and saw it fail. **Steps** means that it ran the steps with real processes on both versions.
A link is the evidence of the fix's author.

| Row | Fault | Regression test | On e377bc5 |
|---|---|---|---|
| A1 | Another spill directory | `DirectoryMismatchTest`, `MissingDataTest` | Steps: all targets started, and then none of 900,000 records could be read. [14 of 15 cases failed.](directory-identity.md) |
| A2 | Another bucket | `BucketFaultTest`: `refusesEmptyBucket`, `refusesCompleteCopy` | Steps: 100 records went to the other server, reads stopped there, and the status was `HEALTHY`. The tests need the new `getLocation`. |
| A3 | A fourth zone | `ZoneTest`, `SecurityFilesTest` | [All five cases failed.](zones.md) Steps, only for `cluster check`: it passed three wrong layouts. |
| A4 | Expired markers | `BucketFaultTest`: `continuesOffloadAfterMarkersHaveExpired` | Test: no offload in 60 s. Steps: the watermark stayed at 200 of 300. |
| A5 | Advice to delete a restored prefix | `RecoveryIT` requires that `restore` names the prefix. | Not run. The fault was a sentence of the manual. |
| B1, B7 | Lost and bad copies | `MissingDataTest`, `ScrubTest` | [They failed.](scrub-and-gaps.md) |
| B2, B6 | Unreadable and expiring objects | `UnreadableHistoryTest` | [Every case failed.](unreadable-history.md) Steps of B2: "disconnected at offset 0; retrying". |
| B3, B4, E6 | A hung controller, no quorum, a minority | `ClusterStatusTest` | [10 of 11 cases failed.](progress-checks.md) |
| B5 | A stale state of the object store | `ObjectStoreStatusTest` | [All three cases failed.](object-store-state.md) |
| C1 | One wrong clock | `WrongClockTest`, `FutureTimestampTest`, `monitoring/alerts-test.yml` | [14 of 15 cases of the first failed.](cluster-time.md) The others test new features. |
| D1 | One broker cannot upload | `UploadOutageTest` | [Three cases failed.](upload-handover.md) |
| D2 | A shared file system fills | `FileSystemReserveTest`, `RecoveryReserveTest`: `resumesAfterRestartOfAllNodesOnFullFileSystems` | Test: one of two cases of the first failed, and in the second a controller crashed. Steps: on full file systems, no controller restarted. Neither a bulk load nor 500 records/s of 3 KB reproduced the 1.4 MiB: 80 MiB stayed free. |
| D3 | 10,000 producer names | `ProducerNameLimitTest`, `ProducerEvictionTest` | [The first failed.](producer-eviction.md) |
| D4 | No reserve for a takeover | `RecoveryReserveTest`: `completesRepeatedTakeoversOnFullTargets` | Test: the epoch rose to 5 before any restart. |
| E1 | Exit code 3 for a mistyped stream | `StreamCommandsIT`, `ExitCodeTest` | Steps: 3, and now 14. Test of the second: a limit gave 3. |
| E2 | Binary input | `StreamCommandsIT`: `refusesBinaryInputAsLines`, `copiesBinaryRecordsThroughEachFormat` | Steps: 1,563,071 records became 210,511 with exit code 0, and `--format` was unknown. |
| E3 | `EPOCH_ENDED` for `NO_SPACE` | `RecoveryReserveTest`: `rejectsTransmittedWritesWithNoSpace` | Test and steps: `EPOCH_ENDED`. |
| E4, E5 | Deletion and retention races | `DeletionFenceTest`, `RetentionRaceTest` | [Both failed.](deletion-fence.md) |
| R1 | Invalid or different rights | `AccessStatusTest` | Test: all three cases timed out. Steps: `HEALTHY`, and the revoked client appended. |
| R2 | An expired certificate | `ExpiryTest`; `RotationTest` for the authority | Test of the first: all three cases failed. Steps: a producer outlived its certificate. A removed authority already ended the connection. |
| O1 | Object Lock | `S3ObjectStoreTest`: `sendsTheChecksumHeaderThatObjectLockRequires` | Test: no header. Steps, through a proxy that verifies it: all 78 PUTs were refused, and now none of 25. |
| O2 | Listings behind delete markers | `BucketFaultTest`: `rarelyListsBehindTheDeleteMarkersOfEarlierSweeps` | Test: 20 listings from the prefix. |
| O3 | An upload after a deletion | `BucketFaultTest`: `deletesUploadThatArrivesLongAfterItsStreamWasDeleted` | Test: the object remained. |

## Variants, with real processes

| Row | Variant | Result |
|---|---|---|
| A1 | Another `data_directory` on all targets, then reverted | `stream_data_missing` and no write meanwhile; then all 900,000 records. |
| A2 | The other server has a complete copy | `wrong_bucket`, and no record went there. |
| A3 | A target restarts in another's zone | Refused with `wrong_zone`. |
| A4 | All objects expire | `wrong_bucket` until `adopt-bucket`, then `history_unreadable` with the offsets. |
| A4 | Objects expire, and no broker restarts | **Failed:** the stream's descriptor was never stored again, so `restore` would name the stream `restored-1`. The owner now stores it again within 10 minutes of an offload. |
| B2 | A corrupt object in the middle | Exit code 16 after the records before it. |
| D2 | Another file takes all space, and the controllers and targets restart | All start, and writes resume with the store. |
| E1, E2 | A wrong stream id, producer or epoch; truncated input, and the wrong format | Never exit code 3 or 0. |
| R1 | One broker has an old file, or none | `rights_differ`, `rights_invalid`. |
| O1 | Retention and deletion | No record object remains. |

## Found by drawing evictions

With a small producer table, seed 101 crashed a broker. Before retention passed a page, it marked the watermark as a checkpoint. But during a takeover on
full targets, an object can end at a segment header, where the log has a data entry. It now marks the log's last checkpoint. `HeaderWatermarkTest` crashes a broker without the fix.

## Leak reports

The tests of `cli` reported leaked buffers of `StreamLog`. A node has no close method, so a discarded one still holds its cache. With the nodes of
`TlsCluster` kept reachable, no report remains. The warm-up discards its nodes too, which costs each server 0.22 MiB of pooled memory, once. That is not fixed:
it would take a shutdown path in every component.
