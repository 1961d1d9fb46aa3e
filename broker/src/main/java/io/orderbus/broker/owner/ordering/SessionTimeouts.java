package io.orderbus.broker.owner.ordering;

import io.orderbus.broker.log.Producer;
import io.orderbus.broker.log.StreamLog;
import io.orderbus.protocol.log.CloseReason;
import io.orderbus.protocol.log.ProducerState;
import io.orderbus.protocol.message.Command.RenewSession;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Ends the producer epochs that have a session timeout and are silent for that long. The timeout is
 * part of the producer table, so a new owner continues with it, and starts each timer anew.
 *
 * <p>Timers run while the stream can commit, with or without space for records. A loss of the
 * quorum may have blocked heartbeats before the owner detected it, so it resets a timer. Further
 * losses before the next heartbeat only pause it: otherwise they could defer the end indefinitely.
 *
 * <p>The timer of a continuous session also runs between its epochs.
 *
 * <p>An ordered batch counts as a heartbeat. It is noticed at the next {@link #handleTick}, so the
 * append path does nothing for it.
 */
public final class SessionTimeouts {
  /**
   * The interval of {@link #handleTick}. Unlike the broker's tick, it does not depend on {@code
   * failure_timeout}.
   */
  public static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /**
   * A link that is silent for this long may block heartbeats. Its idle timeout can exceed a session
   * timeout.
   */
  public static final long MAX_LINK_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final class Session {
    final String producerName;
    final long timeoutNanos;
    long lastSequence;
    long silentNanos;
    boolean wasResetByOutage;

    Session(ProducerState state) {
      producerName = state.name();
      timeoutNanos = TimeUnit.MILLISECONDS.toNanos(state.sessionTimeoutMillis());
      lastSequence = state.getNewestEpoch().lastSequence();
    }

    void recordActivity() {
      silentNanos = 0;
      wasResetByOutage = false;
    }
  }

  private final Sequencer sequencer;
  private final StreamLog log;
  private final Map<Long, Session> sessionsByEpoch = new LinkedHashMap<>();

  public SessionTimeouts(Sequencer sequencer, StreamLog log) {
    this.sequencer = sequencer;
    this.log = log;
    sequencer.getProducers().toCheckpoint().producers().forEach(this::addProducer);
  }

  /**
   * Starts the timer of the newest epoch, if that is open or interrupted, and has a session
   * timeout.
   */
  public void addProducer(ProducerState state) {
    if ((state.open() || state.isInterrupted()) && state.sessionTimeoutMillis() > 0) {
      sessionsByEpoch.put(state.getNewestEpoch().producerEpoch(), new Session(state));
    }
  }

  public void handleHeartbeat(long producerEpoch) {
    sequencer.recordActivity(producerEpoch);
    Session session = sessionsByEpoch.get(producerEpoch);
    if (session != null) {
      session.recordActivity();
    }
  }

  /** Counts as a heartbeat if the epoch belongs to the name, for which the sender has the right. */
  public void handleRenewal(RenewSession renewal) {
    Producer producer = sequencer.getProducers().findByName(renewal.producerName());
    if (producer != null && producer.isOpen(renewal.producerEpoch())) {
      handleHeartbeat(renewal.producerEpoch());
    }
  }

  public int getSessionCount() {
    return sessionsByEpoch.size();
  }

  /** Advances the timers unless {@code isOutage}, and ends the epochs that are due. */
  public void handleTick(boolean isOutage) {
    sessionsByEpoch
        .entrySet()
        .removeIf(entry -> !updateSession(entry.getKey(), entry.getValue(), isOutage));
  }

  /** Returns whether the epoch is still open or interrupted. */
  private boolean updateSession(long producerEpoch, Session session, boolean isOutage) {
    Producer producer = sequencer.getProducers().findOpen(producerEpoch);
    boolean isOpen = producer != null;
    if (producer == null) {
      producer = sequencer.getProducers().findByName(session.producerName);
      if (producer == null
          || producer.getProducerEpoch() != producerEpoch
          || !producer.isInterrupted()) {
        return false;
      }
    }
    // The client cannot send heartbeats before its open has committed, or reopen before its end
    // has.
    if (producer.getLastSequence() != session.lastSequence
        || isOpen != (log.getProducers().findOpen(producerEpoch) != null)) {
      session.lastSequence = producer.getLastSequence();
      session.recordActivity();
    } else if (!isOutage) {
      session.silentNanos += TICK_NANOS;
    } else if (!session.wasResetByOutage) {
      session.wasResetByOutage = true;
      session.silentNanos = 0;
    }
    // The first tick comes at any time after the activity, so it does not count.
    if (session.silentNanos - TICK_NANOS >= session.timeoutNanos) {
      sequencer.appendProducerState(producer.createClosedState(CloseReason.SESSION_TIMEOUT));
      return false;
    }
    return true;
  }
}
