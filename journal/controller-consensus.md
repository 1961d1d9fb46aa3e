# Consensus in the controller

Figures are from the seeded simulation (one-way delay 0.4 to 0.6 ms, syncs of 0.1 to 0.7 ms) unless stated otherwise.

## A blocking library on an event loop

**Problem.** MicroRaft expects `RaftStore.flush` to block. The same thread judges heartbeats, so a 500 ms sync would
make every node look silent.

| Option | Verdict |
|---|---|
| Raft on its own thread | Not built: the simulation has one thread. |
| Suspend Raft's tasks and hold all its output during a sync | Not built: the leader sends no heartbeat during a sync, so any sync above 150 ms causes an election. It also needs a second copy of the state, since entries apply before they may be published. |
| **`flush` returns at once, and only what depends on a sync waits** | Chosen. |

Two things depend on a sync. Votes and acknowledgements are held in the transport. The leader's own acknowledgement is
MicroRaft's `FlushTask`, the only user of `RaftNodeExecutor.submit` in 0.9, so that task runs when the store is idle.
A follower with a held acknowledgement first sends one for index 0, which keeps the leader from resigning.

**Wrong guess.** I expected that doubling the election timeout would be enough for slow disks. With 300 ms syncs
everywhere, the first test elected no leader in 5 s. From MicroRaft's source, a voter starts its own pre-vote one
heartbeat after voting, and that pre-vote overtakes the held vote. Time from power loss of the leader to a new leader's
first commit, 300 ms syncs, 200 seeds:

| Version | Median | p99 | Max |
|---|---|---|---|
| Doubling timeout only | no leader in 5 s (one seed) | | |
| Pre-votes wait too; the timeout starts after the candidate's sync, plus 2 sync times | 1.05 s | 12.6 s | 14.7 s |
| Plus a random 2 to 8 sync times instead | 1.05 s | 3.1 s | 4.9 s |

The tail of the second row is split votes: both candidates retried in step, because the jitter was far below a sync.

## The vote gate

Without it, a controller with an empty or old disk and a lagging peer elect a leader that lacks commits. The starting
design filtered messages by five rules. Three of them need no filter: Raft is simply not created until both peers have
reported, and it starts in their highest term with its vote spent. The status is a periodic broadcast, not a query: a
message on a connection to this run is newer than this run's start.

Two additions came from reasoning, not from a failing test:

- The gate keeps each peer's **lowest** report. A peer can report an unsynced tail and lose it; a bound that no log
  reaches would block all elections.
- A controller ignores vote *results* until its own log reaches the bound. They can answer an earlier run's request.

An operator switch to skip the gate was not built. Starting the missing controller with an empty directory opens it.

## The stranded follower

MicroRaft never lowers a follower's `matchIndex`, so a follower that lost its disk stays behind. The known workaround is
a leadership transfer, which pauses commits (54 to 112 ms in the earlier library comparison) and then steps back one
entry per round trip. Instead a rejection carries the follower's last index, and the leader resets `FollowerState`
directly. That class is in MicroRaft's `impl` package, as is `LeaderElectionTimeoutTask`. An upgrade must recheck both,
and the use of `submit`; the tests below cover all three.

## A corrupt log

A torn tail and corruption in the middle are hard to tell apart, and need not be: the valid prefix is an old disk, which
the gate handles. Keeping the prefix retains more than discarding the file would.

## Do the tests notice?

Each mechanism was removed in a scratch copy. With all of them, 1,000 seeds of `RandomFaultTest` passed.

| Removed | Failures of 25 in `ReplicationTest` | Failing runs of 201 in `RandomFaultTest` |
|---|---|---|
| The whole gate | 6, including all four cases of an empty or old disk | 34 |
| Only its comparison of logs | 6 | 31 |
| The reset of `FollowerState` | 4 | 3 |
| The wait of `FlushTask` | 1 | 1 |
| The wait of votes and acknowledgements | 1 | 0 |

## Split votes

Both followers lose the leader at the same time, and test their timeout every 25 ms. If they request pre-votes within one network delay, each grants
the other's, and both vote for themselves. With 60 ms syncs, one such election took 352 ms from the timeout instead of about 122.

More jitter makes that rarer, and every election slower. Instead a controller that requests pre-votes does not answer an equal request from a higher id. It repeats
its own, which the other may have refused before its timeout. Letting the higher id withdraw was rejected by reasoning: a controller that can send but not
receive would make the others withdraw again and again.
