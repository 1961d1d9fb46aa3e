package io.orderbus.broker.owner.ordering;

import io.orderbus.broker.log.Producer;
import io.orderbus.node.TickClock;
import io.orderbus.protocol.log.CloseReason;
import io.orderbus.protocol.log.ProducerState;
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
 * <p>An ordered batch counts as a heartbeat. It is noticed at the next {@link #update}, so the
 * append path does nothing for it.
 */
public final class SessionTimeouts {
  private static final class Session {
    final long timeoutNanos;
    long lastSequence;
    long silentNanos;
    boolean wasResetByOutage;

    Session(ProducerState state) {
      timeoutNanos = TimeUnit.MILLISECONDS.toNanos(state.sessionTimeoutMillis());
      lastSequence = state.getNewestEpoch().lastSequence();
    }

    void recordActivity() {
      silentNanos = 0;
      wasResetByOutage = false;
    }
  }

  private final Sequencer sequencer;
  private final TickClock clock;
  private final Map<Long, Session> sessionsByEpoch = new LinkedHashMap<>();
  private long updateNanos;

  public SessionTimeouts(Sequencer sequencer, TickClock clock) {
    this.sequencer = sequencer;
    this.updateNanos = clock.getTimeNanos();
    this.clock = clock;
    sequencer.getProducers().toCheckpoint().producers().forEach(this::addProducer);
  }

  /** Starts the timer of the newest epoch, if that is open and has a session timeout. */
  public void addProducer(ProducerState state) {
    if (state.open() && state.sessionTimeoutMillis() > 0) {
      sessionsByEpoch.put(state.getNewestEpoch().producerEpoch(), new Session(state));
    }
  }

  public void handleHeartbeat(long producerEpoch) {
    Session session = sessionsByEpoch.get(producerEpoch);
    if (session != null) {
      session.recordActivity();
    }
  }

  /** Advances the timers if {@code canCommit}, and ends the epochs that are due. */
  public void update(boolean canCommit) {
    long elapsedNanos = clock.getTimeNanos() - updateNanos;
    updateNanos = clock.getTimeNanos();
    if (!sessionsByEpoch.isEmpty()) {
      sessionsByEpoch
          .entrySet()
          .removeIf(
              entry -> !updateSession(entry.getKey(), entry.getValue(), canCommit, elapsedNanos));
    }
  }

  /** Returns whether the epoch is still open. */
  private boolean updateSession(
      long producerEpoch, Session session, boolean canCommit, long elapsedNanos) {
    Producer producer = sequencer.getProducers().findOpen(producerEpoch);
    if (producer == null) {
      return false;
    }
    if (producer.getLastSequence() != session.lastSequence) {
      session.lastSequence = producer.getLastSequence();
      session.recordActivity();
    } else if (canCommit) {
      session.silentNanos += elapsedNanos;
    } else if (!session.wasResetByOutage) {
      session.wasResetByOutage = true;
      session.silentNanos = 0;
    }
    if (session.silentNanos >= session.timeoutNanos) {
      sequencer.appendProducerState(producer.createClosedState(CloseReason.SESSION_TIMEOUT));
      return false;
    }
    return true;
  }
}
