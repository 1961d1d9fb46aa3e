# A refused open fenced a named reader

Found by a model tester, on real processes, and by reading (the set).

**Symptom.** An open beyond 4,096 readers failed, and the name's running instance could no longer commit. A reader that its handler removed from a set got the rest of its entry.

**Cause.** The limit was checked after the claim, and the removal only between entries.

**Fix.** An open reserves its reader before its first request, so concurrent opens cannot pass the limit either. `consume` checks its number of streams first. A set checks the removal after each record.

**Cost.** None.

**Tests.** `NamedReaderTest.keepsTheRunningInstanceIfAnOpenExceedsTheClientsLimit`; `ReaderSetTest.stopsWithinAnEntryAtAReaderThatItsHandlerRemoves`.
