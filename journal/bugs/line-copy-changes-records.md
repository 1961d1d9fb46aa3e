# A copy in the line format changed records

A model tester found it on real processes of 68925da. `consume | produce` dropped a final CR and a leading byte order mark, with
exit code 0.

**Cause.** `produce` must drop both to read Windows text, and `consume` printed them as if lines could represent them.

**Fix.** `consume` refuses such a record with exit code 2, as it does one with a line feed. The mark matters only in the first
record of the output.

**Test.** `RecordFormatTest.refusesToPrintALineThatWouldBeReadDifferently`. It fails without the fix.
