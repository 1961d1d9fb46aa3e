package io.orderbus.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.node.disk.Disk;
import io.orderbus.node.disk.DiskFile;
import io.orderbus.node.disk.SimulatedDisk;
import io.orderbus.protocol.message.Command.ProbeTarget;
import io.orderbus.protocol.message.Result.SegmentStatus;
import io.orderbus.protocol.metadata.Segment;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random stores, reads, trims and faults, checked against what the target has promised. {@code
 * -Dseeds=N} runs more seeds.
 */
class CrashPropertyTest {
  private static final int STREAM_COUNT = 3;
  private static final int RUN_COUNT = 6;

  /** A segment, and the highest index that the target has acknowledged or reported for it. */
  private static final class SegmentModel {
    final TestSegment segment;
    long sentIndex;
    long promisedIndex = -1;

    SegmentModel(TestSegment segment) {
      this.segment = segment;
      this.sentIndex = segment.firstIndex() - 1;
    }
  }

  private static final class StreamModel {
    final List<SegmentModel> chain = new ArrayList<>();
    long offloadedIndex;
    int epoch;
  }

  private final List<StreamModel> streams = new ArrayList<>();
  private SplittableRandom random;
  private TargetFixture target;
  private boolean corrupted;
  private long checkedEntryCount;

  static LongStream getSeeds() {
    return LongStream.range(0, Long.getLong("seeds", 60));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void keepsPromisedEntriesOrReportsDamage(long seed) throws IOException {
    random = new SplittableRandom(seed);
    target = new TargetFixture(seed, seed % 4 == 0 ? 1 << 20 : StorageConfig.NO_SPILL_LIMIT);
    Stream.generate(StreamModel::new).limit(STREAM_COUNT).forEach(streams::add);
    target.start();
    for (int run = 0; run < RUN_COUNT; run++) {
      target.setControllerSilent(random.nextInt(4) == 0);
      runWorkload();
      if (seed % 3 == 0 && random.nextInt(3) == 0) {
        corruptRandomFile();
      }
      restartAndCheck();
      if (random.nextBoolean()) {
        restartAndCheck();
      }
    }
    checkWritesResume();
  }

  /** Whatever happened, a target whose segments are all obsolete must become writable. */
  private void checkWritesResume() {
    target.setControllerSilent(false);
    for (int streamId = 0; streamId < STREAM_COUNT; streamId++) {
      StreamModel stream = streams.get(streamId);
      openSegment(streamId);
      stream.chain.subList(0, stream.chain.size() - 1).clear();
      publishStream(stream);
    }
    target.runForMillis(1000);
    assertThat(target.hasSpace()).isTrue();
    for (StreamModel stream : streams) {
      TestSegment segment = stream.chain.getLast().segment;
      long lastIndex = segment.firstIndex() + 9;
      target.storeEntries(segment, segment.firstIndex(), lastIndex);
      assertThat(target.findMissingIndexes(segment, segment.firstIndex(), lastIndex)).isEmpty();
    }
    assertThat(checkedEntryCount).isPositive();
  }

  private void runWorkload() {
    IntStream.range(0, STREAM_COUNT).forEach(this::openSegment);
    int trimPercent = new int[] {0, 2, 15}[random.nextInt(3)];
    for (int step = random.nextInt(1, 300); step > 0; step--) {
      int streamId = random.nextInt(STREAM_COUNT);
      StreamModel stream = streams.get(streamId);
      SegmentModel open = stream.chain.getLast();
      int entryCount = random.nextInt(12);
      target.sendEntries(open.segment, open.sentIndex + 1, open.sentIndex + entryCount);
      open.sentIndex += entryCount;
      target.runFor(Duration.ofNanos(random.nextLong(1_000_000)));
      if (random.nextInt(100) < trimPercent) {
        trimStream(stream);
      }
      switch (random.nextInt(200)) {
        case 0, 1, 2 -> openSegment(streamId);
        case 3 -> failSyncs();
        case 4, 5, 6, 7 -> checkSegment(stream, open);
        default -> {}
      }
    }
  }

  private void openSegment(int streamId) {
    StreamModel stream = streams.get(streamId);
    long firstIndex = stream.chain.isEmpty() ? 0 : getPromisedIndex(stream) + random.nextInt(2);
    long segmentId = Segment.createId(++stream.epoch, 1);
    int maxBodyBytes = 1 << random.nextInt(4, 13);
    stream.chain.add(
        new SegmentModel(new TestSegment(streamId, segmentId, firstIndex, maxBodyBytes)));
    publishStream(stream);
  }

  private long getPromisedIndex(StreamModel stream) {
    TestSegment open = stream.chain.getLast().segment;
    return Math.max(open.firstIndex(), target.getSyncedIndex(open));
  }

  private void trimStream(StreamModel stream) {
    stream.offloadedIndex = random.nextLong(stream.offloadedIndex, getPromisedIndex(stream) + 1);
    while (stream.chain.size() > 1
        && stream.chain.get(1).segment.firstIndex() <= stream.offloadedIndex) {
      stream.chain.removeFirst();
    }
    publishStream(stream);
  }

  private void publishStream(StreamModel stream) {
    target.publishStream(
        stream.epoch,
        stream.offloadedIndex,
        stream.chain.stream().map(model -> model.segment).toArray(TestSegment[]::new));
  }

  private void failSyncs() {
    target.disk.setSyncFailing(true);
    target.runFor(Duration.ofNanos(random.nextLong(2_000_000)));
    target.disk.setSyncFailing(false);
    target.runForMillis(random.nextInt(2) * 600L);
    IntStream.range(0, STREAM_COUNT).forEach(this::openSegment);
  }

  /** First waits for a write after the last entries, without which damage to them looks torn. */
  private void corruptRandomFile() throws IOException {
    target.runForMillis(1200);
    target.call(new ProbeTarget());
    List<Path> files = target.disk.listFiles();
    Path path = files.get(random.nextInt(files.size()));
    switch (random.nextInt(5)) {
      case 0 -> {
        target.disk.delete(path);
        acceptLossOfDataFile(path);
      }
      case 1 -> {
        try (DiskFile file = target.disk.open(path, Disk.Mode.READ_WRITE)) {
          file.truncate(random.nextLong(file.getSize() + 1));
        }
        acceptLossOfDataFile(path);
      }
      default -> target.disk.flipRandomBit(path);
    }
    corrupted = true;
  }

  /** The loss of any other file must need no operator. */
  private void acceptLossOfDataFile(Path path) throws IOException {
    if (path.getFileName().toString().matches("(wal|spill)-.*")) {
      target.acceptMissingFiles();
    }
  }

  private void restartAndCheck() {
    target.stop(random.nextBoolean());
    if (random.nextInt(3) == 0) {
      target.disk.scheduleCrash(random.nextInt(30));
      try {
        target.start();
      } catch (SimulatedDisk.CrashError | AssertionError e) {
        if (!(e instanceof SimulatedDisk.CrashError
            || e.getCause() instanceof SimulatedDisk.CrashError)) {
          throw e;
        }
      }
      target.disk.scheduleCrash(Integer.MAX_VALUE);
      target.stop(random.nextBoolean());
    }
    target.start();
    for (StreamModel stream : streams) {
      stream.chain.forEach(model -> checkSegment(stream, model));
    }
  }

  private void checkSegment(StreamModel stream, SegmentModel model) {
    TestSegment segment = model.segment;
    SegmentStatus status = target.getStatus(segment);
    assertThat(status.lastIndex()).as("%s", segment).isLessThanOrEqualTo(model.sentIndex);
    model.promisedIndex =
        Math.max(model.promisedIndex, Math.max(status.lastIndex(), target.getSyncedIndex(segment)));
    long firstIndex = Math.max(segment.firstIndex(), stream.offloadedIndex);
    List<Long> missingIndexes = target.findMissingIndexes(segment, firstIndex, model.promisedIndex);

    boolean intact = target.getStatus(segment).intact();
    assertThat(intact || corrupted).as("%s is intact", segment).isTrue();
    if (intact && firstIndex <= model.promisedIndex) {
      checkedEntryCount += model.promisedIndex - firstIndex + 1;
      assertThat(missingIndexes).as("%s", segment).isEmpty();
      assertThat(status.lastIndex()).as("%s", segment).isEqualTo(model.promisedIndex);
    }
  }
}
