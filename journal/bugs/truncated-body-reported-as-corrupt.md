# A truncated response was reported as a corrupt object

Found by a model tester, on real processes.

**Symptom.** One GET without `Content-Length` ended halfway, and `snapshot load` failed as `UNREADABLE` with a checksum mismatch.

**Cause.** `S3ObjectStore` decoded any number of bytes. The HTTP client cannot detect the truncation of a body that ends with its
connection.

**Fix.** A body that is shorter than requested must match its `Content-Range`, or else its `Content-Length`. Otherwise the request fails,
and is retried.

**Cost.** None.

**Tests.** `S3ObjectStoreTest.failsARequestWhoseBodyIsShorterThanItsRange`.
