package io.orderbus.client.internal.write;

import io.orderbus.protocol.Limits;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Limits the unacknowledged bytes that a producer has sent on its current session. The limit
 * shrinks by a quarter when the broker drops a batch, and grows by a constant for each acknowledged
 * window. So an overloaded broker gets few retransmissions, and each of its producers the same
 * share.
 *
 * <p>A new session also has a slow start. After a failover, every producer has a backlog, and its
 * oldest writes would otherwise wait behind the whole backlogs of the others.
 */
public final class SendWindow {
  /** {@code startBytes} counts like {@link #totalAckedBytes}. */
  private record Transfer(long startBytes, int length, long endPosition) {
    long getEndBytes() {
      return startBytes + length;
    }
  }

  /** Sending a smaller batch again costs little. */
  private static final int MIN_LARGE_TRANSFER_BYTES = 4 << 10;

  private static final int MIN_BYTES = 64 << 10;
  private static final int INCREMENT_BYTES = 8 << 10;

  /** Bounds how long a producer's backlog delays the others on its connections. */
  private static final int BASE_BYTES = 2 << 20;

  /** A fast producer's window holds the writes of this time, up to {@link #MAX_BYTES}. */
  private static final long COVERED_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

  private static final int MAX_BYTES = Limits.MAX_SEND_WINDOW_BYTES;

  private static final int MIN_SLOW_START_BYTES = 32 << 10;

  /** A slow start begins with the writes of this time, which are the backlog of a handover. */
  private static final long SLOW_START_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final Queue<Transfer> largeTransfers = new ArrayDeque<>();
  private long totalAckedBytes;
  private int limitBytes = MAX_BYTES;
  private int slowStartLimitBytes = MAX_BYTES;
  private int sentBytes;
  private double commitRate;

  /** Returns whether another batch, of any length, may be sent. */
  public boolean hasCapacity() {
    return sentBytes < Math.min(limitBytes, slowStartLimitBytes)
        && sentBytes < Math.max(BASE_BYTES, commitRate * COVERED_NANOS);
  }

  /** Returns the length of the prefix of the unacknowledged batches that was sent. */
  public int getSentBytes() {
    return sentBytes;
  }

  /**
   * Returns where the oldest sent batch ends in its connection's appends. For a small one, returns
   * where the next large one starts, or 0 if there is none.
   */
  public long getOldestEndPosition() {
    Transfer oldest = largeTransfers.peek();
    if (oldest == null) {
      return 0;
    }
    return oldest.endPosition() - (oldest.startBytes() <= totalAckedBytes ? 0 : oldest.length());
  }

  /** {@code endPosition} is where the batches end in their connection's appends. */
  public void handleSent(int length, long endPosition) {
    if (length >= MIN_LARGE_TRANSFER_BYTES) {
      largeTransfers.add(new Transfer(totalAckedBytes + sentBytes, length, endPosition));
    }
    sentBytes += length;
  }

  public void handleAck(int length) {
    sentBytes = Math.max(0, sentBytes - length);
    totalAckedBytes += length;
    while (!largeTransfers.isEmpty() && largeTransfers.peek().getEndBytes() <= totalAckedBytes) {
      largeTransfers.remove();
    }
    slowStartLimitBytes = Math.min(MAX_BYTES, slowStartLimitBytes + length);
    if (limitBytes < MAX_BYTES) {
      int incrementBytes = (int) (1 + (long) length * INCREMENT_BYTES / limitBytes);
      limitBytes = Math.min(MAX_BYTES, limitBytes + incrementBytes);
    }
  }

  public void handleOverload() {
    limitBytes = Math.max(MIN_BYTES, Math.min(limitBytes, sentBytes) / 4 * 3);
  }

  public void setCommitRate(double bytesPerNano) {
    commitRate = bytesPerNano;
  }

  public void beginSlowStart() {
    slowStartLimitBytes =
        (int) Math.max(MIN_SLOW_START_BYTES, Math.min(MAX_BYTES, commitRate * SLOW_START_NANOS));
  }

  /**
   * Doubles the limit of a slow start, which so ends within eight ticks however slow the stream is.
   * Returns whether one was in progress.
   */
  public boolean advanceSlowStart() {
    boolean inProgress = slowStartLimitBytes < MAX_BYTES;
    slowStartLimitBytes = Math.min(MAX_BYTES, 2 * slowStartLimitBytes);
    return inProgress;
  }

  /** Marks every unacknowledged batch as not sent. */
  public void rewind() {
    sentBytes = 0;
    largeTransfers.clear();
  }
}
