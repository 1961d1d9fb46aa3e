# The rig discarded the history of a failed check

A model could not examine a `divergent_reader` of [one run](../separate-machines.md), because its history was gone.

**Cause.** `workload run` keeps the history on a tmpfs that ends with the run. That particular run used separate machines, where the files stay in `--history` and only have to be fetched.

**Fix.** After a safety violation or an error, `workload run` stores the archives, the faults and the workload in a new directory beside the report. A missed limit alone keeps nothing, since a peak run's history is large.
`HistoryArchive.readArchive` reads the files; `workload check` takes only those of separate machines.

**Test.** `HistoryArchiveTest.keepsTheHistoryOfAFailedCheck`.
