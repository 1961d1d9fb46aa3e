package io.orderbus.archive.read;

/** The offsets from {@code startOffset} to {@code endOffset}, exclusive. */
public record OffsetRange(long startOffset, long endOffset) {}
