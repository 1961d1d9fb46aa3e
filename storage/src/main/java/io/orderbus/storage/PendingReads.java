package io.orderbus.storage;

import io.orderbus.protocol.message.Command.ReadEntries;
import io.orderbus.protocol.message.Message.Response;
import io.orderbus.protocol.message.ReadPriority;
import io.orderbus.protocol.message.Result;
import io.orderbus.transport.Connection;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The reads that wait for a thread. The priorities share the threads by weight, whatever the number
 * of their reads, and the reads of one priority start in order of arrival.
 */
final class PendingReads {
  record Read(Connection connection, long requestId, ReadEntries request, long arrivalNanos) {
    void respond(Result result) {
      connection.send(new Response(requestId, result));
    }
  }

  static final int MAX_READS_PER_PRIORITY = 4096;

  private static final class WeightedQueue {
    final Queue<Read> reads = new ArrayDeque<>();

    /** The sum of the costs of the reads that have started. The lowest value is served next. */
    long virtualTime;
  }

  private final Map<ReadPriority, WeightedQueue> queues = new EnumMap<>(ReadPriority.class);
  private long virtualTime;

  /** Returns false if the read's priority has too many. */
  boolean tryAdd(Read read) {
    Queue<Read> reads = getQueue(read).reads;
    return reads.size() < MAX_READS_PER_PRIORITY && reads.add(read);
  }

  void removeReads(Connection connection) {
    queues
        .values()
        .forEach(queue -> queue.reads.removeIf(read -> read.connection().equals(connection)));
  }

  /** Removes and returns the next read whose connection can take a response. */
  @Nullable Read pollNext() {
    Read next = null;
    for (WeightedQueue queue : queues.values()) {
      // A priority that was idle has saved up nothing.
      queue.virtualTime = Math.max(queue.virtualTime, virtualTime);
      if (next == null || queue.virtualTime < getQueue(next).virtualTime) {
        next =
            queue.reads.stream()
                .filter(read -> read.connection().isWritable())
                .findFirst()
                .orElse(next);
      }
    }
    if (next != null) {
      getQueue(next).reads.remove(next);
    }
    return next;
  }

  /** Charges {@code read} to its priority. A read that is answered without a thread is free. */
  void recordStart(Read read) {
    WeightedQueue queue = getQueue(read);
    virtualTime = queue.virtualTime;
    // The cost is the inverse of the weight.
    queue.virtualTime +=
        switch (read.request().priority()) {
          case URGENT, SEARCH, OFFLOAD -> 1;
          case CATCH_UP -> 4;
          case REPLAY, REPAIR -> 16;
        };
  }

  private WeightedQueue getQueue(Read read) {
    return queues.computeIfAbsent(read.request().priority(), _ -> new WeightedQueue());
  }
}
