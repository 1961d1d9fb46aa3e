package io.orderbus.storage.spill;

import io.orderbus.node.disk.ChecksummedFile;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.storage.file.Blocks;
import io.orderbus.storage.file.FileWindow;
import io.orderbus.storage.file.Manifest.SpillRecord;
import io.orderbus.storage.index.DataFile;
import java.io.IOException;
import java.util.List;

/**
 * The layout of a spill file: sections, then the footer, then zeros up to a whole block. A section
 * is consecutive entries of one segment, followed by their sparse index. The footer and each index
 * have the format of {@link ChecksummedFile}.
 */
public final class SpillFormat {
  /** The distance between the seek points of a section. */
  static final int SEEK_INTERVAL_BYTES = 64 << 10;

  static final ChecksummedFile<Footer> FOOTER = new ChecksummedFile<>(Footer.class, 1);
  static final ChecksummedFile<SeekIndex> SEEK_INDEX = new ChecksummedFile<>(SeekIndex.class, 1);

  // Upper bounds of the encoded sizes.
  private static final int FILE_OVERHEAD_BYTES = 32;
  private static final int SECTION_OVERHEAD_BYTES = 128;
  private static final int SEEK_POINT_BYTES = 20;

  /** The table of contents. {@code nonce} equals the one in the manifest. */
  public record Footer(long nonce, List<Section> sections) {}

  /** A segment, and its highest synced commit and checkpoint indexes when the file was written. */
  public record SegmentSummary(
      int streamId, long segmentId, int runNumber, long commitIndex, long checkpointIndex) {}

  /** The entries are from {@code position} to {@code indexPosition}, where the index starts. */
  public record Section(
      SegmentSummary segment,
      long firstIndex,
      long lastIndex,
      long endOffset,
      int position,
      int indexPosition,
      int indexBytes) {}

  /** The first point is the section's first entry. */
  public record SeekIndex(List<SeekPoint> points) {}

  /** The entry with {@code index} and {@code baseOffset} is at {@code position} in the file. */
  public record SeekPoint(long index, long baseOffset, int position) {}

  private SpillFormat() {}

  /** Returns the size of a spill file with the untrimmed entries of {@code source}. */
  static int estimateFileBytes(DataFile source) {
    int entryBytes = source.getUntrimmedBytes();
    return Blocks.roundUp(
        FILE_OVERHEAD_BYTES
            + entryBytes
            + source.getExtents().size() * SECTION_OVERHEAD_BYTES
            + entryBytes / SEEK_INTERVAL_BYTES * SEEK_POINT_BYTES);
  }

  /**
   * Returns the sections of the file that {@code record} describes.
   *
   * @throws MalformedDataException if it is missing, truncated, corrupt or another file
   */
  static List<Section> readSections(FileWindow.Reader file, SpillRecord record) throws IOException {
    int position = record.footerPosition();
    Footer footer =
        FOOTER.decode(file.read(position, record.sizeBytes() - position), file.getPath());
    if (footer.nonce() != record.nonce()) {
      throw new MalformedDataException(file.getPath() + " is not the file in the manifest");
    }
    return footer.sections();
  }
}
