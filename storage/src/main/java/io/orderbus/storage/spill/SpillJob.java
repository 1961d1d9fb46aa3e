package io.orderbus.storage.spill;

import io.orderbus.node.disk.Disk;
import io.orderbus.node.disk.DiskFile;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.storage.file.FileAccess;
import io.orderbus.storage.file.FileWindow;
import io.orderbus.storage.file.Manifest.SpillRecord;
import io.orderbus.storage.file.ReserveCheckingFile;
import io.orderbus.storage.index.DataFile;
import io.orderbus.storage.index.EntrySource;
import io.orderbus.storage.index.Extent;
import io.orderbus.storage.index.SegmentIndex;
import io.orderbus.storage.index.StoredSegment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Copies the untrimmed entries of one WAL or spill file to a new spill file. It is created and
 * applied on the event loop, and runs on the spill thread in between.
 */
final class SpillJob {
  /** The copy of one extent. Only the event loop uses {@code segment}. */
  private static final class Part {
    final StoredSegment segment;
    final SpillFormat.SegmentSummary summary;
    final EntrySource entries;
    final LogPosition start;
    @Nullable MalformedDataException corruption;

    Part(Extent extent) {
      segment = extent.getSegment();
      summary =
          new SpillFormat.SegmentSummary(
              segment.getStreamId(),
              segment.getSegmentId(),
              segment.getRunNumber(),
              segment.getCommitIndex(),
              segment.getCheckpointIndex());
      entries = extent.createSource();
      start = new LogPosition(extent.getFirstUntrimmedIndex(), 0);
    }
  }

  private final DataFile source;
  private final FileAccess access;
  private final Path directory;
  private final long generation;
  private final long nonce;
  private final long maxFileBytes;
  private final List<Part> parts;
  private List<SpillFormat.Section> sections = List.of();

  SpillJob(DataFile source, Path directory, long generation, long nonce, long maxFileBytes) {
    this.source = source;
    this.access = source.getCopyAccess();
    this.directory = directory;
    this.generation = generation;
    this.nonce = nonce;
    this.maxFileBytes = maxFileBytes;
    this.parts = source.getExtents().stream().map(Part::new).toList();
  }

  /** Writes the file, and makes it and its name durable. Blocks. */
  SpillRecord writeFile(Disk disk, FileWindow window, ByteBuffer buffer, long diskReserveBytes)
      throws IOException {
    if (source instanceof SpillFile && !disk.exists(access.path())) {
      // Its volume may return, and an empty copy would remove it from the manifest.
      throw new NoSuchFileException(access.path().toString());
    }
    Path path = SpillFile.resolvePath(directory, generation);
    try (FileWindow.Reader input = window.openReader(access);
        DiskFile output = new ReserveCheckingFile(disk, path, diskReserveBytes)) {
      SpillWriter writer = new SpillWriter(output, buffer, maxFileBytes);
      for (Part part : parts) {
        copyPart(part, input, writer);
      }
      SpillRecord record = writer.finishFile(generation, nonce);
      disk.syncDirectory(directory);
      sections = writer.getSections();
      return record;
    } catch (IOException e) {
      disk.delete(path);
      throw e;
    }
  }

  /** Returns the sections that {@link #writeFile} has written. */
  int getSectionCount() {
    return sections.size();
  }

  /** Replaces the source's extents with those of {@code copy}, except for any trimmed meanwhile. */
  void moveExtents(SpillFile copy, SegmentIndex index) {
    List.copyOf(source.getExtents()).forEach(extent -> extent.getSegment().removeExtent(extent));
    Map<SpillFormat.SegmentSummary, StoredSegment> segments = new HashMap<>();
    for (Part part : parts) {
      segments.put(part.summary, part.segment);
      if (part.corruption != null) {
        index.reportCorruption(part.segment, part.corruption);
      }
    }
    for (SpillFormat.Section section : sections) {
      copy.addSection(Objects.requireNonNull(segments.get(section.segment())), section);
    }
  }

  private static void copyPart(Part part, FileWindow.Reader input, SpillWriter writer)
      throws IOException {
    part.entries.readEntries(
        input,
        part.start,
        new EntrySource.Visitor() {
          @Override
          public boolean visitEntry(Entry entry) throws IOException {
            writer.addEntry(part.summary, entry);
            return true;
          }

          @Override
          public boolean visitCorruption(MalformedDataException cause) {
            part.corruption = cause;
            return true;
          }
        });
  }
}
