# A lagging follower kept its readers

A model tester limited a follower's inbound bandwidth. The reader of its zone fell 18 s behind under `CAUGHT_UP`. Another saw over 4 s on a follower that had just returned.

**Cause.** A subscription's state came from the owner's last status and the follower's own commit offset, however old those were.

**Fix.** A follower compares its log with the targets' sync notices, which do not queue behind the owner's entries. While it has lacked an entry for 700 ms, its subscriptions are unavailable.

**Cost.** Those readers use another broker, possibly in another zone. A follower that also gets no notices cannot see its lag.

**Test.** `ReaderBrokerChoiceTest.leavesFollowerWhoseEntriesAreLate`.
