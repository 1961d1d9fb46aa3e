# An owner was replaced while its assessment of a loss could not read an entry

A model found it by reading, and a simulation confirmed it. The stream got a new owner after 30 s, which waited for the same disk.

**Cause.** The heartbeat called an assessment blocked only if a member could not read its last block.

**Fix.** It is also blocked while every replica that failed to return the next entry has answered with an error, and the broker reaches all that it waits for.
A timeout does not count, and neither does the time in which the broker's object store fails, because another broker may do better.

**Tests.** `AssessmentFaultTest.keepsOwnerWhileOnlyHolderCannotReadAnEntry`, and its two cases in which the owner must still be replaced.
