# An append that threw hung all producers

Found by a model tester. After one append of a buffer that could not be read, no write of the client got a result, and `close`
never returned.

**Cause.** The append had claimed a range of the shared ring, and never published it. It also read the payload's length twice.

**Fix.** A failed copy discards its range and releases its reservation. The copy uses the length that was claimed.

**Test.** `FaultyCallTest.continuesAfterAnUnreadablePayload`.
