# Commands exited with 0 when their output was lost

A model tester found it on real processes of 68925da. With standard output on a full disk, `snapshot load` replaced the state file
and lost its offset silently.

**Cause.** `PrintStream` swallows `IOException`, and nothing called `checkError`.

**Fix.** `Main` checks it once for all commands, says that the command itself ran, and turns exit code 0 into 1.

**Test.** `StreamCommandsIT.failsIfTheResultCannotBeWritten`. It fails without the fix.
