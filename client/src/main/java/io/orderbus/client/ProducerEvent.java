package io.orderbus.client;

/**
 * A producer epoch has opened or ended. Its records lie between those two events, and it ends at
 * most once, unless its session {@linkplain #sessionContinues continues}. Events are part of the
 * stream, so every reader and every replay gets the same ones, in the same order with the records.
 *
 * @param offset of the record that follows the event. An event takes no offset itself.
 * @param eventId increases within a stream, and so orders the events that share an offset
 * @param timestampMicros when the event was ordered, since 1970
 * @param lastSequence the sequence of the producer's last record before the event, or 0
 * @param sessionContinues whether the epoch of a {@linkplain ProducerOptions#withContinuousSession
 *     continuous session} has ended only to decide a write. The producer's next event is then
 *     {@link Type#OPENED} by the same instance, or else ends the session and names this epoch
 *     again.
 */
public record ProducerEvent(
    long offset,
    long eventId,
    long timestampMicros,
    Type type,
    String producerName,
    long producerEpoch,
    long lastSequence,
    boolean sessionContinues) {

  /** Creates an event whose session, if it ends an epoch, ends too. */
  public ProducerEvent(
      long offset,
      long eventId,
      long timestampMicros,
      Type type,
      String producerName,
      long producerEpoch,
      long lastSequence) {
    this(offset, eventId, timestampMicros, type, producerName, producerEpoch, lastSequence, false);
  }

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

  /** Returns whether the producer has disconnected, so that its orders are to be canceled. */
  public boolean isSessionEnd() {
    return isClose() && !sessionContinues;
  }
}
