package io.orderbus.rig.report;

import java.util.Map;

/**
 * One measurement of the network and the disk alone. {@link Long#MAX_VALUE} is an infinite time.
 *
 * @param roundTripNanosByPair keyed by the name of the zone pair, such as {@code a-b}
 */
public record FloorSample(Map<String, Long> roundTripNanosByPair, long syncedWriteNanos) {}
