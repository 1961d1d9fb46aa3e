# One recorded gap made the controllers commit without end

A model tester started two targets on empty directories, and corrected that. Each controller then wrote up to 130 MB/s. After a second such gap, the stream never resumed.

**Cause.** A proposal stayed pending until it had no effect, and `RecordGap` and `ClearGap` always had one. So every entry repeated all of them in their first order.

**Fix.** The owner's proposals require the stream's version, so each applies at most once. The leader also drops any proposal whose entry it has applied. A condition on the
recorded gap would not do: a follower that applies a gap and its end in one batch would keep the first proposal. The old records keep their effect, for the replay of earlier logs.

**Cost.** A proposal that loses against another change of its stream is repeated 1 s later.

**Test.** `MissingDataTest.resumesAfterSecondGapAndStopsChangingMetadata`, `PendingChangeTest`.
