# A second election gave an empty server the claim, and watermarks passed its objects

A model tester found it on a real cluster, in 2 of 2 runs. Before the first stream existed, the endpoint led to an empty second server for 25 s, and the
status stayed healthy. When the endpoint later alternated between both servers, watermarks passed objects that only the second one had. With the endpoint
corrected, the status reported `history_unreadable` and `wrong_bucket`. A reader's failure was not shown.

**Cause.** From the code: `BrokerVote` forgets a vote after 15 s, even once the broker has seen the claim. Only a stream records the election, so `BucketCheck`
elects the second server too. Its claim then satisfies `ProvenListing`, which defeats [the fix for an empty server](alternating-servers.md).
Three other triggers are likely, and were not run: broker restarts before the first stream, a cluster whose streams are all deleted, and a claim that 68925da
stored in a second server.

**Fix.** A claim no longer proves the bucket: [the bucket generation](alternating-copy.md) does, and only one server has it, however many have a claim. A broker refuses a server without
it, and offload catches up once the endpoint is correct. A second election before the first confirmation stays possible. It is harmless, since no server has a counted object yet.

**Test.** `AlternatingEndpointTest.passesNoObjectThatOnlyASecondElectedServerGot`, which now also requires that offload catches up.
