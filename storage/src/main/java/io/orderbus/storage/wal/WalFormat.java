package io.orderbus.storage.wal;

import io.netty.buffer.ByteBuf;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.UnsupportedFormatException;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.message.TargetMessage.StoreEntry;
import io.orderbus.storage.file.Blocks;
import io.orderbus.storage.file.Manifest.WalRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The layout of a WAL file: a sequence of groups. A group is the unit of one synced write. It is
 * padded with zeros to whole blocks, so no later write touches a block with acknowledged bytes.
 *
 * <pre>
 * Group                                       Frame
 *  0  int32  CRC32C of bytes 4 to length       0  int32  streamId
 *  4  int32  format version                    4  int64  segmentId
 *  8  int64  generation of the file           12  int64  commitIndex
 * 16  int64  nonce of the generation          20  int64  checkpointIndex
 * 24  int32  position in the file             28         entry
 * 28  int32  length, without the padding
 * 32  int32  end position of the run's previous file
 * 36         frames; none in a probe
 * </pre>
 */
final class WalFormat {
  static final int GROUP_HEADER_BYTES = 36;
  static final int FRAME_HEADER_BYTES = 28;
  static final int INVALID = -1;

  private static final int FORMAT_VERSION = 1;
  private static final int VERSION = 4;
  private static final int GENERATION = 8;
  private static final int NONCE = 16;
  private static final int POSITION = 24;
  private static final int LENGTH = 28;
  private static final int PREVIOUS_FILE_END = 32;
  private static final int SEGMENT_ID = 4;
  private static final int COMMIT_INDEX = 12;
  private static final int CHECKPOINT_INDEX = 20;

  /** A view of the frame at {@code start} in {@code bytes}. */
  record Frame(ByteBuf bytes, int start) {
    int getStreamId() {
      return bytes.getInt(start);
    }

    long getSegmentId() {
      return bytes.getLong(start + SEGMENT_ID);
    }

    long getCommitIndex() {
      return bytes.getLong(start + COMMIT_INDEX);
    }

    long getCheckpointIndex() {
      return bytes.getLong(start + CHECKPOINT_INDEX);
    }

    int getEntryLength() {
      return bytes.getInt(start + FRAME_HEADER_BYTES);
    }

    int getEnd() {
      return start + FRAME_HEADER_BYTES + getEntryLength();
    }

    Entry getEntry() {
      return new Entry(bytes.slice(start + FRAME_HEADER_BYTES, getEntryLength()));
    }
  }

  private WalFormat() {}

  static void writeFrame(ByteBuf group, StoreEntry message) {
    ByteBuf entry = message.entry().bytes();
    group
        .writeInt(message.streamId())
        .writeLong(message.segmentId())
        .writeLong(message.commitIndex())
        .writeLong(message.checkpointIndex())
        .writeBytes(entry, entry.readerIndex(), entry.readableBytes());
  }

  /** Fills in the header and the padding of {@code group}, which ends at its writer index. */
  static void finishGroup(ByteBuf group, WalRecord file, int position, int previousFileEnd) {
    int length = group.writerIndex();
    group
        .setInt(VERSION, FORMAT_VERSION)
        .setLong(GENERATION, file.generation())
        .setLong(NONCE, file.nonce())
        .setInt(POSITION, position)
        .setInt(LENGTH, length)
        .setInt(PREVIOUS_FILE_END, previousFileEnd)
        .setZero(length, Blocks.roundUp(length) - length);
    group.setInt(0, computeChecksum(group, 0, length));
  }

  /**
   * Returns the length of the group at {@code position} in the {@code contents} of {@code file}, or
   * {@link #INVALID} if no complete, correct group of that generation is there.
   *
   * @throws UnsupportedFormatException if the group is intact, and it or an entry has another
   *     format
   */
  static int checkGroup(ByteBuf contents, WalRecord file, int position) {
    int remaining = contents.capacity() - position;
    if (!hasGroupHeader(contents, file, position)) {
      return INVALID;
    }
    int length = contents.getInt(position + LENGTH);
    boolean valid =
        length >= GROUP_HEADER_BYTES
            && length <= remaining
            && contents.getInt(position) == computeChecksum(contents, position, length);
    if (!valid) {
      return INVALID;
    }
    int version = contents.getInt(position + VERSION);
    if (version != FORMAT_VERSION
        || !hasWholeFrames(contents, position + GROUP_HEADER_BYTES, position + length)) {
      throw new UnsupportedFormatException(
          "wal-%d has an intact group of format version=%d at position=%d that this release cannot read"
              .formatted(file.fileNumber(), version, position));
    }
    return length;
  }

  /**
   * Returns the frames of the invalid group from {@code position} to {@code endPosition}, if a
   * corrupt entry explains its checksum and the rest is well-formed. Otherwise returns none.
   */
  static List<Frame> findFramesOfCorruptGroup(
      ByteBuf contents, WalRecord file, int position, int endPosition) {
    if (endPosition > contents.capacity() || contents.getLong(position + NONCE) != file.nonce()) {
      return List.of();
    }
    int length = contents.getInt(position + LENGTH);
    try {
      if (Blocks.roundUp(length) != endPosition - position
          || !hasWholeFrames(contents, position + GROUP_HEADER_BYTES, position + length)) {
        return List.of();
      }
    } catch (MalformedDataException e) {
      // In a corrupt group, an entry's unknown format version is corruption too.
      return List.of();
    }
    List<Frame> frames = new ArrayList<>();
    for (int start = position + GROUP_HEADER_BYTES;
        start < position + length;
        start = frames.getLast().getEnd()) {
      frames.add(new Frame(contents, start));
    }
    try {
      frames.forEach(frame -> frame.getEntry().verify());
      return List.of();
    } catch (MalformedDataException e) {
      return frames;
    }
  }

  /** Returns the padded length in the unverified header at {@code position}, or 0 without one. */
  static int getClaimedBytes(ByteBuf contents, WalRecord file, int position) {
    return hasGroupHeader(contents, file, position)
        ? Blocks.roundUp(Math.clamp(contents.getInt(position + LENGTH), 1, file.sizeBytes()))
        : 0;
  }

  static int getPreviousFileEnd(ByteBuf contents, int position) {
    return contents.getInt(position + PREVIOUS_FILE_END);
  }

  private static boolean hasGroupHeader(ByteBuf contents, WalRecord file, int position) {
    return contents.capacity() - position >= GROUP_HEADER_BYTES
        && contents.getLong(position + NONCE) == file.nonce()
        && contents.getLong(position + GENERATION) == file.generation()
        && contents.getInt(position + POSITION) == position;
  }

  private static boolean hasWholeFrames(ByteBuf contents, int start, int end) {
    int position = start;
    while (end - position >= FRAME_HEADER_BYTES + Entry.HEADER_BYTES) {
      Frame frame = new Frame(contents, position);
      if (frame.getEntryLength() < Entry.HEADER_BYTES
          || frame.getEntryLength() > end - position - FRAME_HEADER_BYTES) {
        return false;
      }
      frame.getEntry().checkFormat();
      position = frame.getEnd();
    }
    return position == end;
  }

  private static int computeChecksum(ByteBuf bytes, int position, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.nioBuffer(position + VERSION, length - VERSION));
    return (int) checksum.getValue();
  }
}
