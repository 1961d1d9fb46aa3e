# Uploads that the store refused for some streams moved all streams of a broker every 10 s

A model tester found it on real processes, also in 68925da. The store answered 403 to the puts of 60 streams, and a healthy stream changed its owner 7 times in 70 s. No record was lost.

**Cause.** The upload state is per broker. One that has given up the refused streams passes the probe, whose key is allowed, and gets them back.

**Undone.** A first fix delayed a stream's return to an earlier owner by 30 s to 16 minutes. That broke the promise of a handover after 8 s, if only an earlier owner recovered.

**Fix for the other streams.** While uploads of entries fail, the broker also stores the probe, without counting its result. If that succeeds, and so do listings and puts of other kinds, its heartbeat
names its streams without a failed upload, and the leader leaves those with it. In any other failure all streams move, as before. No handover of a failing stream is delayed.

**Open.** The refused streams themselves still move every 10 s, as in 68925da. Only a real upload shows that a broker can store a stream, and only an owner has its entries, so a move is that test.
A probe under the stream's prefix would add keys that every parser must skip, and would miss a refusal by size. An earlier owner that kept retrying its upload would hold an object in memory for each stream.
Neither was built. As before, a successful upload of another stream can end the broker's period of failure, so beside a busy stream the refused ones may not move at all.

**Cost.** One more empty put each second from a broker whose uploads of entries fail, and a field of the heartbeat in wire version 3.

**Tests.** `FailingUploadTest.keepsOwnerOfAStreamWhileOthersOfItsBrokerCannotUpload` and `returnsStreamsToEarlierOwnerThatCanUploadAgain`, and `SelectiveUploadFailureTest`.
`movesStreamsRarelyWhileAllBrokersAreRefusedSomeUploads` is expected to fail. On real processes, the tester's script then counted no move of the healthy stream in 40 s.
