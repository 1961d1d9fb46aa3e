package io.orderbus.client;

import java.time.Instant;

/**
 * Describes a committed snapshot.
 *
 * @param snapshotId increases within the stream
 * @param offset the snapshot covers the records below it, so a reader continues at it
 * @param checksum the CRC32C of the content
 * @param timestamp the cluster time at which its upload began
 */
public record SnapshotInfo(
    String producerName,
    long snapshotId,
    long offset,
    long sizeBytes,
    int checksum,
    Instant timestamp) {}
