package io.orderbus.archive.stream;

import static io.orderbus.archive.SampleLog.getKey;
import static io.orderbus.archive.SampleLog.getPosition;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.orderbus.archive.InMemoryObjectStore;
import io.orderbus.archive.InMemoryObjectStore.Fault;
import io.orderbus.archive.SampleLog;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.simulated.SimulatedEventLoop;
import io.orderbus.transport.simulated.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** All durations are simulated. A request to the store takes 50 to 200 ms. */
class ArchiveTest {
  private static final int STREAM_ID = 7;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final SampleLog SMALL_LOG = new SampleLog(10);
  private static final SampleLog LARGE_LOG = new SampleLog((64 << 10) - Entry.HEADER_BYTES);

  private final Simulator simulator = new Simulator(1);
  private final EventLoop loop =
      new SimulatedEventLoop(
          simulator,
          failure -> {
            throw new AssertionError(failure);
          });
  private final InMemoryObjectStore store = new InMemoryObjectStore(loop, simulator.getRandom());
  private final Archive archive =
      new Archive(SampleLog.CLUSTER_ID, loop, store.connect(loop), _ -> List.of());
  private final AtomicInteger storedCount = new AtomicInteger();

  @Test
  void findsEveryIndexAndOffsetAmongOverlappingAndRecordlessObjects() {
    int[][] ranges = {{1, 3}, {3, 4}, {4, 5}, {5, 30}, {9, 12}, {11, 13}, {20, 34}, {30, 41}};
    for (int[] range : ranges) {
      uploadEntries(SMALL_LOG.createEntries(STREAM_ID, range[0], range[1]), range[0], range[1]);
    }
    storeObject(SMALL_LOG, STREAM_ID - 1, 1, 50);
    storeObject(SMALL_LOG, STREAM_ID + 1, 1, 50);
    assertThat(simulator.runUntil(() -> storedCount.get() == ranges.length, TIMEOUT)).isTrue();

    for (long index = 1; index < 41; index++) {
      assertThat(readWithEmptyCache(getPosition(index), 1)).containsExactly(index);
      for (long offset = getPosition(index).offset();
          offset < getPosition(index + 1).offset();
          offset++) {
        assertThat(readWithEmptyCache(LogPosition.atOffset(offset), 1)).containsExactly(index);
      }
    }
  }

  @Test
  void returnsTheEntriesThatFitInMaxBytes() {
    storeObject(SMALL_LOG, STREAM_ID, 1, 9);

    assertThat(readWithEmptyCache(getPosition(2), 199)).containsExactly(2L, 3L, 4L);
    assertThat(readWithEmptyCache(getPosition(7), 199)).containsExactly(7L, 8L);
  }

  @Test
  void pagesPastObjectsThatLieInsideTheCoveringOne() {
    storeObject(SMALL_LOG, STREAM_ID, 1, 1000);
    IntStream.range(2, 900).forEach(index -> storeObject(SMALL_LOG, STREAM_ID, index, index + 1));
    store.getObjects().put(getKey(STREAM_ID, 2, 3) + ".backup", new byte[1]);

    assertThat(readWithEmptyCache(getPosition(1), 1)).containsExactly(1L);
  }

  @ParameterizedTest
  @EnumSource(names = {"FAIL", "HANG", "LATE_PUT"})
  void resumesPromptlyAfterAnOutage(Fault fault) {
    storeObject(SMALL_LOG, STREAM_ID, 1, 5);
    store.setFault(fault, 1);
    ByteBuf entries = SMALL_LOG.createEntries(STREAM_ID, 5, 9);
    uploadEntries(entries, 5, 9);
    SequentialReader reader = new SequentialReader(STREAM_ID, 1, 5);
    simulator.runFor(Duration.ofMinutes(5));
    assertThat(storedCount).hasValue(0);

    store.setFault(Fault.NONE, 0);
    simulator.runFor(Duration.ofSeconds(7));
    assertThat(storedCount).hasValue(1);
    assertThat(reader.isDone()).isTrue();
    assertThat(entries.refCnt()).isZero();
  }

  @Test
  void releasesACancelledUploadWithoutACallback() {
    for (Fault fault : List.of(Fault.NONE, Fault.FAIL)) {
      store.setFault(fault, 1);
      for (int delayMillis = 0; delayMillis < (fault == Fault.NONE ? 50 : 900); delayMillis += 30) {
        ByteBuf entries = SMALL_LOG.createEntries(STREAM_ID, 1, 5);
        Cancellable upload = uploadEntries(entries, 1, 5);
        simulator.runFor(Duration.ofMillis(delayMillis));
        upload.cancel();
        upload.cancel();
        simulator.runFor(TIMEOUT);
        assertThat(entries.refCnt()).isZero();
      }
    }
    assertThat(storedCount).hasValue(0);
  }

  @Test
  void runsNoCallbackWithinTheReadCallOrAfterCancellation() {
    for (int delayMillis = 0; delayMillis < 500; delayMillis += 10) {
      int streamId = delayMillis + 1;
      storeObject(SMALL_LOG, streamId, 1, 5);
      AtomicInteger callbackCount = new AtomicInteger();
      Cancellable read =
          archive.read(streamId, getPosition(1), 1, _ -> callbackCount.incrementAndGet());
      SequentialReader otherReader = new SequentialReader(streamId, 1, 5);
      simulator.runFor(Duration.ofMillis(delayMillis));
      read.cancel();
      int expectedCount = callbackCount.get();
      assertThat(simulator.runUntil(otherReader::isDone, TIMEOUT)).isTrue();

      archive.read(streamId, getPosition(1), 1, _ -> callbackCount.incrementAndGet()).cancel();
      simulator.runFor(TIMEOUT);
      assertThat(callbackCount).hasValue(expectedCount);
    }
  }

  @Test
  void waitsAtACorruptOrMissingObjectUntilItIsRestored() {
    storeObject(SMALL_LOG, STREAM_ID, 1, 5);
    storeObject(SMALL_LOG, STREAM_ID, 5, 9)[200] ^= 1;
    storeObject(SMALL_LOG, STREAM_ID, 13, 17);
    SequentialReader reader = new SequentialReader(STREAM_ID, 1, 17);
    simulator.runFor(TIMEOUT);
    assertThat(reader.nextIndex).isEqualTo(5);
    assertThat(store.getGetCount()).isLessThan(100);

    storeObject(SMALL_LOG, STREAM_ID, 5, 9);
    simulator.runFor(TIMEOUT);
    assertThat(reader.nextIndex).isEqualTo(9);

    storeObject(SMALL_LOG, STREAM_ID, 9, 13);
    assertThat(simulator.runUntil(reader::isDone, TIMEOUT)).isTrue();
  }

  @Test
  void readsAnOverlappingObjectInsteadOfACorruptOne() {
    storeObject(SMALL_LOG, STREAM_ID, 1, 5)[200] ^= 1;
    storeObject(SMALL_LOG, STREAM_ID, 1, 9);

    assertThat(readWithEmptyCache(getPosition(2), 1)).containsExactly(2L);
  }

  @Test
  void prefetchesForASequentialReaderAndDownloadsEachObjectOnce() {
    int objectCount = 600;
    storeObjects(STREAM_ID, objectCount, 8);

    SequentialReader reader = new SequentialReader(STREAM_ID, 1, 1 + objectCount * 8);
    assertThat(simulator.runUntil(reader::isDone, Duration.ofMinutes(5))).isTrue();
    assertThat(store.getGetCount()).isEqualTo(objectCount);
    assertThat(store.getListCount()).isEqualTo(2);
    assertThat(store.getMaxDownloadingBytes()).isBetween(32L << 20, Archive.CACHE_BYTES);
  }

  @Test
  void copiesFromDownloadedObjectsAndKeepsPrefetching() {
    int objectCount = 40;
    storeObjects(STREAM_ID, objectCount, 8);
    assertThat(archive.copyCachedEntries(STREAM_ID, getPosition(1), 1)).isNull();
    archive.read(STREAM_ID, getPosition(1), 1, _ -> {});

    for (long index = 1; index <= objectCount * 8L; index++) {
      simulator.runFor(Duration.ofMillis(500));
      ByteBuf entries = archive.copyCachedEntries(STREAM_ID, getPosition(index), 1);
      assertThat(getIndexes(STREAM_ID, entries)).containsExactly(index);
      assertThat(entries.release()).isTrue();
    }
    assertThat(store.getGetCount()).isEqualTo(objectCount);
  }

  @Test
  void prefetchesFullyAfterAnotherReaderHasAbandonedItsPrefetch() {
    storeObjects(1, 50, 64);
    storeObjects(2, 50, 64);
    SequentialReader first = new SequentialReader(1, 1, 1 + 5 * 64);
    assertThat(simulator.runUntil(first::isDone, TIMEOUT)).isTrue();
    simulator.runFor(Duration.ofSeconds(5));
    int initialGetCount = store.getGetCount();

    SequentialReader second = new SequentialReader(2, 1, 1 + 5 * 64);
    assertThat(simulator.runUntil(second::isDone, TIMEOUT)).isTrue();

    assertThat(initialGetCount).isGreaterThan(30);
    assertThat(store.getGetCount() - initialGetCount).isGreaterThan(30);
  }

  @Test
  void prefetchesLittleForASingleRead() {
    storeObjects(STREAM_ID, 50, 1);

    readWithEmptyCache(getPosition(10), 1);
    simulator.runFor(TIMEOUT);
    assertThat(store.getGetCount()).isEqualTo(3);
  }

  @Test
  void servesFiftyColdReadersFairlyInBoundedMemoryDespiteFailures() {
    IntStream.rangeClosed(1, 50).forEach(streamId -> storeObjects(streamId, 3, 64));
    store.setFault(Fault.FAIL, 0.05);
    List<SequentialReader> readers =
        IntStream.rangeClosed(1, 50)
            .mapToObj(streamId -> new SequentialReader(streamId, 1, 1 + 3 * 64))
            .toList();

    simulator.runFor(Duration.ofSeconds(2));
    assertThat(readers).allMatch(reader -> reader.nextIndex > 1);
    assertThat(
            simulator.runUntil(() -> readers.stream().allMatch(SequentialReader::isDone), TIMEOUT))
        .isTrue();
    assertThat(store.getMaxDownloadingBytes()).isLessThanOrEqualTo(Archive.CACHE_BYTES);
    assertThat(store.getGetCount()).isLessThan(200);
  }

  private Cancellable uploadEntries(ByteBuf entries, long startIndex, long endIndex) {
    return archive.upload(
        STREAM_ID,
        getPosition(startIndex),
        getPosition(endIndex),
        entries,
        storedCount::incrementAndGet);
  }

  private byte[] storeObject(SampleLog log, int streamId, long startIndex, long endIndex) {
    byte[] content = log.createObject(streamId, startIndex, endIndex);
    store.getObjects().put(getKey(streamId, startIndex, endIndex).toString(), content);
    return content;
  }

  private void storeObjects(int streamId, int objectCount, long entriesPerObject) {
    for (int i = 0; i < objectCount; i++) {
      storeObject(LARGE_LOG, streamId, 1 + i * entriesPerObject, 1 + (i + 1) * entriesPerObject);
    }
  }

  private List<Long> readWithEmptyCache(LogPosition position, int maxBytes) {
    List<Long> indexes = new ArrayList<>();
    new Archive(SampleLog.CLUSTER_ID, loop, store.connect(loop), _ -> List.of())
        .read(STREAM_ID, position, maxBytes, bytes -> indexes.addAll(getIndexes(STREAM_ID, bytes)));
    assertThat(simulator.runUntil(() -> !indexes.isEmpty(), TIMEOUT)).as("%s", position).isTrue();
    return indexes;
  }

  private static List<Long> getIndexes(int streamId, ByteBuf entries) {
    List<Long> indexes = new ArrayList<>();
    while (entries.isReadable()) {
      Entry entry = Entry.read(entries).verify();
      assertThat(entry.getTimestampMicros()).as("the stream's marker").isEqualTo(streamId);
      indexes.add(entry.getIndex());
    }
    return indexes;
  }

  /** Reads 1 MiB at a time, with 1 ms between reads, and checks the order. */
  private final class SequentialReader {
    private final int streamId;
    private final long endIndex;
    private long nextIndex;

    SequentialReader(int streamId, long startIndex, long endIndex) {
      this.streamId = streamId;
      this.nextIndex = startIndex;
      this.endIndex = endIndex;
      readNext();
    }

    boolean isDone() {
      return nextIndex >= endIndex;
    }

    private void readNext() {
      if (!isDone()) {
        archive.read(streamId, getPosition(nextIndex), 1 << 20, this::handleEntries);
      }
    }

    private void handleEntries(ByteBuf entries) {
      getIndexes(streamId, entries).forEach(index -> assertThat(index).isEqualTo(nextIndex++));
      loop.schedule(Duration.ofMillis(1).toNanos(), this::readNext);
    }
  }
}
