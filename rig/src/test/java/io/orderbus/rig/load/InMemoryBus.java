package io.orderbus.rig.load;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.orderbus.rig.bus.AnswerListener;
import io.orderbus.rig.bus.BusClient;
import io.orderbus.rig.bus.BusProducer;
import io.orderbus.rig.bus.BusReader;
import io.orderbus.rig.workload.Zone;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** A bus under one lock, which answers on the calling thread. Each zone's behavior can be set. */
final class InMemoryBus {
  /** What happens to the writes from a zone. */
  enum Behavior {
    COMMIT,
    REFUSE,
    /** Orders are transmitted and never answered; every second one commits. */
    DROP_ANSWERS,
    /** A defect: orders are acknowledged and not stored. */
    LOSE_ORDERS
  }

  private final Map<String, List<ByteBuffer>> streams = new HashMap<>();
  private final Map<String, Producer> currentProducers = new HashMap<>();
  private final Map<Long, Long> offsetsByWriteId = new HashMap<>();
  private final Map<Zone, Behavior> behaviors = new EnumMap<>(Zone.class);
  private long lastWriteId;
  private int fencedCount;

  synchronized void setBehavior(Zone zone, Behavior behavior) {
    behaviors.put(zone, behavior);
  }

  /** Returns how many producer instances have been replaced by a later open. */
  synchronized int getFencedCount() {
    return fencedCount;
  }

  BusClient connect(Zone zone) {
    return new Client(zone);
  }

  private List<ByteBuffer> getRecords(String streamName) {
    return streams.computeIfAbsent(streamName, _ -> new ArrayList<>());
  }

  private static ByteBuffer copyPayload(ByteBuffer payload) {
    return ByteBuffer.allocate(payload.remaining()).put(payload.duplicate()).flip();
  }

  private final class Client implements BusClient {
    private final Zone zone;

    Client(Zone zone) {
      this.zone = zone;
    }

    @Override
    public CompletableFuture<BusProducer> openProducer(
        String streamName, String producerName, AnswerListener listener) {
      synchronized (InMemoryBus.this) {
        Producer producer = new Producer(zone, getRecords(streamName), listener);
        Producer previous = currentProducers.put(streamName + "/" + producerName, producer);
        if (previous != null) {
          previous.isFenced = true;
          producer.cursor = previous.cursor;
          fencedCount++;
        }
        return completedFuture(producer);
      }
    }

    @Override
    public CompletableFuture<BusReader> openReader(String streamName, long fromOffset) {
      int[] nextOffset = {Math.toIntExact(fromOffset)};
      return completedFuture(
          (handler, maxRecordCount) -> {
            synchronized (InMemoryBus.this) {
              List<ByteBuffer> records = getRecords(streamName);
              int count = Math.clamp(records.size() - (long) nextOffset[0], 0, maxRecordCount);
              for (int i = 0; i < count; i++, nextOffset[0]++) {
                handler.handleRecord(nextOffset[0], records.get(nextOffset[0]));
              }
              return count;
            }
          });
    }

    @Override
    public CompletableFuture<Long> getEndOffset(String streamName) {
      synchronized (InMemoryBus.this) {
        return completedFuture((long) getRecords(streamName).size());
      }
    }

    @Override
    public CompletableFuture<OptionalLong> queryOutcome(
        String streamName, String producerName, long writeId) {
      synchronized (InMemoryBus.this) {
        Long offset = offsetsByWriteId.get(writeId);
        return completedFuture(offset == null ? OptionalLong.empty() : OptionalLong.of(offset));
      }
    }

    @Override
    public void close() {}
  }

  private final class Producer implements BusProducer {
    private final Zone zone;
    private final List<ByteBuffer> records;
    private final AnswerListener listener;
    private final List<ByteBuffer> batch = new ArrayList<>();
    private long cursor;
    private boolean isHalted;
    private volatile boolean isFenced;

    Producer(Zone zone, List<ByteBuffer> records, AnswerListener listener) {
      this.zone = zone;
      this.records = records;
      this.listener = listener;
    }

    @Override
    public boolean tryAppendRecord(ByteBuffer payload, long correlationId) {
      synchronized (InMemoryBus.this) {
        Behavior behavior = getBehavior();
        if (behavior == Behavior.REFUSE) {
          listener.handleRefused(correlationId);
          return true;
        }
        long offset = records.size();
        listener.handleTransmit(correlationId, ++lastWriteId);
        if (behavior == Behavior.COMMIT
            || (behavior == Behavior.DROP_ANSWERS && correlationId % 2 == 0)) {
          records.add(copyPayload(payload));
          offsetsByWriteId.put(lastWriteId, offset);
        }
        if (behavior != Behavior.DROP_ANSWERS) {
          listener.handleCommitted(correlationId, offset);
        }
        return true;
      }
    }

    @Override
    public void addBatchRecord(ByteBuffer payload) {
      batch.add(copyPayload(payload));
    }

    @Override
    public boolean tryAppendBatch(long newCursor, long correlationId) {
      synchronized (InMemoryBus.this) {
        isHalted |= getBehavior() == Behavior.REFUSE;
        if (isHalted) {
          listener.handleRefused(correlationId);
        } else {
          listener.handleCommitted(correlationId, records.size());
          records.addAll(batch);
          cursor = newCursor;
        }
        batch.clear();
        return true;
      }
    }

    @Override
    public long getInitialCursor() {
      return cursor;
    }

    @Override
    public OptionalLong tryResume() {
      synchronized (InMemoryBus.this) {
        if (!isHalted || getBehavior() == Behavior.REFUSE) {
          return OptionalLong.empty();
        }
        isHalted = false;
        return OptionalLong.of(cursor);
      }
    }

    @Override
    public boolean isFenced() {
      return isFenced;
    }

    @Override
    public void close() {}

    private Behavior getBehavior() {
      return isFenced ? Behavior.REFUSE : behaviors.getOrDefault(zone, Behavior.COMMIT);
    }
  }
}
