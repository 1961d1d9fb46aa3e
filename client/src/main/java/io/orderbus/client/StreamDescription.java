package io.orderbus.client;

import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * A stream, as the controllers know it.
 *
 * @param ownerId the broker that orders its appends; empty before the first assignment
 * @param pinnedOwnerId the broker of {@link Admin#moveStream}, or empty
 * @param preferredZone the zone of {@link Admin#setPreferredZone}, or empty
 * @param epoch incremented with every assignment of an owner
 * @param takeoverComplete whether the owner has finished its takeover, and has not stopped since
 * @param ensemble the ids of the storage targets that get its new entries
 * @param offloadedOffset the watermark: the object store has every retained record below this
 *     offset
 * @param retention the age at which a record expires; empty if none does
 * @param startOffset the first retained offset
 * @param resumedOffsets where it continued after each restore or accepted loss, oldest first. New
 *     records have reused the offsets from there on.
 * @param mirror whether it belongs to a standby cluster, and takes no appends
 */
public record StreamDescription(
    String name,
    int streamId,
    String ownerId,
    String pinnedOwnerId,
    String preferredZone,
    int epoch,
    boolean takeoverComplete,
    List<String> ensemble,
    long offloadedOffset,
    Optional<Duration> retention,
    long startOffset,
    List<Long> resumedOffsets,
    boolean mirror) {}
