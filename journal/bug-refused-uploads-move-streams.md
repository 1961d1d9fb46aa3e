# Uploads that the store refused for some streams moved all streams of a broker every 10 s

A model tester found it on real processes, also in 68925da. The store answered 403 to the puts of 60 streams, and a healthy stream changed its owner 7 times in 70 s. No record was lost.

**Cause.** The upload state is per broker. One that has given up the refused streams passes the probe, whose key is allowed, and gets them back: a handover ignored every hold-down.

**Fix.** `UploadHoldDowns` records which owners have lost a stream at its current watermark. Once one has lost it twice, a return to any of them waits for 30 s, doubling up to 16 minutes.
A broker that has not failed the stream is never delayed, and any offload clears the record. The refused streams therefore stay, and the others move away from them.

**Rejected.** The broker's own hold-down would delay a needed handover to a broker that has merely restarted, while the targets fill. A probe under the stream's prefix would add keys that listings must skip.

**Cost.** If uploads of a stream have failed on several brokers, and only an earlier owner recovers, the handover waits for the rest of the hold-down. Healthy streams still move when the refused ones do.
Only the leader has the record, so a new leader starts without it.

**Test.** `FailingUploadTest.movesStreamsRarelyWhileAllBrokersAreRefusedSomeUploads`. The case was not repeated on real processes.
