package io.orderbus.archive.renewal;

import io.orderbus.protocol.log.LogPosition;

/**
 * Selects the objects that one pass of a renewal copies. Ages are by the server's clock, which the
 * expiry rule uses too.
 *
 * @param heldStart the position at which the snapshots stop the stream's expiry
 * @param minAgeMillis the age from which an object is copied
 * @param includesUnknownAges whether objects are copied if no proven listing shows their age
 */
public record RenewalRequest(
    LogPosition heldStart, long minAgeMillis, boolean includesUnknownAges) {}
