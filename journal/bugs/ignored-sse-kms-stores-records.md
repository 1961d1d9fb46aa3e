# A server that ignores SSE-KMS kept records unencrypted

A model found it by reading the code. The upload failed, but the server had stored its content.

**Cause.** Only the response shows whether the server encrypts.

**Fix.** Until a response has confirmed SSE-KMS, and after one has not, an empty object precedes each upload and copy. A server that stops encrypting while a broker
runs still gets the uploads in flight. They are not deleted, since an equal key may be counted already; their retries replace them.

**Test.** `S3UploadTest.failsAnUploadThatTheServerDoesNotEncrypt`.
