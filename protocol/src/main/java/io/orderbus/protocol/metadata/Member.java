package io.orderbus.protocol.metadata;

/** A storage target in an ensemble, as it was when the segment was opened. */
public record Member(String targetId, String zone, long diskId, long bootId) {}
