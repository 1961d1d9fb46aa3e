# A lagging follower kept its readers

A model tester limited a follower's inbound bandwidth. The reader of its zone fell 18 s behind under `CAUGHT_UP`. Another saw over 4 s on a follower that had just returned.

**Cause.** A subscription's state came from the owner's last status and the follower's own commit offset, however old those were.

**Fix.** A follower compares its log with the targets' sync notices, which do not queue behind the owner's entries. While it has lacked an entry for 700 ms, its subscriptions are unavailable.

**Cost.** Those readers use another broker, possibly in another zone.

That version missed a follower that also gets no notices, and the status stayed `HEALTHY`; a model found both by reading. Now a follower needs evidence that it is current:
a round trip to the owner within 500 ms, or timely links to two members and every entry that any member has reported. A late ping alone is not enough, since forwarded appends can
saturate that link while the relay works. A lagging follower reports `broker_slow`.

A model tester then saw `CAUGHT_UP` for up to 25 ms after a heal, 6 s behind: the owner's status overtook a backlog that the full connection had not taken. The owner
now sends its commit index before that status, and the follower's subscriptions wait for that entry.

**Tests.** `isNotCaughtUpBeforeReturningFollowerHasItsBacklog`, `ReaderBrokerChoiceTest.leavesFollowerWhoseEntriesAreLate` and `reportsFollowerWhoseEntriesAreLate`.
