package io.orderbus.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.orderbus.protocol.metadata.Segment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Streams fall idle one after another beside a hot one, so each WAL file gets a last checkpoint.
 */
class IdleCheckpointTest {
  /** They fill about one WAL file. */
  private static final int HOT_ENTRIES_PER_STEP = 70;

  private final TargetFixture target = TargetFixture.createStarted();
  private final TestSegment hot = TestSegment.create(1, 1, 0);
  private final List<TestSegment> idleSegments = new ArrayList<>();
  private long hotIndex = -1;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsSpaceAndCheckpointsOnFullFileSystem(boolean stopsManifest) {
    target.runForMillis(1500);
    target.disk.setCapacityBytes(target.disk.getUsedBytes());

    addIdleStreams(60);
    if (stopsManifest) {
      // The manifest then lists both the old and the new file of a checkpoint.
      target.disk.setHungThreads("manifest"::equals);
      addIdleStreams(3);
    }
    assertThat(target.hasSpace()).isTrue();
    idleSegments.forEach(segment -> target.sendEntries(segment, 2, 2));
    target.waitUntil(() -> target.getSyncedIndex(idleSegments.getLast()) == 2);
    target.stop(true);
    target.disk.setHungThreads(_ -> false);
    target.start();

    for (TestSegment segment : idleSegments) {
      assertThat(target.getStatus(segment).intact()).isTrue();
      assertThat(target.findMissingIndexes(segment, 1, 2)).isEmpty();
    }
  }

  @Test
  void restartsWithOldCheckpointInWalAndRewrittenOneInSpill() {
    TestSegment rewritten = new TestSegment(2, Segment.createId(1, 1), 0, 40);
    TestSegment resumed = new TestSegment(3, Segment.createId(1, 1), 0, 40);
    for (TestSegment segment : List.of(rewritten, resumed)) {
      target.storeEntries(segment, 0, 1);
      target.publishStream(1, 1, segment);
    }
    Path source = findFilesWithEntry(rewritten, 1).getFirst();
    // One stream resumes during the rewrite, so its checkpoint keeps the source file in use.
    target.disk.setHungThreads("checkpoint-rewriter"::equals);
    for (int count = 0; count < 20; count++) {
      storeHotEntries();
      target.publishStream(1, hotIndex, hot);
      target.waitForMetadata();
    }
    target.storeEntries(resumed, 2, 2);
    target.disk.setHungThreads(_ -> false);
    target.runForMillis(100);
    assertThat(findFilesWithEntry(rewritten, 1)).hasSize(2);
    target.storeEntries(rewritten, 2, 3);

    // Spill skips the unreadable source file.
    target.disk.setFailedReads((path, _) -> path.equals(source));
    while (target.listFiles("spill-").stream().noneMatch(file -> hasEntry(file, rewritten, 1))) {
      storeHotEntries();
      target.runForMillis(300);
    }
    target.runForMillis(300);
    target.stop(true);
    target.disk.setFailedReads((_, _) -> false);
    assertThat(findFilesWithEntry(rewritten, 1))
        .contains(source)
        .containsAnyElementsOf(target.listFiles("spill-"));
    target.start();

    assertThat(target.findMissingIndexes(rewritten, 1, 3)).isEmpty();
    assertThat(target.findMissingIndexes(resumed, 1, 2)).isEmpty();
  }

  @Test
  void reusesOldestWalFileFirst() {
    addIdleStreams(30);

    // Of the 16 files, 6 are spares.
    assertThat(target.findMissingIndexes(hot, hotIndex - 5 * HOT_ENTRIES_PER_STEP, hotIndex))
        .isEmpty();
  }

  private void addIdleStreams(int streamCount) {
    for (int count = 0; count < streamCount; count++) {
      TestSegment idle = new TestSegment(2 + idleSegments.size(), Segment.createId(1, 1), 0, 40);
      idleSegments.add(idle);
      target.storeEntries(idle, 0, 1);
      target.publishStream(1, 1, idle);
      storeHotEntries();
      target.publishStream(1, hotIndex, hot);
      target.waitForMetadata();
    }
  }

  private void storeHotEntries() {
    target.storeEntries(hot, hotIndex + 1, hotIndex + HOT_ENTRIES_PER_STEP);
    hotIndex += HOT_ENTRIES_PER_STEP;
  }

  private List<Path> findFilesWithEntry(TestSegment segment, long index) {
    return target.disk.listFiles().stream().filter(file -> hasEntry(file, segment, index)).toList();
  }

  private boolean hasEntry(Path file, TestSegment segment, long index) {
    try {
      ByteBuf contents = Unpooled.wrappedBuffer(target.disk.readFile(file));
      return ByteBufUtil.indexOf(segment.createEntry(index).bytes(), contents) >= 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
