package io.orderbus.client;

/**
 * A producer epoch has opened or ended. Its records lie between those two events, and it ends at
 * most once. Events are part of the stream, so every reader and every replay gets the same ones, in
 * the same order with the records.
 *
 * @param offset of the record that follows the event. An event takes no offset itself.
 * @param eventId increases within a stream, and so orders the events that share an offset
 * @param timestampMicros when the event was ordered, since 1970
 * @param lastSequence the sequence of the producer's last record before the event, or 0
 */
public record ProducerEvent(
    long offset,
    long eventId,
    long timestampMicros,
    Type type,
    String producerName,
    long producerEpoch,
    long lastSequence) {
  /**
   * What happened. After a timeout or an outcome query, an instance that is alive opens a new
   * epoch.
   */
  public enum Type {
    OPENED,

    /** The application closed the producer. */
    CLOSED,

    /** Another instance opened the producer's name. Its {@link #OPENED} is the next event. */
    FENCED,

    /**
     * The producer was silent for its {@link ProducerOptions#withSessionTimeout session timeout}.
     */
    SESSION_TIMEOUT,

    /** A write missed its deadline, and the producer ended the epoch to decide it. */
    WRITE_TIMEOUT,

    /** {@link OrderbusClient#getAppendOutcome} named an uncommitted write of the epoch. */
    OUTCOME_QUERY,
    /** The cluster was restored, or a loss was accepted, while the epoch was open. */
    RESTORE,

    /**
     * The stream had over 8,000 open epochs, and this one was among those idle for longest. An
     * instance that is alive opens a new epoch at its next write.
     */
    EVICTED
  }

  /** Returns whether the epoch has ended, for any reason. */
  public boolean isClose() {
    return type != Type.OPENED;
  }
}
