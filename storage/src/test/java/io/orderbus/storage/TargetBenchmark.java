package io.orderbus.storage;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.Command.ProbeTarget;
import io.orderbus.protocol.message.Command.ReadEntries;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.ReadPriority;
import io.orderbus.protocol.message.Result.EntriesRead;
import io.orderbus.protocol.message.TargetMessage.StoreEntry;
import io.orderbus.protocol.message.TargetMessage.Synced;
import io.orderbus.protocol.message.TargetMessage.SyncedList;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/**
 * Measures the time from a {@link StoreEntry}'s scheduled send to its {@link Synced}, open loop,
 * over loopback and on real files. Then it restarts the target, and reads and checks everything
 * that is not trimmed.
 *
 * <p>Arguments: {@code DIRECTORY ENTRIES_PER_SECOND ENTRY_BYTES SECONDS WAL_MIB trim|spill}.
 */
public final class TargetBenchmark {
  private static final int STREAM_COUNT = 24;
  private static final long WARMUP_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long TRIM_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long SEGMENT_ID = Segment.createId(1, 1);

  private final double intervalNanos;
  private final ByteBuf body;
  private final long[] syncedCounts = new long[STREAM_COUNT];
  private final Histogram latencies = new Histogram(3);
  private long startNanos;
  private long sentCount;
  private long trimIndex;
  private long rejectionCount;
  private long metadataVersion;

  private TargetBenchmark(long entriesPerSecond, int entryBytes) {
    intervalNanos = 1e9 / entriesPerSecond;
    byte[] bytes = new byte[entryBytes - Entry.HEADER_BYTES];
    new SplittableRandom(1).nextBytes(bytes);
    body = Unpooled.directBuffer().writeBytes(bytes);
  }

  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    long walBytes = Long.parseLong(arguments[4]) << 20;
    var benchmark =
        new TargetBenchmark(Long.parseLong(arguments[1]), Integer.parseInt(arguments[2]));
    try (LocalTarget target = benchmark.startTarget(directory, walBytes)) {
      benchmark.sendEntries(
          target, Duration.ofSeconds(Long.parseLong(arguments[3])), arguments[5].equals("trim"));
    }
    try (LocalTarget target = benchmark.startTarget(directory, walBytes)) {
      benchmark.readEntries(target);
    }
  }

  private LocalTarget startTarget(Path directory, long walBytes) throws IOException {
    long beginNanos = System.nanoTime();
    LocalTarget target = new LocalTarget(directory, walBytes, this::handleNotice);
    target.call(new ProbeTarget());
    System.out.printf("start to first probe: %d ms%n", getElapsedMillis(beginNanos));
    return target;
  }

  private void sendEntries(LocalTarget target, Duration duration, boolean trim) {
    startNanos = System.nanoTime();
    long nextTrimNanos = TRIM_INTERVAL_NANOS;
    long nextTrimIndex = 0;
    long dueCount = 0;
    for (long elapsedNanos = 0;
        elapsedNanos < WARMUP_NANOS + duration.toNanos();
        elapsedNanos = System.nanoTime() - startNanos) {
      long count = (long) (elapsedNanos / intervalNanos) + 1;
      if (count > dueCount) {
        dueCount = count;
        target.getBrokerLoop().execute(() -> sendDueEntries(target, count));
      }
      if (trim && elapsedNanos > nextTrimNanos) {
        nextTrimNanos += TRIM_INTERVAL_NANOS;
        publishTrimIndex(target, nextTrimIndex);
        nextTrimIndex = count / STREAM_COUNT;
      }
      LockSupport.parkNanos(10_000);
    }
    target.call(new ProbeTarget());
    System.out.printf(
        "latency in microseconds: p50=%d p99=%d p99.99=%d max=%d; unsynced=%d, rejections=%d%n",
        latencies.getValueAtPercentile(50),
        latencies.getValueAtPercentile(99),
        latencies.getValueAtPercentile(99.99),
        latencies.getMaxValue(),
        sentCount - Arrays.stream(syncedCounts).sum(),
        rejectionCount);
  }

  private void sendDueEntries(LocalTarget target, long dueCount) {
    for (; sentCount < dueCount && target.getLink().isWritable(); sentCount++) {
      int streamId = (int) (sentCount % STREAM_COUNT);
      Entry entry = createEntry(sentCount / STREAM_COUNT);
      target
          .getLink()
          .send(new StoreEntry(streamId, SEGMENT_ID, target.getBootId(), 0, 0, 0, true, entry));
      entry.bytes().release();
    }
  }

  private Entry createEntry(long index) {
    return Entry.create(ByteBufAllocator.DEFAULT, EntryType.DATA, index, index, 1, 0, body);
  }

  private void handleNotice(Message notice) {
    if (notice instanceof SyncedList notices) {
      notices.forEachNotice(
          (streamId, segmentId, index) -> handleNotice(new Synced(streamId, segmentId, index)));
      return;
    }
    if (!(notice instanceof Synced(int streamId, long _, long syncedIndex))) {
      rejectionCount++;
      return;
    }
    long elapsedNanos = System.nanoTime() - startNanos;
    for (; syncedCounts[streamId] <= syncedIndex; syncedCounts[streamId]++) {
      long dueNanos = (long) ((syncedCounts[streamId] * STREAM_COUNT + streamId) * intervalNanos);
      if (dueNanos >= WARMUP_NANOS) {
        latencies.recordValue((elapsedNanos - dueNanos) / 1000);
      }
    }
  }

  private void publishTrimIndex(LocalTarget target, long index) {
    trimIndex = index;
    long version = ++metadataVersion;
    List<StreamMetadata> streams =
        IntStream.range(0, STREAM_COUNT)
            .mapToObj(
                id -> new StreamMetadata(id, "s" + id, 1, "", 1, List.of(), index, 0, version))
            .toList();
    target.publishMetadata(new MetadataUpdate(0, version, List.of(), streams));
  }

  private void readEntries(LocalTarget target) {
    long beginNanos = System.nanoTime();
    long byteCount =
        IntStream.range(0, STREAM_COUNT).parallel().mapToLong(id -> readStream(target, id)).sum();
    System.out.printf("read %d MB in %d ms%n", byteCount / 1_000_000, getElapsedMillis(beginNanos));
  }

  /** Reads like a takeover, and returns the byte count. */
  private long readStream(LocalTarget target, int streamId) {
    long lastIndex = syncedCounts[streamId] - 1;
    long byteCount = 0;
    for (long index = trimIndex; index <= lastIndex; ) {
      var position = LogPosition.atIndex(index);
      var request =
          new ReadEntries(streamId, SEGMENT_ID, position, lastIndex, 1 << 20, ReadPriority.URGENT);
      ByteBuf entries = ((EntriesRead) target.call(request)).entries();
      byteCount += entries.readableBytes();
      for (; entries.isReadable(); index++) {
        if (Entry.read(entries).verify().getIndex() != index) {
          throw new AssertionError("wrong entry: streamId=%d, index=%d".formatted(streamId, index));
        }
      }
    }
    return byteCount;
  }

  private static long getElapsedMillis(long beginNanos) {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - beginNanos);
  }
}
