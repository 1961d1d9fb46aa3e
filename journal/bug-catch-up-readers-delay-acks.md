# Acknowledgements wait behind the same client's readers (open)

Found by a model tester. With 48 readers behind the tail cache on a link of 100 Mbit/s, writes of the same client were unknown or
rejected.

**Cause.** Deliveries and acknowledgements share one connection. Each reader also passed the check of its watermark before any of
them had sent, so the send queue grew by one entry per reader.

**Fix.** Only of the second cause: a cursor checks the connection before each entry, and blocked readers resume in turn. In the
simulation, the queue fell from 3.9 s to under 0.42 s. On real processes the case still fails, with 6 of 25 writes unknown or
rejected. Socket buffers, and several brokers on one link, probably add the rest; that was not isolated. Readers need their own
connection, which was not built. A second client for them avoids the bug.

**Test.** `SharedConnectionTest`, whose `delaysNoAcknowledgement` is expected to fail.
