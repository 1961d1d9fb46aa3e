package io.orderbus.kafka.produce;

import io.orderbus.client.OrderbusException;
import io.orderbus.kafka.request.RequestException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The idempotent batches of one connection. Not thread-safe.
 *
 * <p>A client sends a topic's batches in order, and after an error it goes back to its oldest
 * unanswered one. So the order in which they arrive tells whether an earlier batch may still come.
 */
public final class ProduceSession implements AutoCloseable {
  private record RefusedBatch(short producerEpoch, int baseSequence, int recordCount) {
    /** Returns how far {@code batch} starts after this one, modulo 2^31, with a sign. */
    int computeDistance(DecodedBatch batch) {
      return (batch.baseSequence() - baseSequence) << 1 >> 1;
    }
  }

  private static final class TopicState {
    final Appender appender;

    /** The topic's previous batch, if it was refused. */
    @Nullable RefusedBatch refused;

    TopicState(Appender appender) {
      this.appender = appender;
    }
  }

  private final Map<String, TopicState> statesByTopic = new HashMap<>();

  /** Like {@link Appender#appendBatch}. */
  @Nullable CompletableFuture<Long> appendBatch(
      String topic, Appender appender, DecodedBatch batch, Duration timeout) {
    TopicState state = getState(topic, appender);
    RefusedBatch previous =
        state.refused != null && state.refused.producerEpoch == batch.producerEpoch()
            ? state.refused
            : null;
    state.refused =
        new RefusedBatch(
            batch.producerEpoch(), batch.baseSequence(), batch.records().getRecordCount());
    if (previous != null && previous.computeDistance(batch) == previous.recordCount) {
      // In an outage, each batch would otherwise wait for an open of its own.
      throw new RequestException(
          Errors.NOT_ENOUGH_REPLICAS,
          "the batch before sequence %d of %s was refused".formatted(batch.baseSequence(), topic));
    }
    boolean isOldest = previous != null && previous.computeDistance(batch) <= 0;
    try {
      CompletableFuture<Long> offset = appender.appendBatch(batch, this, isOldest, timeout);
      state.refused = null;
      return offset;
    } catch (OrderbusException e) {
      if (e.getCode() == OrderbusException.Code.STREAM_NOT_FOUND) {
        statesByTopic.remove(topic);
        appender.retireIfLastUsedBy(this);
      }
      throw e;
    }
  }

  /** Closes the producers that no other connection has used since, so that their rows are free. */
  @Override
  public void close() {
    statesByTopic.values().forEach(state -> state.appender.retireIfLastUsedBy(this));
    statesByTopic.clear();
  }

  private TopicState getState(String topic, Appender appender) {
    TopicState state = statesByTopic.get(topic);
    if (state == null || !state.appender.equals(appender)) {
      if (state != null) {
        state.appender.retireIfLastUsedBy(this);
      }
      state = new TopicState(appender);
      statesByTopic.put(topic, state);
    }
    return state;
  }
}
