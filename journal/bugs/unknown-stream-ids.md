# Unknown stream ids froze a broker

A model tester found it on real processes of 68925da. A client without any right attached to 80,000 stream ids that did not exist.
The broker answered nobody for 4 to 14 s, and lost its stream.

**Cause.** A session may name a stream before the broker's metadata does, so the rights check was postponed, and each id got a
whole placeholder stream. Every tick and every cache eviction visited all of them.

**Fix.** A client without any right is denied at once. Any other request for an unknown id is kept as a plain record in
`DeferredRequests`, within the connection's limits. It is authorized and served when an update names its stream. Placeholder
streams are gone. A smaller limit for these requests was rejected, because a restarted broker can get all of a client's sessions
before its metadata.

**Test.** `AuthorizationTest.deniesAnUnknownStreamIdToAClientWithoutRights` fails without the fix.
`ClientLimitsTest.servesSubscriptionThatPrecedesItsStream` passes before and after: it guards the deferral. No test in the project
measures the stall itself.
