# A failing credential source yielded another identity

A model found it by reading the SDK's source, and a test with mocks showed it: while STS failed, a broker with a web identity used the instance's role.

**Cause.** The SDK's default chain takes the next provider after any failure.

**Fix.** `CredentialsChain` selects the first source that is configured at the start, and uses no other.

**Cost.** A host whose first source is configured and broken now has an outage of the object store, which the status names. `cluster init` still copies permanent keys, as the manual of 0.1.0 requires.

**Tests.** `CredentialsChainTest.usesNoOtherIdentityWhileStsFailsAndThenCachesTheWebIdentity` and `usesNoOtherIdentityWhileTheCredentialsFileIsEmpty`.
