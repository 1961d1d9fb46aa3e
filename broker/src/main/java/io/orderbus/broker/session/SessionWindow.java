package io.orderbus.broker.session;

import io.orderbus.broker.role.BrokerContext;
import io.orderbus.broker.role.BrokerCounters;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.log.BatchReader;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.transport.Cancellable;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/**
 * The credit of one producer session. It times one batch in each round trip, from its transmission to
 * its acknowledgement, which covers every queue up to the disks. It sends a grant only on a change.
 */
final class SessionWindow {
  /** A session without a batch in flight gets the largest window back after this time. */
  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Twice what a client may send, since another broker can acknowledge before this one does. */
  private static final long MAX_IN_FLIGHT_BYTES = 2L * (Limits.MAX_WINDOW_BYTES + Limits.MAX_BATCH_BYTES);

  private static final long NO_SAMPLE = Long.MAX_VALUE;

  private final BrokerContext broker;
  private final BrokerCounters counters;
  private final IntConsumer grantSender;

  /** For all sessions of this broker. An owner gets batches from a broker in each zone. */
  private final long brokerLimitBytes;

  private int windowBytes = Limits.MAX_WINDOW_BYTES;
  private long inFlightBytes;
  private long receivedSequence;
  private Cancellable idleTimer = Cancellable.NONE;

  // The sampled batch.
  private long sampleSequence = NO_SAMPLE;
  private long sampleSendNanos;
  private long sampleInFlightBytes;

  SessionWindow(BrokerContext broker, IntConsumer grantSender) {
    this.broker = broker;
    this.counters = broker.counters();
    this.grantSender = grantSender;
    this.brokerLimitBytes = broker.tuning().uncommittedBytes() / Segment.MAX_ENSEMBLE_SIZE;
  }

  /**
   * Charges the current batch, which is not acknowledged yet.
   *
   * @throws MalformedDataException if the client ignores its window while the broker is at its limit
   */
  void handleBatch(BatchReader batch, long sendNanos) {
    if (batch.getBaseSequence() <= receivedSequence) {
      return;
    }
    receivedSequence = batch.getLastSequence();
    addInFlightBytes(batch.getLength());
    if (sampleSequence == NO_SAMPLE || sendNanos == sampleSendNanos) {
      sampleSequence = receivedSequence;
      sampleSendNanos = sendNanos;
      sampleInFlightBytes = inFlightBytes;
    }
    if (isBrokerAtLimit()) {
      if (inFlightBytes > MAX_IN_FLIGHT_BYTES) {
        throw new MalformedDataException(
            "producerEpoch=%d has %d unacknowledged bytes, but windowBytes=%d"
                .formatted(batch.getProducerEpoch(), inFlightBytes, windowBytes));
      }
      grantWindow(WindowPolicy.MIN_WINDOW_BYTES);
    }
  }

  /** Returns the credit of the current batch, which another session may have carried. */
  void handleAck(BatchReader batch, long nowNanos) {
    long sequence = batch.getLastSequence();
    sampleInFlightBytes = Math.max(sampleInFlightBytes, inFlightBytes);
    addInFlightBytes(-(sequence >= receivedSequence ? inFlightBytes : Math.min(inFlightBytes, batch.getLength())));
    if (sequence >= sampleSequence) {
      sampleSequence = NO_SAMPLE;
      long latencyNanos = nowNanos - sampleSendNanos;
      if (!isBrokerAtLimit()) {
        grantWindow(WindowPolicy.computeWindowBytes(windowBytes, sampleInFlightBytes, latencyNanos, broker.targets().getSyncLatencyNanos()));
      }
    }
  }

  /** Returns to the state of a new session, as the client does at each {@code ProducerReady}. */
  void reset() {
    addInFlightBytes(-inFlightBytes);
    windowBytes = Limits.MAX_WINDOW_BYTES;
    receivedSequence = 0;
    sampleSequence = NO_SAMPLE;
    idleTimer.cancel();
  }

  private boolean isBrokerAtLimit() {
    return counters.getUnacknowledgedBytes() > brokerLimitBytes;
  }

  private void addInFlightBytes(long byteCount) {
    inFlightBytes += byteCount;
    counters.addUnacknowledgedBytes(byteCount);
  }

  private void grantWindow(int newWindowBytes) {
    if (newWindowBytes != windowBytes) {
      if (newWindowBytes < windowBytes) {
        counters.recordThrottle();
      }
      windowBytes = newWindowBytes;
      grantSender.accept(windowBytes);
    }
    if (windowBytes < Limits.MAX_WINDOW_BYTES) {
      idleTimer.cancel();
      idleTimer = broker.eventLoop().schedule(IDLE_NANOS,
          () -> grantWindow(inFlightBytes == 0 ? Limits.MAX_WINDOW_BYTES : windowBytes));
    }
  }
}
