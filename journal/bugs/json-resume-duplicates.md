# The resume recipe duplicated records of JSON input

A model tester found it on real processes of 68925da. `committed_lines` counted records, so `tail -n +LINE` repeated some if the
input had events or blank lines.

**Cause.** The JSON reader skipped lines that the publisher never counted.

**Fix.** The report counts input lines. The printed `outcome` query can number only consecutive lines, so the publisher commits
all earlier records before it passes a skipped line. That costs one round trip for each run of skipped lines.

**Test.** `RecordPublisherTest.countsTheSkippedLinesOfJson`. It fails without the fix.
