# An upload over http could be altered

A model found it by reading the code. Once a server had confirmed a CRC32C, uploads were `UNSIGNED-PAYLOAD`, and a body with the same CRC32C is easy to make.

**Cause.** [A saving of CPU time](../upload-cost.md).

**Fix.** That signer is removed, so the SDK signs each body over http. Responses over http can still be forged; only https prevents that.

**Cost.** By the earlier measurement, about 1.2 CPU seconds for each GB over http.

**Test.** `S3UploadTest.signsEachPayloadOverHttp`.
