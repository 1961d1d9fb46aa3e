package io.orderbus.protocol.metadata;

import io.orderbus.protocol.log.LogPosition;

/**
 * What is fixed about a snapshot when its upload begins.
 *
 * @param snapshotId increases within the stream, and is never reused
 * @param instanceEpoch the first epoch of the producer instance that stores it
 * @param uploadNumber increases within that instance
 * @param offset the snapshot covers the records below this offset
 * @param endIndex exclusive; the snapshot reflects no entry from this index on
 * @param timestampMicros the cluster time at which the upload began
 */
public record SnapshotUpload(
    String producerName,
    long snapshotId,
    long instanceEpoch,
    long uploadNumber,
    long offset,
    long endIndex,
    long timestampMicros) {
  /** Returns whether every record and event that the snapshot can reflect precedes {@code end}. */
  public boolean isCoveredBy(LogPosition end) {
    return offset < end.offset() || endIndex <= end.index();
  }

  public SnapshotUpload withSnapshotId(long newSnapshotId) {
    return new SnapshotUpload(
        producerName,
        newSnapshotId,
        instanceEpoch,
        uploadNumber,
        offset,
        endIndex,
        timestampMicros);
  }
}
