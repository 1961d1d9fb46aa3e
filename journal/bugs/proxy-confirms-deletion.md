# A proxy's status 200 passed as a deletion or a copy

A model found it by reading the code. An expired or deleted object stayed in the bucket.

**Cause.** The SDK takes any status 200 for a success, and `S3ObjectStore` checked the responses of PUT, GET and listings only.

**Fix.** A deletion needs status 204, and a copy needs the ETag in its result.

**Test.** `S3ObjectStoreTest.failsRequestsThatAProxyAnswersWithStatus200`.
