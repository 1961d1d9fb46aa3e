# Kafka groups used up a stream's reader names

A model committed with 1,000 groups, as tools with random group ids do over time. A native named reader was then refused.

**Cause.** Each group is a named reader, and none expires.

**Fix.** The endpoint creates a group's name only while the stream has fewer than 900, one at a time. Existing groups still commit.

**Rejected.** Expiring groups, as Kafka does after a week, would make a consumer that returns skip to the end.

**Cost.** A stream has at most 900 groups, and those that have gone need `reader delete`.

**Test.** `KafkaGroupIT.groupsLeaveNamesForOtherReaders`.
