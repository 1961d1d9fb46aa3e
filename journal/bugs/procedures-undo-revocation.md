# Recovery procedures undid a revocation

Found by models that read the manual's caveats. A model tester showed the last case on real processes (`operator-old-standby-readmits-revoked-client`).

| Procedure | Cause | Fix | Test |
|---|---|---|---|
| `accept-older-metadata` | Only the controllers stored the rights. | Targets store them too, at feature level 6. Every copy is merged, never replaced. A starting broker waits for the targets, and stores what the controllers lack. | `RightsLeaseTest.acceptanceOfOlderMetadataKeepsTheChanges` |
| Promotion | The primary did not know its standby, so the command exited with 0 without it. | `RightsSync` records each cluster in the other's table. The command confirms the change at both, or exits with 7. | `StandbyRightsTest`, `RightsCommandTest.failsWhileARecordedStandbyDoesNotConfirm` |
| `rotate-ca switch`, `renew` without names | They issued a new certificate, and the manual said to copy every directory. | `rights revoke --directory` leaves a marker, and both skip that client. | `RightsCommandTest.rotationAndRenewalOfAllKeepARevocation` |
| Switchover to 0.4.0 | That release does not receive the rights, so it saw nothing missing. | The primary refuses the handover. | `StandbyRightsTest.refusesASwitchoverToAReleaseWithoutStoredRights` |

The bucket was rejected as the second copy, since a revocation would then depend on its availability. So was a lease from the primary for the standby, which must serve after the primary's loss.

**Cost.** A cluster that is gone makes the commands exit with 7 until `--forget-cluster`. `RightsTable.peers` and the targets' file `rights` are new stored content.

**Leads that cannot happen, by reading.** `restore` requires a new `cluster_id`, so no old certificate works. Until `NodeSecurity.attachNode` has run, which follows the first part of the warm-up, the HTTP port serves only `/health`.

**Open.** A revocation names serial numbers, so it misses a wrong `--serial`, and a certificate that a release before 0.5.0 has replaced (`RightsCommandTest.revokesACertificateThatTheDirectoryHasNotRecorded`).
A cutoff at the current certificate's start time would cover the second case; it was not tried. A standby of 0.5.0 or earlier does not record itself, so it still needs `--standby`.
