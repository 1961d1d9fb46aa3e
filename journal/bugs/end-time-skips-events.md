# `consume` saved a position that did not match its output

Found by a model tester, on real processes (`end-time-skips-events`, `history-consume-omits-final-commit` and `connectors-slow-output-delays-position`), and by a model that read the manual (the sync).

**Symptom.** With `--events --tag --to-time`, two runs printed 2 of 6 events. After a power loss, a position could be ahead of the output file. After an error, or behind a slow pipe, it was far behind.

**Cause.** The position was computed from the reader's offset and an end that only records lowered. The output was only flushed, and the position was saved only between polls of up to 16,384 records, and finally only after a success.

**Fix.** The printer notes the reader's position at the first record or event that it omits, and omits all later ones. A regular file is synced before each save or commit. A poll flushes each 64 KiB, and saves there too. Every error but one of the output is followed by a commit.

**Cost.** One sync of the output for each save. Exit code 5 can come up to 1 s later.

**Tests.** `ReaderCommandsIT.resumesAtTheFirstEventAfterTheEndTime`, `commitsThePrintedRecordsOfAMergeThatFails` and `savesThePositionWithinAPollWhoseOutputIsReadSlowly`; `ConsumedStreamTest`.
