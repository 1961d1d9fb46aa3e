# `produce` withheld a failure until its next input

A model tester found it on real processes of 68925da. A fenced `produce` on an open pipe printed nothing for 40 s.

**Cause.** Results were examined only when another batch was sent, and the thread blocked in the read.

**Fix.** The read runs on a virtual thread, and the publisher waits for either it or the oldest result.

**Test.** `RecordPublisherTest.reportsAFailureWhileTheInputStaysOpen`. It fails without the fix.
