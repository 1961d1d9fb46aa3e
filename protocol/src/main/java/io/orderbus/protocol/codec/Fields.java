package io.orderbus.protocol.codec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.orderbus.protocol.MalformedDataException;
import java.lang.reflect.RecordComponent;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Writes and reads each kind of field. {@link Encoding} finds these methods by name. */
final class Fields {
  private Fields() {}

  static void writeBoolean(ByteBuf output, boolean value) {
    output.writeBoolean(value);
  }

  static boolean readBoolean(ByteBuf input) {
    int value = input.readUnsignedByte();
    if (value > 1) {
      throw new MalformedDataException("boolean value=%d is not 0 or 1".formatted(value));
    }
    return value == 1;
  }

  static void writeInt(ByteBuf output, int value) {
    output.writeInt(value);
  }

  static int readInt(ByteBuf input) {
    return input.readInt();
  }

  static void writeLong(ByteBuf output, long value) {
    output.writeLong(value);
  }

  static long readLong(ByteBuf input) {
    return input.readLong();
  }

  static void writeString(ByteBuf output, String value) {
    output.writeInt(ByteBufUtil.utf8Bytes(value));
    ByteBufUtil.writeUtf8(output, value);
  }

  /**
   * Decodes an array: a controller's C1 compiler does not inline a buffer's calls for each byte.
   */
  static String readString(ByteBuf input) {
    byte[] bytes = new byte[readLength(input)];
    input.readBytes(bytes);
    String value = new String(bytes, StandardCharsets.UTF_8);
    // The decoder replaces each invalid sequence with this character.
    if (value.indexOf('\uFFFD') >= 0
        && !ByteBufUtil.isText(Unpooled.wrappedBuffer(bytes), StandardCharsets.UTF_8)) {
      throw new MalformedDataException(
          "string of %d bytes is not valid UTF-8".formatted(bytes.length));
    }
    return value;
  }

  static void writeBytes(ByteBuf output, ByteBuf value) {
    output.writeInt(value.readableBytes());
    output.writeBytes(value, value.readerIndex(), value.readableBytes());
  }

  static ByteBuf readBytes(ByteBuf input) {
    return input.readSlice(readLength(input));
  }

  static void writeEnum(EnumTable table, ByteBuf output, Enum<?> value) {
    output.writeByte(table.getEncodedOrdinal(value));
  }

  static Enum<?> readEnum(EnumTable table, ByteBuf input) {
    return table.getConstant(input.readUnsignedByte());
  }

  static void checkFallback(
      RecordComponent component, Object fallback, EncodingOptions options, Object value) {
    if (!fallback.equals(value)) {
      throw new UnsupportedValueException(
          component.getDeclaringRecord().getSimpleName() + "." + component.getName(),
          options.version());
    }
  }

  static List<?> omitLaterVariants(EncodingOptions options, List<?> values) {
    return values.stream().filter(value -> options.includes(value.getClass())).toList();
  }

  static void writeList(Encoding element, ByteBuf output, List<?> values) throws Throwable {
    output.writeInt(values.size());
    for (Object value : values) {
      element.writer().invokeExact(output, value);
    }
  }

  static List<?> readList(Encoding element, ByteBuf input) throws Throwable {
    List<Object> values = new ArrayList<>();
    for (int remaining = readLength(input); remaining > 0; remaining--) {
      values.add((Object) element.reader().invokeExact(input));
    }
    return List.copyOf(values);
  }

  static void writeUnion(Union union, ByteBuf output, Object value) throws Throwable {
    Union.Variant variant = union.getVariant(value.getClass());
    output.writeByte(variant.getTypeId());
    variant.getEncoding().writer().invokeExact(output, value);
  }

  static Object readUnion(Union union, ByteBuf input) throws Throwable {
    return (Object)
        union.getVariant(input.readUnsignedByte()).getEncoding().reader().invokeExact(input);
  }

  private static int readLength(ByteBuf input) {
    int length = input.readInt();
    if (length < 0 || length > input.readableBytes()) {
      throw new MalformedDataException(
          "length=%d is outside the %d remaining bytes".formatted(length, input.readableBytes()));
    }
    return length;
  }
}
