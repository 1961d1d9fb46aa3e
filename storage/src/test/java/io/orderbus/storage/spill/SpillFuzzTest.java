package io.orderbus.storage.spill;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.orderbus.node.disk.Disk;
import io.orderbus.node.disk.DiskFile;
import io.orderbus.node.disk.SimulatedDisk;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.storage.TestSegment;
import io.orderbus.storage.file.FileAccess;
import io.orderbus.storage.file.FileWindow;
import io.orderbus.storage.file.Manifest.SpillRecord;
import io.orderbus.storage.index.EntrySource;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/** Replays the seeds and saved findings. With JAZZER_FUZZ=1, one selected test fuzzes instead. */
class SpillFuzzTest {
  private static final Path PATH = Path.of("/spill/spill-1");
  private static final TestSegment SEGMENT = new TestSegment(1, 1, 0, 20_000);
  private static final int ENTRY_COUNT = 12;

  private final SimulatedDisk disk = new SimulatedDisk(1);
  private final FileWindow window = new FileWindow(disk);

  static Stream<byte[]> getSeeds() {
    return Stream.of(new byte[0], new byte[] {0, 0, 0, 50, 1}, new byte[] {1, 0, 0, 20, 1});
  }

  /** Each 5 bytes of {@code patches} change one byte, counted from the file's start or end. */
  @MethodSource("getSeeds")
  @FuzzTest(maxDuration = "60s")
  void neverReturnsWrongEntryOrLosesOneSilently(byte @NotNull [] patches) throws IOException {
    SpillRecord record = writeFile();
    byte[] contents = disk.readFile(PATH);
    for (ByteBuf input = Unpooled.wrappedBuffer(patches); input.readableBytes() >= 5; ) {
      boolean nearFooter = input.readBoolean();
      int position = input.readUnsignedMedium();
      position = nearFooter ? record.footerPosition() + (short) position : position;
      contents[Math.floorMod(position, contents.length)] ^= input.readByte();
    }
    disk.replaceFile(PATH, ByteBuffer.wrap(contents));

    RecordingVisitor visitor = readFile(record);
    visitor.entries.forEach(
        entry -> assertThat(entry).isEqualTo(SEGMENT.createEntry(entry.getIndex())));
    assertThat(visitor.corrupt).isEqualTo(visitor.entries.size() < ENTRY_COUNT);
  }

  /** The footer and the seek index get correct checksums, and arbitrary values. */
  @MethodSource("getSeeds")
  @FuzzTest(maxDuration = "60s")
  void toleratesArbitraryPositions(byte @NotNull [] values) throws IOException {
    SpillRecord written = writeFile();
    ByteBuf input = Unpooled.buffer().writeBytes(values).writeZero(64);
    var point = new SpillFormat.SeekPoint(input.readByte(), input.readLong(), input.readInt());
    ByteBuf index = SpillFormat.SEEK_INDEX.encode(new SpillFormat.SeekIndex(List.of(point)));
    var section =
        new SpillFormat.Section(
            new SpillFormat.SegmentSummary(1, 1, 1, 0, 0),
            input.readLong(),
            input.readLong(),
            input.readLong(),
            input.readInt(),
            written.footerPosition() + input.readInt(),
            index.readableBytes() + input.readInt());
    int footerPosition = written.footerPosition() + index.readableBytes();
    ByteBuf tail =
        index.writeBytes(SpillFormat.FOOTER.encode(new SpillFormat.Footer(5, List.of(section))));
    try (DiskFile file = disk.open(PATH, Disk.Mode.READ_WRITE)) {
      file.write(tail.nioBuffer(), written.footerPosition());
    }

    readFile(new SpillRecord(1, 5, written.footerPosition() + tail.readableBytes(), footerPosition))
        .entries
        .forEach(entry -> assertThat(entry).isEqualTo(SEGMENT.createEntry(entry.getIndex())));
  }

  private SpillRecord writeFile() throws IOException {
    disk.erase();
    disk.createDirectories(PATH.getParent());
    try (DiskFile file = disk.open(PATH, Disk.Mode.DIRECT_WRITE)) {
      SpillWriter writer = new SpillWriter(file, ByteBuffer.allocate(1 << 16), Long.MAX_VALUE);
      for (int index = 0; index < ENTRY_COUNT; index++) {
        var summary = new SpillFormat.SegmentSummary(1, index / 10, 1, 0, 0);
        writer.addEntry(summary, SEGMENT.createEntry(index));
      }
      return writer.finishFile(1, 5);
    }
  }

  private RecordingVisitor readFile(SpillRecord record) throws IOException {
    RecordingVisitor visitor = new RecordingVisitor();
    FileAccess access = new SpillFile(PATH.getParent(), record).getReadAccess();
    try (FileWindow.Reader reader = window.openReader(access)) {
      for (SpillFormat.Section section : SpillFormat.readSections(reader, record)) {
        new SectionReader(section).readEntries(reader, LogPosition.atIndex(0), visitor);
      }
    } catch (MalformedDataException e) {
      visitor.visitCorruption(e);
    }
    return visitor;
  }

  private static final class RecordingVisitor implements EntrySource.Visitor {
    final List<Entry> entries = new ArrayList<>();
    boolean corrupt;

    @Override
    public boolean visitEntry(Entry entry) {
      return entries.add(new Entry(Unpooled.wrappedBuffer(ByteBufUtil.getBytes(entry.bytes()))));
    }

    @Override
    public boolean visitCorruption(MalformedDataException cause) {
      corrupt = true;
      return true;
    }
  }
}
