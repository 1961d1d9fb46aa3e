# An overload limit outlasted any idle time

Found by a model tester. Ten seconds after an overload, 35 of 36 bursts of 1 MB met `BACKPRESSURE` on an idle cluster.

**Cause.** `AdmissionControl` ended a limit only at an acknowledgement. So did the limit after a missed deadline.

**Fix.** Both end after 100 ms without a backlog. The script then gave 0 of 36.

**Test.** `AdmissionControlTest.endsOverloadLimitWhileIdle` and `endsLimitOfMissedDeadlineWhileIdle`.
