package io.orderbus.client.internal.snapshot;

/** The number of parts that a transfer may have in flight. */
final class PartWindow {
  /** Bounds the client's memory, whatever a broker grants. */
  private static final int MAX_PART_COUNT = 32;

  private int partCount = 1;

  int getPartCount() {
    return partCount;
  }

  /** Grows by at most one part for each response, so that no burst reaches the broker. */
  void applyGrant(int grantedPartCount) {
    partCount = Math.max(1, Math.min(Math.min(partCount + 1, grantedPartCount), MAX_PART_COUNT));
  }
}
