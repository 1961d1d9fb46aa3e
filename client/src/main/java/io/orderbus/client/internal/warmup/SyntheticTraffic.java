package io.orderbus.client.internal.warmup;

import io.orderbus.client.AppendListener;
import io.orderbus.client.AppendStatus;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.Producer;
import io.orderbus.client.RecordBatch;
import io.orderbus.client.RecordHandler;
import io.orderbus.client.RejectReason;
import io.orderbus.client.StreamReader;
import io.orderbus.client.WriteId;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Appends and reads on the calling thread, with a producer and a reader for each client and stream.
 * The compiler omits branches and receiver types that it has not seen, so the traffic varies in
 * everything that a peak does: skew, sizes, bursts, kinds of write, and readers that fall behind.
 */
public final class SyntheticTraffic {
  private static final int MAX_RECORD_BYTES = 64 << 10;
  private static final int MAX_SMALL_RECORD_BYTES = 256;

  /** A method is compiled, and its branches are profiled, after 200 calls. */
  private static final int PROFILED_STEP_COUNT = 300;

  /** A method is optimized after 5,000 calls. */
  private static final int OPTIMIZED_STEP_COUNT = 5000;

  /** A slow machine gets fewer writes, and no backlog. */
  private static final int MAX_PENDING_WRITE_COUNT = 500;

  private static final int BURST_INTERVAL_STEPS = 700;
  private static final int BURST_RECORD_COUNT = 1500;
  private static final int LARGE_RECORD_INTERVAL = 64;

  /** These exceed a send queue and a reader's credit. */
  private static final int BURSTS_PER_BACKLOG = 5;

  /** The first reader stops polling for this many steps, and then polls for as many. */
  private static final int READER_PAUSE_STEPS = 1000;

  private final long stepNanos;
  private final CompletableFuture<?> failure;
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Producer> producers = new ArrayList<>();
  private final List<StreamReader> readers = new ArrayList<>();
  private final RecordBatch batch = new RecordBatch();
  private final AtomicLong answeredWriteCount = new AtomicLong();
  private final List<ByteBuffer> payloads =
      List.of(ByteBuffer.allocate(MAX_RECORD_BYTES), ByteBuffer.allocateDirect(MAX_RECORD_BYTES));

  // A call site that has seen three classes is compiled for any, such as the application's.
  private final List<AppendListener> listeners =
      List.of(new CountingListener(), new CountingListener() {}, new CountingListener() {});
  private final List<RecordHandler> handlers =
      List.of(
          (offset, timestampMicros, payload) -> {},
          (offset, timestampMicros, payload) -> {},
          (offset, timestampMicros, payload) -> {});

  private long stepCount;
  private long acceptedWriteCount;
  private long readRecordCount;

  /** Creates traffic without sessions. Each method throws once {@code failure} has failed. */
  public SyntheticTraffic(Duration stepInterval, CompletableFuture<?> failure) {
    this.stepNanos = stepInterval.toNanos();
    this.failure = failure;
  }

  /** Opens the producers and the readers. The first stream gets the most traffic. */
  public void openSessions(List<OrderbusClient> clients, List<String> streamNames) {
    List<CompletableFuture<Producer>> newProducers = new ArrayList<>();
    List<CompletableFuture<StreamReader>> newReaders = new ArrayList<>();
    for (String streamName : streamNames) {
      for (OrderbusClient client : clients) {
        int index = newProducers.size();
        AppendListener listener = listeners.get(index % listeners.size());
        newProducers.add(client.openProducerAsync(streamName, "producer-" + index, listener));
        newReaders.add(client.openReaderAsync(streamName, 0));
      }
    }
    producers.addAll(newProducers.stream().map(this::awaitResult).toList());
    readers.addAll(newReaders.stream().map(this::awaitResult).toList());
  }

  /** Runs the traffic until {@code condition} holds. */
  private void runUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      failure.getNow(null);
      if (Thread.currentThread().isInterrupted()) {
        throw new IllegalStateException("the thread was interrupted");
      }
      if (!producers.isEmpty()) {
        runStep();
      }
      LockSupport.parkNanos(stepNanos);
    }
  }

  /** Runs the traffic until each of its methods has a profile. */
  public void runUntilProfiled() {
    runUntil(() -> stepCount >= PROFILED_STEP_COUNT);
  }

  public void runUntilCompiled(CompilationMonitor compilation) {
    runUntilProfiled();
    runUntil(() -> compilation.isFinished(stepCount >= OPTIMIZED_STEP_COUNT));
  }

  /** Runs the traffic until {@code result} is complete. */
  public <T> T awaitResult(CompletableFuture<T> result) {
    runUntil(result::isDone);
    return result.join();
  }

  public long getReadRecordCount() {
    return readRecordCount;
  }

  private void runStep() {
    if (acceptedWriteCount - answeredWriteCount.get() < MAX_PENDING_WRITE_COUNT) {
      stepCount++;
      do {
        appendWrites(chooseProducer(), 1 + random.nextInt(4));
      } while (random.nextBoolean());
      if (stepCount % BURST_INTERVAL_STEPS == 0) {
        appendBurst(chooseProducer());
      }
      if (stepCount == PROFILED_STEP_COUNT / 3
          || stepCount % (4 * READER_PAUSE_STEPS) == READER_PAUSE_STEPS) {
        // The second case meets the first reader's pause, and exhausts its credit.
        for (int index = 0; index < BURSTS_PER_BACKLOG; index++) {
          appendBurst(producers.get(0));
        }
      }
    }
    boolean isFirstReaderPaused = stepCount / READER_PAUSE_STEPS % 2 == 1;
    for (int index = isFirstReaderPaused ? 1 : 0; index < readers.size(); index++) {
      RecordHandler handler = handlers.get(index % handlers.size());
      readRecordCount += readers.get(index).pollRecords(handler, 1 << random.nextInt(12));
    }
  }

  private Producer chooseProducer() {
    return producers.get(random.nextInt(1 + random.nextInt(producers.size())));
  }

  private void appendWrites(Producer producer, int writeCount) {
    for (int index = 0; index < writeCount; index++) {
      switch (random.nextInt(8)) {
        case 0 -> countWrite(producer.tryAppendBatch(fillBatch(), stepCount));
        case 1 -> countWrite(producer.tryAppendRecord(stepCount, getSmallPayload(), stepCount));
        case 2 -> {
          acceptedWriteCount++;
          producer
              .appendRecordAsync(getSmallPayload())
              .whenComplete((result, error) -> answeredWriteCount.incrementAndGet());
        }
        default -> countWrite(producer.tryAppendRecord(getSmallPayload(), stepCount));
      }
    }
  }

  /** Appends about 1 MB, which exceeds a send window, an entry and a socket's buffer. */
  private void appendBurst(Producer producer) {
    for (int index = 0; index < BURST_RECORD_COUNT; index++) {
      ByteBuffer payload =
          index % LARGE_RECORD_INTERVAL == 0 ? getPayload(MAX_RECORD_BYTES) : getSmallPayload();
      countWrite(producer.tryAppendRecord(payload, stepCount));
    }
  }

  private RecordBatch fillBatch() {
    batch.clear();
    for (int remainingCount = 1 + random.nextInt(8); remainingCount > 0; remainingCount--) {
      batch.addRecord(getSmallPayload());
    }
    return random.nextBoolean() ? batch.setCursor(stepCount) : batch;
  }

  private ByteBuffer getSmallPayload() {
    return getPayload(MAX_SMALL_RECORD_BYTES);
  }

  private ByteBuffer getPayload(int maxBytes) {
    return payloads.get(random.nextInt(payloads.size())).limit(1 + random.nextInt(maxBytes));
  }

  private void countWrite(AppendStatus status) {
    if (status == AppendStatus.ACCEPTED) {
      acceptedWriteCount++;
    }
  }

  private class CountingListener implements AppendListener {
    @Override
    public void handleCommitted(long correlationId, long offset) {
      answeredWriteCount.incrementAndGet();
    }

    @Override
    public void handleRejected(long correlationId, RejectReason reason) {
      answeredWriteCount.incrementAndGet();
    }

    @Override
    public void handleUnknown(long correlationId, WriteId writeId) {
      failure.completeExceptionally(new IllegalStateException("a write timed out: " + writeId));
    }
  }
}
