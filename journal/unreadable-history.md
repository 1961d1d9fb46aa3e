# Unreadable history

## Problem

A read of a missing, corrupt or archived object was retried forever. The reader saw a disconnection, and the status was
`HEALTHY`. A read of an object that retention had just deleted logged the same error as a real loss.

On e377bc5, every case of `UnreadableHistoryTest` failed: readers timed out, seeks and outcome queries gave no offsets,
the status had no problem, and a broker that had missed an expiry logged "no intact object holds an offloaded position". The
cases with an archive tier were added afterwards, since they need a new failure type in the simulated store.

## Decision

One check, `RangeCheck`, serves a failed read, the background scan and the recheck of a finding. So all three agree.

| Question | Options | Choice |
|---|---|---|
| Loss or expiry? | The broker's own metadata; a delay; the descriptor in the bucket; a linearizable read after the check | The last. Objects are deleted only after their expiry is committed, so it is exact. The first two are wrong on a broker that is cut off, and a lifecycle rule can delete the descriptor. Without a controller quorum, a reader waits. |
| Does a reader fail or wait? | | It fails, after the records before the range. Only an operator can end the wait, and the application may prefer to continue after the range. |
| A search probes a damaged object | Fail; continue around it | Continue, or else one object near the middle would fail most seeks. The search fails when only unreadable offsets are left. |
| What does the scan read? | Keys; content; both | Both, at separate rates. Keys show missing and archived objects, 1,000 in a request. Only content shows corruption, and no low rate keeps up with a busy venue, so that scan starts at a random offset. |

## Details that matter

- Retention copies the first retained checkpoint and deletes its object. A download that fails in between would be a false
  finding, so the check lists again after each failed download.
- The end of a range that no object follows is the watermark from before the listing.
- Findings are in memory. After a restart the scan finds a gap again within one cycle of keys, and corruption only when it or a reader gets there.
- A producer session whose acknowledgements are in a damaged object waits for that object. Its writes are unknown meanwhile.
