package io.orderbus.protocol.message;

/** The records of a fenced cluster's stream from {@code startOffset} on, which its peer lacks. */
public record UnreplicatedRange(int streamId, String streamName, long startOffset) {}
