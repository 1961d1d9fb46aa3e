package io.orderbus.controller.consensus;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.codec.StoredCodec;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * The format of the Raft log file: a header frame, one frame for each record, and then zeros.
 *
 * <pre>
 * 0  int32  length of the body
 * 4  int32  CRC32C of the body
 * 8         body: the format version as an int32 in the header, and otherwise a LogRecord
 * </pre>
 *
 * A record that needs a later schema version than the oldest is preceded by the byte 0, which is no
 * type id, and by its format version as an int16. So the header never changes, and an earlier
 * release refuses exactly the logs that have such a record.
 */
final class LogFormat {
  /**
   * The valid prefix of a file.
   *
   * @param defect why the prefix ends before the file's data does
   */
  record ParsedLog(LogState state, Optional<String> defect) {}

  static final int VERSION = 4;

  /** Later versions have only added variants, so one codec reads them all. */
  private static final int MIN_VERSION = 3;

  static final int FRAME_HEADER_BYTES = 2 * Integer.BYTES;

  private static final int VERSION_PREFIX = 0;
  private static final int VERSION_PREFIX_BYTES = 1 + Short.BYTES;

  private static final StoredCodec<LogRecord> CODEC = new StoredCodec<>(LogRecord.class, VERSION);

  private LogFormat() {}

  /** Returns a header followed by {@code records}. */
  static ByteBuf encodeFile(List<LogRecord> records) {
    ByteBuf output = Unpooled.buffer();
    writeFrame(Unpooled.copyInt(VERSION), output);
    return output.writeBytes(encodeRecords(records));
  }

  static ByteBuf encodeRecords(List<LogRecord> records) {
    ByteBuf output = Unpooled.buffer();
    ByteBuf body = Unpooled.buffer();
    for (LogRecord record : records) {
      int version = CODEC.encode(record, body.clear().writeByte(VERSION_PREFIX).writeShort(0));
      body.setShort(1, version).skipBytes(version == VERSION ? VERSION_PREFIX_BYTES : 0);
      writeFrame(body, output);
    }
    return output;
  }

  static void writeFrame(ByteBuf body, ByteBuf output) {
    output.writeInt(body.readableBytes()).writeInt(computeChecksum(body)).writeBytes(body);
  }

  /**
   * Applies the records of {@code file} up to the first frame with an invalid length or checksum. A
   * torn write and corruption need not be told apart: either leaves an old log, which the {@link
   * VoteGate} makes safe.
   *
   * @throws IOException if the file has another format version, or an intact frame that this
   *     release cannot apply. All three logs would have that frame, so none may discard it.
   */
  static ParsedLog parseFile(ByteBuf file) throws IOException {
    LogState state = new LogState();
    int framePosition = 0;
    try {
      checkVersion(readFrame(file));
      while (file.forEachByte(value -> value == 0) >= 0) {
        framePosition = file.readerIndex();
        applyFrame(state, readFrame(file), framePosition);
      }
      return new ParsedLog(state, Optional.empty());
    } catch (MalformedDataException e) {
      return new ParsedLog(
          state, Optional.of("frame at position=%d: %s".formatted(framePosition, e.getMessage())));
    }
  }

  private static void applyFrame(LogState state, ByteBuf body, int framePosition)
      throws IOException {
    try {
      state.applyRecord(decodeRecord(body));
    } catch (MalformedDataException e) {
      throw new IOException(
          ("the Raft log has an intact frame at position=%d that this release cannot read: %s."
                  + " Start the release that wrote it")
              .formatted(framePosition, e.getMessage()),
          e);
    }
  }

  private static LogRecord decodeRecord(ByteBuf body) {
    boolean hasPrefix =
        body.readableBytes() >= VERSION_PREFIX_BYTES && body.getByte(0) == VERSION_PREFIX;
    int version = hasPrefix ? body.skipBytes(1).readUnsignedShort() : VERSION;
    if (!CODEC.supportsFormat(version)) {
      throw new MalformedDataException(
          "it has format version=%d; this release reads version=%s"
              .formatted(version, CODEC.formatVersions()));
    }
    return CODEC.decode(body, version);
  }

  private static void checkVersion(ByteBuf header) throws IOException {
    if (header.readableBytes() < Integer.BYTES) {
      throw new IOException("the header of the Raft log has no format version");
    }
    int version = header.readInt();
    if (version < MIN_VERSION || version > VERSION) {
      throw new IOException(
          "the Raft log has format version=%d; this release reads versions %d to %d"
              .formatted(version, MIN_VERSION, VERSION));
    }
  }

  private static ByteBuf readFrame(ByteBuf file) {
    if (file.readableBytes() < FRAME_HEADER_BYTES) {
      throw new MalformedDataException("the file ends in a frame header");
    }
    int length = file.readInt();
    int checksum = file.readInt();
    if (length <= 0 || length > file.readableBytes()) {
      throw new MalformedDataException("invalid length=" + length);
    }
    ByteBuf body = file.readSlice(length);
    if (checksum != computeChecksum(body)) {
      throw new MalformedDataException("checksum mismatch");
    }
    return body;
  }

  private static int computeChecksum(ByteBuf body) {
    CRC32C checksum = new CRC32C();
    checksum.update(body.nioBuffer());
    return (int) checksum.getValue();
  }
}
