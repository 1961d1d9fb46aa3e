package io.orderbus.client.internal.write;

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
  private static final int MIN_BYTES = 64 << 10;
  private static final int INCREMENT_BYTES = 8 << 10;

  /** This keeps a producer below the protocol's limit on unacknowledged batches. */
  private static final int MAX_BYTES = 2 << 20;

  private static final int SLOW_START_BYTES = 32 << 10;

  private int limitBytes = MAX_BYTES;
  private int slowStartLimitBytes = MAX_BYTES;
  private int sentBytes;

  /** Returns whether another batch, of any length, may be sent. */
  public boolean hasCapacity() {
    return sentBytes < Math.min(limitBytes, slowStartLimitBytes);
  }

  /** Returns the length of the prefix of the unacknowledged batches that was sent. */
  public int getSentBytes() {
    return sentBytes;
  }

  public void handleSent(int length) {
    sentBytes += length;
  }

  public void handleAck(int length) {
    sentBytes = Math.max(0, sentBytes - length);
    slowStartLimitBytes = Math.min(MAX_BYTES, slowStartLimitBytes + length);
    if (limitBytes < MAX_BYTES) {
      int incrementBytes = (int) (1 + (long) length * INCREMENT_BYTES / limitBytes);
      limitBytes = Math.min(MAX_BYTES, limitBytes + incrementBytes);
    }
  }

  public void handleOverload() {
    limitBytes = Math.max(MIN_BYTES, Math.min(limitBytes, sentBytes) / 4 * 3);
  }

  public void beginSlowStart() {
    slowStartLimitBytes = SLOW_START_BYTES;
  }

  /**
   * Doubles the limit of a slow start, which so ends within six ticks however slow the stream is.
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
  }
}
