# `consume` ignored its timeouts during a stuck cold read

A model tester found it on real processes of 68925da. With the object store down and both timeouts at 3 s, it still ran after 45
s.

**Cause.** The state `BEHIND` counted as connected, and the idle timeout did not apply to it.

**Fix.** `BEHIND` counts as connected only while records arrive or the offset advances, so a filtered catch-up still waits.

**Test.** `ReaderMonitorTest.appliesBothTimeoutsToAReaderThatIsBehindWithoutProgress`. It fails without the fix.
