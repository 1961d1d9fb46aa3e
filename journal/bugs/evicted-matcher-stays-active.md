# An evicted example matcher stayed active, and matched nothing

Found by a model tester, on real processes.

**Symptom.** 10,000 new producers evicted the idle matcher, and its standby took over. Both were active. After the second stopped, orders
got no reports.

**Cause.** An evicted producer has no session, so it finds a fence only at its next write. A matcher that has read its successor's reports
never writes again.

**Fix.** The matcher becomes a standby at the `EVICTED` event of its own epoch. The client is unchanged: an evicted row is in a page, so
polling it would be a cold read for each of thousands of idle producers. No write of a fenced instance commits either way.

**Cost.** A sole matcher reopens after an eviction.

**Tests.** `ExampleVenueTest.evictedMatcherBecomesAStandby`.
