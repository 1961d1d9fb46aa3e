# The status could be `HEALTHY` before a stream had rolled after a target's restart

A model found it by reading. It was shown on constructed metadata, and not on real processes.

**How it showed.** A target had registered its new run, and a stream's open segment still named the earlier one. New records then have two copies, but the status had no problem, so a rolling restart could stop the next target.

**Cause.** `StreamChecks.checkStream` counted the members, and ignored their boot ids. The metrics and the check of a takeover already compared them.

**Fix.** Such a stream is `stream_under_replicated`, by the rule that the check of a takeover uses. That costs three lookups for each stream in a status.

**Test.** `StreamChecksTest`.
