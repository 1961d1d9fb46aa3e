package io.orderbus.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.netty.buffer.ByteBuf;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.Command.FenceSegment;
import io.orderbus.protocol.message.Command.ProbeTarget;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.EntriesRead;
import io.orderbus.protocol.message.Result.SegmentStatus;
import io.orderbus.protocol.message.Result.TargetStatus;
import io.orderbus.protocol.message.TargetMessage.StoreEntry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The target on real files, with direct I/O. */
class LocalDiskTargetTest {
  private static final long WAL_BYTES = 64 << 20;

  @TempDir Path directory;

  @Test
  void spillsAndRecoversEntriesOfEverySize() throws IOException {
    TestSegment small = TestSegment.create(1, 1, 0);
    TestSegment large =
        new TestSegment(2, small.segmentId(), 0, Limits.MAX_ENTRY_BYTES - Entry.HEADER_BYTES);
    TestSegment largest = TestSegment.create(3, 1, 0);
    Entry largestEntry = largest.createEntry(0, new byte[large.maxBodyBytes()]);
    try (LocalTarget target = new LocalTarget(directory, WAL_BYTES, _ -> {})) {
      store(target, largest, List.of(largestEntry));
      for (long index = 0; index < 30; index++) {
        store(target, large, List.of(large.createEntry(index)));
        long firstIndex = index * 100;
        store(
            target,
            small,
            LongStream.range(firstIndex, firstIndex + 100).mapToObj(small::createEntry).toList());
      }
      checkEntries(target, small, 2999);
    }

    try (LocalTarget target = new LocalTarget(directory, WAL_BYTES, _ -> {})) {
      checkEntries(target, small, 2999);
      checkEntries(target, large, 29);
      assertThat(target.call(largest.createRead(LogPosition.atIndex(0), 0, 1)))
          .isEqualTo(new EntriesRead(largestEntry.bytes()));
    }
    assertThat(directory.resolve("spill")).isDirectoryContaining("glob:**/spill-*");
  }

  @Test
  void refusesDirectoryInUse() throws IOException {
    try (LocalTarget first = new LocalTarget(directory, WAL_BYTES, _ -> {})) {
      assertThatThrownBy(() -> new LocalTarget(directory, WAL_BYTES, _ -> {}))
          .isInstanceOf(UncheckedIOException.class)
          .hasMessageContaining("in use by another process");
      assertThat(first.call(new ProbeTarget())).isInstanceOf(TargetStatus.class);
    }
  }

  @Test
  void rejectsSizesBelowMinimum() {
    assertThatThrownBy(
            () -> new StorageConfig(TargetFixture.NODE, directory, 5, directory, 1 << 20))
        .hasMessage("wal_size=5 bytes is below 64MiB");
    assertThatThrownBy(
            () -> new StorageConfig(TargetFixture.NODE, directory, WAL_BYTES, directory, 0))
        .hasMessage("spill_limit=0 bytes is below 1MiB");
  }

  /** Stores like an owner: only while the target has space. */
  private static void store(LocalTarget target, TestSegment segment, List<Entry> entries) {
    await()
        .pollDelay(Duration.ZERO)
        .atMost(Duration.ofSeconds(60))
        .until(() -> ((TargetStatus) target.call(new ProbeTarget())).hasSpace());
    for (Entry entry : entries) {
      StoreEntry message = segment.createMessage(target.getBootId(), entry);
      target.getBrokerLoop().execute(() -> target.getLink().send(message));
    }
    assertThat(getStatus(target, segment).lastIndex()).isEqualTo(entries.getLast().getIndex());
  }

  private static SegmentStatus getStatus(LocalTarget target, TestSegment segment) {
    return (SegmentStatus)
        target.call(new FenceSegment(segment.streamId(), 1, segment.segmentId()));
  }

  private static void checkEntries(LocalTarget target, TestSegment segment, long lastIndex) {
    for (long index = 0; index <= lastIndex; ) {
      Result result =
          target.call(segment.createRead(LogPosition.atIndex(index), lastIndex, 1 << 20));
      for (ByteBuf entries = ((EntriesRead) result).entries(); entries.isReadable(); index++) {
        assertThat(Entry.read(entries)).isEqualTo(segment.createEntry(index));
      }
    }
    assertThat(getStatus(target, segment).intact()).isTrue();
  }
}
