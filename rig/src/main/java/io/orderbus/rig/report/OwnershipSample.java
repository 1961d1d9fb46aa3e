package io.orderbus.rig.report;

import io.orderbus.rig.workload.Zone;

/** The owner of a stream, as observed at {@code timeNanos} from the end of the warm-up. */
public record OwnershipSample(long timeNanos, int stream, String broker, Zone zone) {}
