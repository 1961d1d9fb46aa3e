package io.orderbus.broker.log;

import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import io.orderbus.protocol.log.Checkpoint;
import io.orderbus.protocol.log.ProducerState;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Every producer of a stream, as of one entry. */
public final class ProducerTable {
  private final Map<String, Producer> producersByName = new TreeMap<>();
  private final LongObjectMap<Producer> openProducersByEpoch = new LongObjectHashMap<>();

  public ProducerTable(Checkpoint checkpoint) {
    checkpoint.producers().forEach(this::put);
  }

  public @Nullable Producer findByName(String name) {
    return producersByName.get(name);
  }

  /** Returns the producer whose open epoch is {@code producerEpoch}. */
  public @Nullable Producer findOpen(long producerEpoch) {
    return openProducersByEpoch.get(producerEpoch);
  }

  public int getProducerCount() {
    return producersByName.size();
  }

  /** Replaces the row of {@code state}'s producer. */
  public void put(ProducerState state) {
    Producer producer = new Producer(state);
    Producer previous = producersByName.put(state.name(), producer);
    if (previous != null) {
      openProducersByEpoch.remove(previous.getProducerEpoch());
    }
    if (state.open()) {
      openProducersByEpoch.put(producer.getProducerEpoch(), producer);
    }
  }

  public Checkpoint toCheckpoint() {
    return new Checkpoint(producersByName.values().stream().map(Producer::toState).toList());
  }
}
