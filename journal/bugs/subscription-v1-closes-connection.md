# kafka-go and kafkajs 2.1 could not join a group

A model found that the endpoint closed their connections at each JoinGroup.

**Cause.** They state version 1 of the subscription, and send only the fields of version 0. The endpoint parsed the stated version.

**Fix.** It needs only the topics, with which every version begins, so it parses version 0. A malformed subscription gets `INCONSISTENT_GROUP_PROTOCOL`. This costs nothing.

**Test.** `KafkaGroupIT.readsTheTopicsOfAnySubscriptionVersion`.
