package io.orderbus.client;

/**
 * The records of a fenced cluster's stream from {@code startOffset} to its end, which the promoted
 * cluster lacks. There may be none.
 */
public record UnreplicatedRecords(String streamName, int streamId, long startOffset) {}
