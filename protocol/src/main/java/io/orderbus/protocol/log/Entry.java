package io.orderbus.protocol.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.UnsupportedFormatException;

/**
 * A view of one log entry: the readable bytes of {@code bytes}, whose indexes it never moves.
 *
 * <pre>
 *  0  int32  length of the whole entry
 *  4  int32  CRC32C of bytes 8 to length
 *  8  uint8  format version
 *  9  uint8  type
 * 10  uint16 reserved, 0
 * 12  int32  recordCount
 * 16  int64  index
 * 24  int64  baseOffset: the number of records in all earlier entries
 * 32  int64  timestamp, in microseconds since 1970; decreases only at an operator's reset
 * 40         body
 * </pre>
 *
 * The first entry of a stream has index 1. Call {@link #verify} on bytes from outside the process.
 */
public record Entry(ByteBuf bytes) {
  public static final int HEADER_BYTES = 40;

  private static final int FORMAT_VERSION = 1;
  private static final int CHECKSUM = 4;
  private static final int VERSION = 8;
  private static final int TYPE = 9;
  private static final int RESERVED = 10;
  private static final int RECORD_COUNT = 12;
  private static final int INDEX = 16;
  private static final int BASE_OFFSET = 24;
  private static final int TIMESTAMP = 32;
  private static final EntryType[] TYPES = EntryType.values();

  /** Builds an entry around a copy of {@code body}. The caller releases the entry's bytes. */
  public static Entry create(
      ByteBufAllocator allocator,
      EntryType type,
      long index,
      long baseOffset,
      int recordCount,
      long timestampMicros,
      ByteBuf body) {
    int length = HEADER_BYTES + body.readableBytes();
    ByteBuf bytes = allocator.buffer(length, length);
    bytes.writerIndex(HEADER_BYTES).writeBytes(body, body.readerIndex(), body.readableBytes());
    return fillHeader(bytes, type, index, baseOffset, recordCount, timestampMicros);
  }

  /** Returns a view of {@code bytes}, whose body starts at {@link #HEADER_BYTES}, as an entry. */
  public static Entry fillHeader(
      ByteBuf bytes,
      EntryType type,
      long index,
      long baseOffset,
      int recordCount,
      long timestampMicros) {
    bytes
        .setInt(0, bytes.writerIndex())
        .setByte(VERSION, FORMAT_VERSION)
        .setByte(TYPE, type.ordinal());
    bytes.setShort(RESERVED, 0).setInt(RECORD_COUNT, recordCount).setLong(INDEX, index);
    bytes.setLong(BASE_OFFSET, baseOffset).setLong(TIMESTAMP, timestampMicros);
    Entry entry = new Entry(bytes);
    bytes.setInt(CHECKSUM, entry.computeChecksum());
    return entry;
  }

  /**
   * Consumes the next of the concatenated entries in {@code input}, and returns a view of it.
   * Checks its length only.
   */
  public static Entry read(ByteBuf input) {
    int remaining = input.readableBytes();
    int length = remaining < HEADER_BYTES ? 0 : input.getInt(input.readerIndex());
    if (length < HEADER_BYTES || length > remaining) {
      throw new MalformedDataException(
          "entry length=%d is invalid with %d bytes remaining".formatted(length, remaining));
    }
    return new Entry(input.readSlice(length));
  }

  /**
   * Checks the length, the checksum and the header's fields, and returns this entry.
   *
   * @throws MalformedDataException if one is invalid
   */
  public Entry verify() {
    int length = getLength();
    if (length < HEADER_BYTES || length > Limits.MAX_ENTRY_BYTES || getInt(0) != length) {
      throw new MalformedDataException("entry of %d bytes has an invalid length".formatted(length));
    }
    if (getInt(CHECKSUM) != computeChecksum()) {
      throw new MalformedDataException("entry checksum mismatch: index=" + getIndex());
    }
    checkFormat();
    int reserved = bytes.getUnsignedShort(bytes.readerIndex() + RESERVED);
    if (reserved != 0 || getRecordCount() < 0) {
      throw new MalformedDataException(
          "entry has an invalid reserved=%d or recordCount=%d: index=%d"
              .formatted(reserved, getRecordCount(), getIndex()));
    }
    return this;
  }

  /**
   * Throws {@link UnsupportedFormatException} if this intact entry has an unknown version or type.
   */
  public void checkFormat() {
    if (getByte(VERSION) != FORMAT_VERSION || getByte(TYPE) >= TYPES.length) {
      throw new UnsupportedFormatException(
          "entry has an unsupported version=%d or type=%d: index=%d"
              .formatted(getByte(VERSION), getByte(TYPE), getIndex()));
    }
  }

  /** Returns a copy that outlives this view. The caller releases its bytes. */
  public Entry copy(ByteBufAllocator allocator) {
    int length = getLength();
    return new Entry(
        allocator.buffer(length, length).writeBytes(bytes, bytes.readerIndex(), length));
  }

  /** Returns a copy that {@link #isShared}. The caller releases its bytes. */
  public Entry copyForSharing(ByteBufAllocator allocator) {
    return new Entry(copy(allocator).bytes.asReadOnly());
  }

  /**
   * Returns whether the bytes never change, and have a buffer of their own. They may then be
   * retained instead of copied, also for another thread.
   */
  public boolean isShared() {
    return bytes.isReadOnly();
  }

  public int getLength() {
    return bytes.readableBytes();
  }

  public EntryType getType() {
    return TYPES[getByte(TYPE)];
  }

  public int getRecordCount() {
    return getInt(RECORD_COUNT);
  }

  public long getIndex() {
    return getLong(INDEX);
  }

  public long getBaseOffset() {
    return getLong(BASE_OFFSET);
  }

  /** Returns the offset after this entry's last record. */
  public long getEndOffset() {
    return getBaseOffset() + getRecordCount();
  }

  public long getTimestampMicros() {
    return getLong(TIMESTAMP);
  }

  /** Returns the position of the entry that follows this one. */
  public LogPosition getNextPosition() {
    return new LogPosition(getIndex() + 1, getEndOffset());
  }

  /** Returns a slice with its own indexes. */
  public ByteBuf getBody() {
    return bytes.slice(bytes.readerIndex() + HEADER_BYTES, getLength() - HEADER_BYTES);
  }

  private int computeChecksum() {
    return Checksums.computeChecksum(bytes, bytes.readerIndex() + VERSION, getLength() - VERSION);
  }

  private int getByte(int field) {
    return bytes.getUnsignedByte(bytes.readerIndex() + field);
  }

  private int getInt(int field) {
    return bytes.getInt(bytes.readerIndex() + field);
  }

  private long getLong(int field) {
    return bytes.getLong(bytes.readerIndex() + field);
  }
}
