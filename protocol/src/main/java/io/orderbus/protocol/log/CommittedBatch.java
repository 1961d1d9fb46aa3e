package io.orderbus.protocol.log;

/** What an acknowledgement states about one committed batch of a producer. */
public record CommittedBatch(long baseSequence, int recordCount, long baseOffset) {}
