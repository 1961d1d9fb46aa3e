# Failure detection and assignment

None of the rejected options below was built; they were rejected by reasoning.

## Verdicts come from state, not from events

**Problem.** A new leader must not need its own detection period, one broken link must not depose an owner, and boot ids
are random, so a delayed heartbeat of an old run looks like a restart.

Each controller broadcasts the heartbeats that it currently hears, and whether that list is complete. To suspect a run
is to omit it from a complete list. Every verdict is recomputed from the current lists, so a new leader has nothing to
rebuild, and a wrong registration corrects itself. The lists hold whole heartbeats, so the leader can assign streams to
a broker that it cannot hear.

| Which run is registered | Verdict |
|---|---|
| The last one heard | A delayed heartbeat deposes the live run; two live runs flap. |
| The last one heard, with a set of retired boot ids | Unbounded, and wrong for good if the old run is heard after the new one for the first time. |
| **The registered one while it is alive, otherwise any live one** | Costs up to one `failure_timeout` when a machine reboots faster than that. |

Counting silence in ticks is not enough for a paused controller: nodes abort their connections, and on resuming it sees
resets from everyone. So a pause also marks its list incomplete for four failure timeouts.

## One Raft entry in flight

The leader plans from the applied state, and the next entry takes whatever accumulated. That gives batching and the
removal of repeated proposals with no bookkeeping, for at most one commit of waiting. A `DOWN` verdict and all
reassignments that follow from it share an entry, up to 512 changes.

Time from the fault until all 48 streams have a new owner's segment in the chain. Simulation, 200 seeds, 1 ms round
trip, six brokers whose takeover does no I/O; so this is the controllers' share of a stall:

| Fault | Min | Median | Max |
|---|---|---|---|
| Broker killed | 5.2 ms | 5.9 ms | 6.8 ms |
| Broker loses power | 184 ms | 204 ms | 230 ms |
| Zone loses power | 184 ms | 204 ms | 231 ms |
| The leader's zone loses power | 184 ms | 205 ms | 339 ms |

The election hides inside the detection period. On real processes (`local start`, whose timeout was 400 ms; 12 idle
streams; load average 27; one trial each), the new owner had the metadata 58 ms after `kill -9`, and 459 ms after the
owner and the controller leader were both stopped.

## Hold-down and startup

A hold-down conflicts with startup: the first broker to become healthy would keep every stream for 30 s, and then owners
would change under traffic.

| Exempt from the hold-down | Verdict |
|---|---|
| Brokers that this controller has never seen fail | A restarted controller forgets a flapping broker. |
| Brokers that never failed, as replicated state | Does not cover a restart of the whole cluster. |
| **Brokers that join within 10 s of a moment when all three controllers report no healthy broker** | Covers both. An outage of all targets also counts as a startup. |

A broker that loses a stream because it cannot commit starts a new hold-down, even if it looks healthy. Otherwise
balancing would return the stream to it at once. Only the leader knows of those failures, so a leader change forgets them.

## Grace periods count ticks

The test of the doubling failed once the random sequence shifted: a 2 s grace period lasted just under 2 s. The timer
starts between two ticks but reads the earlier one, so it could be short by up to 25 ms. It now expires one tick later.

## A common cut during a takeover

An owner that was no candidate was replaced 400 ms after its stream became unavailable. In a takeover, that time starts before the cut is detected,
which also takes 400 ms. So when all brokers lost the same targets, the owner's report of it moved the stream at once to a broker whose report was 27 ms
later. The 400 ms now start when the owner stops being a candidate.
