package io.orderbus.client;

import java.util.List;

/**
 * What a reader needs to choose its start in a stream.
 *
 * @param start the position of the first retained record
 * @param resumedOffsets where the stream continued after each restore or accepted loss, oldest
 *     first. New records have reused the offsets from there on.
 */
public record StreamHistory(ReaderPosition start, List<Long> resumedOffsets) {}
