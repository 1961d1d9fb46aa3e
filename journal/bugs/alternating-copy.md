# An endpoint that alternates between the bucket and a copy split the objects

The model that fixed [the case of an empty server](alternating-servers.md) reproduced this one in the simulation: watermarks passed objects that only the copy had,
and others that only the bucket had.

**Cause.** A copy has the claim and every other key, so no constant proof tells it from the original.

**Fix.** The proof changes (`GenerationChain`). The metadata names one marker, the bucket generation. A confirmation does this:

1. After its uploads, it copies the current marker to a random key. That is one request, so only one server gets the key.
2. The controllers make that key current, if its source still is. So the generations form one chain.
3. It copies the current marker beside the objects, and lists them. Only what that one response shows counts.

By induction, a server with the current marker has every counted object. It has the marker of step 1, which only one server got, after the objects. A later copy of that
server has both. Offload, `accept-loss`, the checkpoint that retention copies, and a snapshot's parts and outcome are confirmed in this way. A broker that loses step 2
also accepts another broker's generation that must be newer than its uploads, so a slow link cannot starve it.

The first generation is a copy of the claim. After an upgrade, a second server can have one, so `HistoryProof` first shows that marker together with the latest object.

A short check that started later could overtake the refusal of a full one, so a busy broker did not report `wrong_bucket`. Checks are now full until one passes.

The first version named its markers `CLUSTER/.generations/`. The local S3 server refuses that key, which only a run on real processes showed.

**What cannot be fixed.** Which of two equal servers wins. Swap them before the first request: every response is the same, so the brokers do the same, and the other server wins.
If the copy wins and is then removed, brokers report `wrong_bucket` until its objects are copied back. Servers that replicate markers to each other, but not the objects, pass any proof.

**Later fixes.**

- A busy stream's confirmation included the uploads that ended during steps 1 and 2, and then committed a second generation. A copy that was made within that confirmation
  could get this generation, and lack them. Now only uploads that ended before step 1 count.
- [Descriptors, tombstones and manifests](unconfirmed-descriptors.md) are confirmed too.

The first has a cost. A safe proof needs a key that is created after the upload, and then a listing that shows it: every earlier key can be in a copy that lacks the upload. So at least two requests
follow an upload, and here three, since streams share a generation. At 48 MB/s and 50 to 200 ms for a request, the smallest lag of the watermark was 0.59 to 0.81 s in six simulated runs, against
0.32 to 0.44 s before. Without the pause between listings it was no smaller. `BacklogReadTest.offloadDrainsBacklogUnderLoad` requires 0.5 s, so it is unchanged and expected to fail.
`uploadsDrainBacklogUnderLoadAndTheWatermarkFollows` guards the drain.

**What remains.**

- A [renewal](renewal-trusts-other-server.md) can reach only the other server.
- Until the next offload, an adoption replaces the marker in every server that has it.

**Rejected by reasoning.** The stream's previous object as the proof keeps each stream together, but lets two streams choose different servers. A watermark that is conditional
on the cluster's previous one allows a few offloads a second in all.

**Cost.** Each confirmation takes a copy and a deletion, and each broker commits up to ten generations a second, with a copy and a deletion each. A watermark follows its upload two
round trips later than in 68925da. Showing that an object is missing needs `CopyObject`. The controller log and wire version 3 gain two variants. A bucket that has lost the marker and its backup needs `adopt-bucket`.

**Test.** `AlternatingEndpointTest.keepsAllCountedObjectsInTheBucketOrAllInItsCopy`. It replaces a case that required the original to win. The random runs draw such a copy.
`countsNoUploadThatACopyFromDuringItsConfirmationLacks` shows the later fix.
