package io.orderbus.archive;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.protocol.InvariantViolationError;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.UnsupportedFormatException;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.LogPosition;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * The verified content of one object. Immutable.
 *
 * <pre>
 *  0  int32  magic, "OBAR"
 *  4  uint16 format version
 *  6  uint16 keyLength
 *  8         the object's key, in ASCII
 *     int32  length of the entries
 *     int32  CRC32C of all earlier bytes
 *            the entries, each with its own CRC32C
 * </pre>
 *
 * The entries must be exactly the range that the key names, so none can be missing, repeated or out
 * of order.
 */
public final class ArchivedObject {
  public static final int MAX_OBJECT_BYTES = 64 << 20;

  private static final int MAGIC = 0x4F424152;
  private static final int FORMAT_VERSION = 1;
  private static final int FIXED_HEADER_BYTES = 16;

  private final ByteBuf entries;

  /** The byte index of each entry in {@code entries}, followed by the total length. */
  private final int[] entryStarts;

  private ArchivedObject(ObjectKey key, ByteBuf entries) {
    this.entries = entries;
    IntStream.Builder starts = IntStream.builder().add(0);
    verifyEntries(key, List.of(entries), starts);
    this.entryStarts = starts.build().toArray();
    retain();
  }

  /**
   * Verifies {@code entries}, and returns the object's content, which retains them. The WAL is
   * trimmed after an upload, so an invalid object must never be stored.
   *
   * @param entries if it is a composite buffer, each component has whole entries
   */
  public static ByteBuf encode(ObjectKey key, ByteBuf entries) {
    try {
      // Each access through a composite buffer searches for its component, and allocates.
      verifyEntries(
          key,
          entries instanceof CompositeByteBuf composite
              ? composite.decompose(entries.readerIndex(), entries.readableBytes())
              : List.of(entries),
          _ -> {});
    } catch (MalformedDataException e) {
      throw new InvariantViolationError("upload of key=%s: %s".formatted(key, e.getMessage()));
    }
    return Unpooled.wrappedBuffer(
        createHeader(FORMAT_VERSION, key, entries.readableBytes()), entries.retainedSlice());
  }

  /**
   * Verifies {@code content}, and retains it until {@link #release}.
   *
   * @throws MalformedDataException if it is not the intact object of {@code key}
   */
  public static ArchivedObject decode(ObjectKey key, ByteBuf content) {
    return new ArchivedObject(key, skipHeader(key, content));
  }

  /** Like {@link #decode}, but returns the concatenated entries as a slice of {@code content}. */
  public static ByteBuf decodeEntries(ObjectKey key, ByteBuf content) {
    ByteBuf entries = skipHeader(key, content);
    checkEntries(key, entries);
    return entries;
  }

  /**
   * Throws {@link MalformedDataException} unless {@code entries} are intact and those of {@code
   * key}.
   */
  public static void checkEntries(ObjectKey key, ByteBuf entries) {
    verifyEntries(key, List.of(entries), _ -> {});
  }

  /** Throws {@link MalformedDataException} if no object of this format has {@code sizeBytes}. */
  public static void checkSize(long sizeBytes) {
    if (sizeBytes > MAX_OBJECT_BYTES) {
      throw new MalformedDataException(
          "object size=%d exceeds %d".formatted(sizeBytes, MAX_OBJECT_BYTES));
    }
  }

  private static ByteBuf skipHeader(ObjectKey key, ByteBuf content) {
    ByteBuf input = content.slice();
    int headerBytes = FIXED_HEADER_BYTES + key.toString().length();
    if (content.readableBytes() < headerBytes || input.getInt(0) != MAGIC) {
      throw new MalformedDataException(
          "content of %d bytes has no object header".formatted(content.readableBytes()));
    }
    int version = input.getUnsignedShort(Integer.BYTES);
    if (!input
        .readSlice(headerBytes)
        .equals(createHeader(version, key, content.readableBytes() - headerBytes))) {
      throw new MalformedDataException(
          "object header does not match its key and size=" + content.readableBytes());
    }
    if (version != FORMAT_VERSION) {
      throw new UnsupportedFormatException(
          "unsupported object format version=%d: key=%s".formatted(version, key));
    }
    return input.slice();
  }

  /**
   * Returns the entries from the first that {@code position} is within: at least one, and as many
   * more as fit in {@code maxBytes}. The key must cover {@code position}.
   */
  public Range findRange(LogPosition position, int maxBytes) {
    int entryCount = entryStarts.length - 1;
    int first = 0;
    int last = entryCount - 1;
    while (first < last) {
      int middle = (first + last) >>> 1;
      if (position.isWithin(new Entry(sliceEntries(middle, middle + 1)))) {
        last = middle;
      } else {
        first = middle + 1;
      }
    }
    int end = first + 1;
    while (end < entryCount && entryStarts[end + 1] - entryStarts[first] <= maxBytes) {
      end++;
    }
    return new Range(sliceEntries(first, end), end == entryCount);
  }

  /** Returns the length of an object's header and its first entry's header. */
  public static int getPrefixBytes(ObjectKey key) {
    return FIXED_HEADER_BYTES + key.toString().length() + Entry.HEADER_BYTES;
  }

  /**
   * Returns the unverified timestamp of the first entry, from an object's first bytes.
   *
   * @throws MalformedDataException if they do not end with that entry's header
   */
  public static long readFirstTimestamp(ObjectKey key, ByteBuf prefix) {
    int entryIndex = getPrefixBytes(key) - Entry.HEADER_BYTES;
    if (prefix.readableBytes() == getPrefixBytes(key)) {
      Entry header = new Entry(prefix.slice(prefix.readerIndex() + entryIndex, Entry.HEADER_BYTES));
      if (key.start().isAt(header)) {
        return header.getTimestampMicros();
      }
    }
    throw new MalformedDataException("the object does not start with an entry at " + key.start());
  }

  public void retain() {
    entries.retain();
  }

  public void release() {
    entries.release();
  }

  /** Consecutive entries, and whether they include the object's last. */
  public record Range(ByteBuf entries, boolean includesLastEntry) {}

  private ByteBuf sliceEntries(int first, int end) {
    return entries.slice(entryStarts[first], entryStarts[end] - entryStarts[first]);
  }

  private static ByteBuf createHeader(int version, ObjectKey key, int entryBytes) {
    byte[] keyBytes = key.toString().getBytes(StandardCharsets.US_ASCII);
    ByteBuf header = Unpooled.wrappedBuffer(new byte[FIXED_HEADER_BYTES + keyBytes.length]).clear();
    header.writeInt(MAGIC).writeShort(version).writeShort(keyBytes.length);
    header.writeBytes(keyBytes).writeInt(entryBytes);
    CRC32C checksum = new CRC32C();
    checksum.update(header.nioBuffer());
    return header.writeInt((int) checksum.getValue());
  }

  /** Passes the byte index after each entry, within its chunk, to {@code onEntryEnd}. */
  private static void verifyEntries(ObjectKey key, List<ByteBuf> chunks, IntConsumer onEntryEnd) {
    LogPosition expected = key.start();
    for (ByteBuf chunk : chunks) {
      for (ByteBuf input = chunk.slice(); input.isReadable(); ) {
        Entry entry = Entry.read(input).verify();
        if (entry.getIndex() != expected.index()
            || entry.getBaseOffset() != expected.offset()
            || entry.getRecordCount() < 0) {
          throw new MalformedDataException(
              "expected an entry at %s, found index=%d, baseOffset=%d, recordCount=%d"
                  .formatted(
                      expected, entry.getIndex(), entry.getBaseOffset(), entry.getRecordCount()));
        }
        expected = entry.getNextPosition();
        onEntryEnd.accept(input.readerIndex());
      }
    }
    if (!expected.equals(key.end())) {
      throw new MalformedDataException("entries end at %s, not %s".formatted(expected, key.end()));
    }
  }
}
