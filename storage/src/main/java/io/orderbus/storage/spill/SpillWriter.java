package io.orderbus.storage.spill;

import io.netty.buffer.ByteBuf;
import io.orderbus.node.disk.DiskFile;
import io.orderbus.protocol.log.Entry;
import io.orderbus.storage.file.Blocks;
import io.orderbus.storage.file.Manifest.SpillRecord;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes one spill file. It bypasses the page cache, whose bursts of writeback would delay the
 * WAL's syncs. Blocking.
 */
final class SpillWriter {
  private final DiskFile file;
  private final ByteBuffer buffer;
  private final long maxFileBytes;
  private final List<SpillFormat.Section> sections = new ArrayList<>();
  private final List<SpillFormat.SeekPoint> points = new ArrayList<>();
  private SpillFormat.@Nullable SegmentSummary segment;
  private long lastIndex;
  private long endOffset;
  private int flushedBytes;

  /** {@code buffer} is aligned, and is this writer's until it finishes. */
  SpillWriter(DiskFile file, ByteBuffer buffer, long maxFileBytes) {
    this.file = file;
    this.buffer = buffer.clear();
    this.maxFileBytes = maxFileBytes;
  }

  /** Appends {@code entry}, in a new section unless it follows the previous entry. */
  void addEntry(SpillFormat.SegmentSummary entrySegment, Entry entry) throws IOException {
    if (!entrySegment.equals(segment) || entry.getIndex() != lastIndex + 1) {
      finishSection();
      segment = entrySegment;
    }
    if (points.isEmpty()
        || getPosition() - points.getLast().position() >= SpillFormat.SEEK_INTERVAL_BYTES) {
      points.add(new SpillFormat.SeekPoint(entry.getIndex(), entry.getBaseOffset(), getPosition()));
    }
    write(entry.bytes());
    lastIndex = entry.getIndex();
    endOffset = entry.getEndOffset();
  }

  /** Writes the footer and syncs the file. */
  SpillRecord finishFile(long generation, long nonce) throws IOException {
    finishSection();
    int footerPosition = getPosition();
    write(SpillFormat.FOOTER.encode(new SpillFormat.Footer(nonce, sections)));
    buffer.put(new byte[Blocks.roundUp(buffer.position()) - buffer.position()]);
    flush();
    file.sync();
    return new SpillRecord(generation, nonce, flushedBytes, footerPosition);
  }

  List<SpillFormat.Section> getSections() {
    return sections;
  }

  private int getPosition() {
    return flushedBytes + buffer.position();
  }

  private void finishSection() throws IOException {
    if (segment == null) {
      return;
    }
    ByteBuf index = SpillFormat.SEEK_INDEX.encode(new SpillFormat.SeekIndex(points));
    sections.add(
        new SpillFormat.Section(
            segment,
            points.getFirst().index(),
            lastIndex,
            endOffset,
            points.getFirst().position(),
            getPosition(),
            index.readableBytes()));
    write(index);
    points.clear();
  }

  private void write(ByteBuf bytes) throws IOException {
    for (int index = bytes.readerIndex(); index < bytes.writerIndex(); ) {
      if (!buffer.hasRemaining()) {
        flush();
      }
      int length = Math.min(bytes.writerIndex() - index, buffer.remaining());
      buffer.put(bytes.nioBuffer(index, length));
      index += length;
    }
  }

  private void flush() throws IOException {
    int endPosition = getPosition();
    if (endPosition > maxFileBytes) {
      throw new IOException("%s exceeds the %d bytes available".formatted(file, maxFileBytes));
    }
    file.write(buffer.flip(), flushedBytes);
    buffer.clear();
    flushedBytes = endPosition;
  }
}
