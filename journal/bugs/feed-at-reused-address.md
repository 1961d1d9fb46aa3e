# A standby's feed stays at the wrong broker

Seed 13 of the random switchovers found it, after an unrelated fix had changed its timing. An owner's address led to another broker for 76 ms, and the standby's link connected just then.
That connection was healthy, so it stayed, and the other broker refused every feed. The owner's streams were never copied again, and each switchover was cancelled.

**Fix.** The link of the feeds expects the owner's id, like the links within a cluster. `ReplicationTest.followsOwnerWhoseAddressHasLedToAnotherBroker` failed before.
