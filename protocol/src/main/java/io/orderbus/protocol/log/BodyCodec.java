package io.orderbus.protocol.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.codec.StoredCodec;
import java.util.Map;
import java.util.function.Function;

/**
 * The encoding of a control entry's body: the negated format version as an int32, then the value.
 */
public final class BodyCodec<T> {
  private final StoredCodec<T> codec;
  private final Map<Integer, Function<ByteBuf, T>> olderDecoders;

  BodyCodec(Class<T> type, int formatVersion) {
    this(type, formatVersion, Map.of());
  }

  /** Also reads the versions that are keys of {@code olderDecoders}. */
  BodyCodec(Class<T> type, int formatVersion, Map<Integer, Function<ByteBuf, T>> olderDecoders) {
    this.codec = new StoredCodec<>(type, formatVersion);
    this.olderDecoders = olderDecoders;
  }

  /** Appends {@code value} to {@code output}. */
  public void encode(T value, ByteBuf output) {
    int start = output.writerIndex();
    output.setInt(start, -codec.encode(value, output.writeInt(0)));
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
    if (input.readableBytes() < Integer.BYTES) {
      throw new MalformedDataException("control entry has no format version");
    }
    // Version 1 started with a length or a count, which is never negative.
    int version = Math.max(1, -input.readInt());
    if (codec.supportsFormat(version)) {
      return codec.decode(input, version);
    }
    Function<ByteBuf, T> decoder = olderDecoders.get(version);
    if (decoder == null) {
      throw new MalformedDataException(
          "control entry has format version=%d; this release reads version=%s"
              .formatted(version, codec.formatVersions()));
    }
    return decoder.apply(input);
  }
}
