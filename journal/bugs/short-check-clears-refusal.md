# A short check cleared the refusal of a full one

`AlternatingEndpointTest` found it once [confirmations ran in rounds](../offload-requests.md): a broker did not report `wrong_bucket` 10 s after the endpoint had settled on the wrong server.

**Cause.** A short check that started just after a full one, and ended after its refusal, counted as the later verdict. The broker then used the bucket until its next full check, 5 s later.
The [earlier fix](alternating-copy.md) covered only the other order of the two results. No watermark could advance meanwhile, since each needs the generation marker.

**Fix.** Only a full check ends a refusal.

**Test.** `BucketGateTest.keepsARefusalThatAShortCheckOverlaps`.
