# A merge omitted a stream after a reset of the timestamps

Found by a model tester, on real processes (also `watermark-stuck-beyond-end`).

**Symptom.** A running merge delivered one of two streams, without an error. By reading, so did each replay of records with future timestamps. A reader with events that started beyond the end stopped a merge too.

**Cause.** The set examined only its first member, as if watermarks only rose. A record a year ahead also hid the present ones behind it. The reader beyond the end waited for events that it never gets.

**Fix.** A member whose watermark falls is reordered at its signal. A reader limits its watermark by the lowest timestamp that it knows to follow, from its prefetched entries or from the stream's end, for which it now also asks while its window is full. Reordering alone was rejected, because it leaves the replay stuck.

**Cost.** A reader with a watermark interval and a full window commits empty entries, as an idle one does.

**Tests.** `MergeAfterResetTest`; `ReaderSetTest.advancesTheWatermarkOfAReaderWithEventsBeyondTheEnd`.
