# A stream counted as available without space

A model noticed it in the code. While all records were rejected with `NO_SPACE`, `orderbus_stream_available` was 1, so the alert for unavailable streams stayed silent.

**Cause.** The metric counted only the problems that name a stream, and `no_space` names none.

**Fix.** `no_space` makes every stream unavailable, in the metric and on the status page.

**Test.** `ClusterViewTest`.
