# `produce` committed a file of the JDK

A model tester found it on real processes of 68925da. With standard input closed, `produce --format length16` committed 61,712
records of `lib/modules`.

**Cause.** The launchers passed the closed descriptor on, and the JVM's first file got its number.

**Fix.** Both launchers source `reserve-descriptors.sh`. It refuses `produce` without an input, and occupies any other closed
standard descriptor. A closed input or output is reopened on a directory, so its use is still an error. The first fix used
`/dev/null`, and a model tester found that `snapshot store NAME /dev/stdin` then reopened it and stored an empty snapshot.

**Test.** `StreamCommandsIT.commitsNothingFromAClosedInput`. It fails without the fix, as does `storesNoSnapshotFromAClosedInput`.
