# Producer events and session timeouts

## Problem

A venue cancels a gateway's orders when the gateway disconnects. The matcher, its standby and an auditor's replay must all
cancel the same orders at the same point, so a notification from a broker's connection is not enough.

## Decisions

- **An event is the control entry that already opens or ends an epoch.** It is ordered with the records and offloaded with them.
  A record with an offset would have been simpler to resume from, but every existing reader would have had to skip it.
- **Every end is an event,** also those that the client causes to decide a late write. I first meant to hide those. But a
  gateway that dies between such an end and its next open has no epoch left to time out, so its orders would have stayed.
- **The timeout is in the producer table.** If only heartbeats carried it, a new owner would never hear of the producer that
  died during the failover. That needed a second version of the row; the planted bug `session-timeout-forgotten` is this case.
- **A timer, not a lost connection.** A client moves between brokers in every failover, and may be attached to several.
- **Batches count as heartbeats** by comparing the producer's sequence at each tick, so the append path is unchanged.
- **Fencing stays one entry,** which yields two events. With a close entry before the open, the old instance could see only the
  close, and race the new one for the name.
- **A reader with events resumes at an entry index.** An offset cannot say which of the events before a record it has had.
  Resuming from the previous record would be a cold read on an idle stream, so the broker also reports the checkpoints
  that it omits.

## What the example changed

I began with close events only. Writing the standby showed two gaps:

- On replay it could not tell an old close from a current one, so opens are events too.
- Rights are bound to producer names, but a reader could not see who wrote a record. Any gateway could have appended a
  report with another gateway's tag. Records now expose their epoch. A matcher maps it with the events, and a reader from
  the end asks the owner once per epoch.

The matcher's cursor used to be its next input offset. An event has no offset, and one disconnect can cancel more orders than
fit in a batch, so the cursor is now the number of reports. That also removed the replay after a failed append.

## Checks

In simulation, a powered-off producer with a 1 s timeout gets its event after 0.95 to 1.1 s. The same timeout survives the
loss of any one broker, a cut of the owner's zone, and 5 s without a quorum. The example venue passed 60 seeds of random
faults. The random simulation finds each of five planted bugs in filters, seeks and events within 52 seeds.

## Sessions that span epochs

**Problem.** In a model's trial, a stall of 9.4 s ended the gateway's epochs, and cancel on disconnect removed 2,359 resting orders. A matcher whose thread was blocked for 19 s was never replaced.

| Option, judged by reasoning | Verdict |
|---|---|
| The application appends a record after a grace period | It needs no change of the product, but every venue would write it again. The example's standby had such a timer. |
| The owner ends an epoch and opens the next in one request | A takeover can separate the two entries, and the client's whole recovery would change. |
| The owner opens and times out an epoch on the producer's behalf | That fences an instance that is only cut off. |
| A second end event, for every producer with a timeout | It needs no new field, but breaks "an epoch ends at most once" for existing programs. |
| **The same, as an option that the row stores** | Chosen. The owner's timer simply continues. A reopen says whether it comes from the same instance, so a restarted gateway still disconnects. |

I first deleted the example matcher's timer too. That removed the clock from the released `Matcher.Options`, and broke programs without a gain for them, so only the gateway's session is continuous.
For a hung thread, the client stops its heartbeats half a timeout after the application's last call. Sending one heartbeat for each call
would detect a hang sooner, but a heartbeat that is lost in a failover could then not be repeated.
