# A late relay added a copy to a congested uplink (partly open)

A model found it in the simulation. Each broker shares an uplink of 400 MB/s with its target, and the busiest pair needs 335 at the peak. After a zone's cut of 6 s, 4 to 16% of the writes were still refused 10 s after the heal, on 3 of 3 seeds.

**Cause.** The follower took each late relay for a faulty one, and had the owner send the entries too. That copy took the congested uplink, so the relay stayed late.

**Fix.** The follower asks where the delay arises. If the owner is loaded, and the relay sends anything over a prompt link, it arises before the relay, and the follower waits.

**Cost.** A loaded stream's follower waits up to 200 ms instead of 10 for a relay that runs but gets no entries, as when only the path into that target is cut. A killed, paused or unreachable relay is left as fast as before.

**Tests.** `RelayTest.sendsNoSecondCopyOfLoadedOwnersEntriesThatReachTheRelayLate` failed before. `leavesSilentRelayOfLoadedOwnerAtOnce` guards the cost.

## What remains

`LimitedLinkTest` requires that no write is refused from 10 to 14 s after the heal, on 40 seeds, and is expected to fail. The state is bistable, so differences of a few seeds are noise.

| Variant | Seeds that pass | Remark |
|---|---|---|
| Before | 0 of 3 | |
| **The fix** | 10 of 12 | 17 of 20 with the other changes of that day; 4 of 5 after a cut of 12 s |
| Waiting for any relay of a loaded owner | 3 of 3 | The same traces as the fix, but a paused target would stall its zone for 200 ms |
| The fix, and forwarding's timer restarts at each arrival | 2 of 3 | |
| The fix, and forwarding has only its timeout of 100 ms | 3 of 12 | Many writes become unknown |
| The fix, and no test of a route while the direct path is 25 ms later than the local one | 21 of 24 | 9 of 10 with 5 ms |
| That, and the timer restarts at each arrival | 14 of 14 | 10 of 10 with 5 ms. But `ForwardingTest` fails: a slow forwarder delays writes by 88 ms instead of 12. |
| That, with a restart only while the direct path is 5 ms later | 14 of 20 | |
| No test while the path is late, and a timeout that follows the pending probe | 16 of 20 | |

In two failing seeds, the hot owner's machine sent, in MB/s: 100 as `Replicate` to both followers, 100 to the other zones' readers, which had moved to it, and 100 to 130 to the targets. It rolled three to five times in 10 s.

**The likely trap,** by reading: the congestion makes a member lag, and the roll changes the relay. The new relay's entries are ahead of the follower's log, so the follower drops them and switches to the owner. The owner's feed gets no more than the commit rate on the congested link, so it never reaches the relay's position.
The next things to try: keep the relayed entries beyond a gap, so that the owner sends only the gap; and roll no member that lags because of the owner's uplink.
