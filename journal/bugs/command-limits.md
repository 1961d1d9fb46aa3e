# A retention past the limit broke `stream list`

A model tester found it on real processes of 68925da. A wire protocol client set a retention of 2^63-1 ms. `stream list` then
failed for all users with `ArithmeticException`.

**Cause.** Only the Java library checked the largest retention and session timeout, and nothing checked the names in `MoveStream`
and `SetPreferredZone`. The formatter converted to nanoseconds.

**Fix.** `CommandLimits` checks all four on the broker. The records' constructors cannot, because a stored log may hold such a
value. For the same reason, the formatter now works in milliseconds.

**Test.** `ClientLimitsTest.refusesCommandsPastTheirLimits` and `UnitsTest.formatsADurationWhoseNanosecondsOverflow`. Both fail
without the fix.
