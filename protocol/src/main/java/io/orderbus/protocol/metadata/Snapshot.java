package io.orderbus.protocol.metadata;

import io.orderbus.protocol.log.SnapshotPart;
import java.util.List;

/**
 * An application's committed snapshot, whose parts are in the object store.
 *
 * @param clusterId the prefix of its keys, which after a restore is that of an earlier cluster
 * @param checksum the CRC32C of its content, as the storing client computed it
 */
public record Snapshot(SnapshotUpload upload, String clusterId, long sizeBytes, int checksum) {
  public long getId() {
    return upload.snapshotId();
  }

  public String getProducerName() {
    return upload.producerName();
  }

  public int getPartCount() {
    return Math.toIntExact(
        (sizeBytes + SnapshotPart.MAX_PAYLOAD_BYTES - 1) / SnapshotPart.MAX_PAYLOAD_BYTES);
  }

  /** Returns the size of a part with its header. Every part but the last is full. */
  public int getPartBytes(int partIndex) {
    long remainingBytes = sizeBytes - (long) partIndex * SnapshotPart.MAX_PAYLOAD_BYTES;
    return SnapshotPart.HEADER_BYTES
        + (int) Math.min(remainingBytes, SnapshotPart.MAX_PAYLOAD_BYTES);
  }

  /**
   * Returns whether it reflects records that one of {@code origins} has removed from the stream.
   */
  public boolean isDiscardedBy(List<Origin> origins) {
    return origins.stream()
        .anyMatch(
            origin ->
                upload.instanceEpoch() < origin.getNextStart().index()
                    && !upload.isCoveredBy(origin.end()));
  }
}
