# A replaced AWS credentials file was not reloaded

A model found it when `CredentialsChainTest` failed once in CI: the uploader still saw an empty file 50 s after it had been written.

**Cause.** The SDK's supplier reloads a profile file only if its modification time is after the last read. A copy that keeps its
time fails that. So, probably, did the write in CI, which followed the read within a tick of the file system's clock.

**Fix.** A request reads the files again if the last read is a second old. The provider keeps its cached credentials while the content is the same.

**Test.** `CredentialsChainTest.reloadsACredentialsFileWithAnOldModificationTime`.
