package io.orderbus.examples.benchmark;

import io.orderbus.client.AppendListener;
import io.orderbus.client.AppendStatus;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.Producer;
import io.orderbus.client.RejectReason;
import io.orderbus.client.SnapshotStore;
import io.orderbus.client.WriteId;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * Times the store and the load of a snapshot, and the acknowledgements of an open-loop producer
 * that shares their client and broker. Arguments: BOOTSTRAP SNAPSHOT_MIB RECORDS_PER_SECOND.
 */
public final class TransferBenchmark implements AppendListener {
  private interface Phase {
    void run() throws Exception;
  }

  private static final String STREAM = "transfer";
  private static final int RECORD_BYTES = 200;
  private static final int BLOCK_BYTES = 1 << 16;

  private final Recorder latencies = new Recorder(3);
  private final AtomicLong failedWriteCount = new AtomicLong();

  private TransferBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    try (OrderbusClient client =
        OrderbusClient.builder().bootstrap(arguments[0]).warmUp(true).build()) {
      new TransferBenchmark()
          .measureTransfers(
              client, Long.parseLong(arguments[1]) << 20, Long.parseLong(arguments[2]));
    }
  }

  @Override
  public void handleCommitted(long scheduledNanos, long offset) {
    latencies.recordValue(System.nanoTime() - scheduledNanos);
  }

  @Override
  public void handleRejected(long scheduledNanos, RejectReason reason) {
    failedWriteCount.incrementAndGet();
  }

  @Override
  public void handleUnknown(long scheduledNanos, WriteId writeId) {
    failedWriteCount.incrementAndGet();
  }

  private void measureTransfers(OrderbusClient client, long sizeBytes, long recordsPerSecond)
      throws Exception {
    client.getAdmin().createStream(STREAM);
    Producer producer = client.openProducer(STREAM, "matcher", this);
    SnapshotStore snapshots = client.getSnapshotStore();
    long seed = System.nanoTime();
    Thread load =
        Thread.ofPlatform().daemon().start(() -> appendRecords(producer, recordsPerSecond));
    Thread.sleep(Duration.ofSeconds(10));
    measurePhase("no transfer", () -> Thread.sleep(Duration.ofSeconds(10)));
    measurePhase(
        "library store",
        () ->
            snapshots.storeSnapshot(producer, 0, output -> writeContent(seed, sizeBytes, output)));
    measurePhase(
        "library load",
        () ->
            verifyContent(
                seed, sizeBytes, snapshots.openSnapshot(STREAM, "matcher").orElseThrow()));
    load.interrupt();
    load.join();
  }

  private void measurePhase(String name, Phase phase) throws Exception {
    latencies.reset();
    failedWriteCount.set(0);
    long startNanos = System.nanoTime();
    phase.run();
    Histogram histogram = latencies.getIntervalHistogram();
    System.out.printf(
        "%s: %.1f s; ack ms: p50=%.2f, p99=%.2f, p99.99=%.2f; failed_writes=%d%n",
        name,
        (System.nanoTime() - startNanos) / 1e9,
        histogram.getValueAtPercentile(50) / 1e6,
        histogram.getValueAtPercentile(99) / 1e6,
        histogram.getValueAtPercentile(99.99) / 1e6,
        failedWriteCount.get());
  }

  private void appendRecords(Producer producer, long recordsPerSecond) {
    ByteBuffer payload = ByteBuffer.allocate(RECORD_BYTES);
    long scheduledNanos = System.nanoTime();
    while (!Thread.interrupted()) {
      LockSupport.parkNanos(scheduledNanos - System.nanoTime());
      if (producer.tryAppendRecord(payload, scheduledNanos) != AppendStatus.ACCEPTED) {
        failedWriteCount.incrementAndGet();
      }
      scheduledNanos += TimeUnit.SECONDS.toNanos(1) / recordsPerSecond;
    }
  }

  private static void writeContent(long seed, long sizeBytes, OutputStream output)
      throws IOException {
    var random = new SplittableRandom(seed);
    byte[] block = new byte[BLOCK_BYTES];
    for (long position = 0; position < sizeBytes; position += BLOCK_BYTES) {
      random.nextBytes(block);
      output.write(block);
    }
  }

  private static void verifyContent(long seed, long sizeBytes, InputStream input)
      throws IOException {
    var random = new SplittableRandom(seed);
    byte[] expected = new byte[BLOCK_BYTES];
    byte[] actual = new byte[BLOCK_BYTES];
    try (input) {
      for (long position = 0; position < sizeBytes; position += BLOCK_BYTES) {
        random.nextBytes(expected);
        if (input.readNBytes(actual, 0, BLOCK_BYTES) != BLOCK_BYTES
            || !Arrays.equals(actual, expected)) {
          throw new AssertionError("wrong content at position=" + position);
        }
      }
    }
  }
}
