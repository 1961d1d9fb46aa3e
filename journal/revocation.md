# Revocation that takes effect

## Problem

With real processes on e377bc5, a revocation beside a typo in `rights.yaml` left the status `HEALTHY`, and the revoked client kept
appending. So did a broker with an older file, and one with none. A producer whose certificate expired after 10 s committed for all 22 s of the trial.
Removing an authority already ended its connections.

## Rights

| Option | Verdict |
|---|---|
| Deny everything while the file is invalid | A typo would stop all trading. |
| Apply the valid part of the file | A misspelled key has no valid reading, and a truncated copy would revoke clients. |
| Replicate the rights through the controllers | A revocation would need their quorum, and the released configuration names a file. |
| Keep the previous rights, and report it | Chosen. The other three were not built. |

Each node reports its reload error, and digests of the rights and authorities in force. The status compares the digests, and so
also finds a valid copy that is merely old. A revoked client still has access while the status is `DEGRADED`.

Release 0.5.0 [replicates the rights](stored-rights.md) after all, and keeps the file only until the first change.

## Expiry

A connection's periodic check closes it when the peer's certificate, an intermediate one or the authority expires. It counts monotonic
time from the handshake, so a jump of the wall clock closes nothing. All certificates of `cluster init` expire together, and after a renewal
the old connections would all end at once. So they are replaced at random times in the old certificate's last hour.
