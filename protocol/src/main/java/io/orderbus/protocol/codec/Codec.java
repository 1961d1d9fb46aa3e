package io.orderbus.protocol.codec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.protocol.MalformedDataException;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The big-endian binary encoding of one type in one schema version. It leaves out each declaration
 * that is {@link Since} a later version.
 *
 * <ul>
 *   <li>{@code boolean}, {@code int}, {@code long}: 1, 4 and 8 bytes.
 *   <li>Enum: its ordinal in 1 byte, so constants may only be appended.
 *   <li>{@code String} (UTF-8) and {@code ByteBuf}: a 4-byte length, then the bytes.
 *   <li>{@code List}: a 4-byte count, then the elements.
 *   <li>Record: its components in order.
 *   <li>Sealed interface: the record's {@link TypeId} in 1 byte, then the record.
 * </ul>
 *
 * A decoded {@code ByteBuf} is a slice of the input, and is valid only as long as the input is.
 */
public final class Codec<T> {
  private final Class<T> type;
  private final EncodingOptions options;
  private final MethodHandle writer;
  private final MethodHandle reader;
  private final Map<Integer, Codec<T>> otherVersions = new ConcurrentHashMap<>();

  Codec(Class<T> type, EncodingOptions options) {
    Encoding encoding = Encoding.derive(type, options).erase();
    this.options = options;
    this.type = type;
    this.writer = encoding.writer();
    this.reader = encoding.reader();
  }

  /**
   * Derives the codec of a public record or sealed interface in the current schema version. Slow:
   * keep it in a constant.
   */
  public static <T> Codec<T> of(Class<T> type) {
    return new Codec<>(type, EncodingOptions.CURRENT);
  }

  /** Returns the codec for a peer that uses {@code version}. It is derived only once. */
  public Codec<T> forVersion(int version) {
    return version == getVersion()
        ? this
        : otherVersions.computeIfAbsent(
            version, unused -> new Codec<>(type, new EncodingOptions(version, false)));
  }

  public int getVersion() {
    return options.version();
  }

  /**
   * Derives the encodings of all records of sealed interfaces in this type now. Otherwise the first
   * use of each derives it, which delays an event loop by milliseconds. Thread-safe.
   */
  public void deriveVariants() {
    Union.deriveVariants(type, options);
  }

  /**
   * Appends {@code value} to {@code output}. Does not move the indexes of buffers in it.
   *
   * @throws UnsupportedValueException if this version lacks a variant in {@code value}, or an enum
   *     constant that has no fallback
   */
  public void encode(T value, ByteBuf output) {
    try {
      writer.invokeExact(output, (Object) value);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot encode " + type.getSimpleName(), e);
    }
  }

  /** Returns {@code value} in a new heap buffer, which needs no release. */
  public ByteBuf encode(T value) {
    ByteBuf output = Unpooled.buffer();
    encode(value, output);
    return output;
  }

  /**
   * Consumes all readable bytes of {@code input} as one value.
   *
   * @throws MalformedDataException if they are not exactly one valid value
   */
  public T decode(ByteBuf input) {
    int length = input.readableBytes();
    Object value;
    try {
      value = (Object) reader.invokeExact(input);
    } catch (Error e) {
      throw e;
    } catch (IndexOutOfBoundsException e) {
      throw new MalformedDataException(
          "malformed %s: the input of %d bytes is truncated"
              .formatted(type.getSimpleName(), length),
          e);
    } catch (Throwable e) {
      throw new MalformedDataException(
          "malformed %s: %s".formatted(type.getSimpleName(), e.getMessage()), e);
    }
    if (input.isReadable()) {
      throw new MalformedDataException(
          "malformed %s: %d trailing bytes".formatted(type.getSimpleName(), input.readableBytes()));
    }
    return type.cast(value);
  }
}
