# The example gateway dropped a report if its handler threw

Found by a model tester.

**Symptom.** The next poll continued after that report, and so did `getNextOffset`.

**Cause.** `pollReports` removed the report before it called the handler.

**Fix.** It removes the report afterwards, as a `StreamReader` does with a record.

**Cost.** None.

**Tests.** `ExampleVenueTest.repeatsTheReportForWhichTheHandlerHasThrown`.
