# A busy stream hides that its broker cannot upload another one

A model found it in the simulation. The store refuses one stream's keys for its owner alone, and another stream of that broker uploads every second. The refused stream is not offloaded
and keeps its owner, although another broker could upload it. Without the busy stream it moves. It was not tried on real processes.

**Cause.** The upload state is the result of the broker's latest put, so each success ends its period of failure before the 8 s have passed.

**Open.** A broker could count as failing while any of its streams has only failed uploads. That was considered, and not built. A stream whose keys are refused for all brokers would then always
[move every 10 s](refused-uploads-move-streams.md), and put each broker into a hold-down. A broker with such a stream would also be no destination for the streams of one that cannot upload at all.
A safe fix compares the brokers for each stream.

**Workaround.** Correct the broker's rights, or run `stream move`.

**Test.** `FailingUploadTest.movesAStreamThatOnlyItsOwnerCannotUploadBesideABusyStream` is expected to fail.
