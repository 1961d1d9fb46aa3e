package io.orderbus.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.orderbus.protocol.codec.Codec;
import java.util.HexFormat;
import java.util.zip.CRC32C;

/** Conversions between buffers, arrays and hexadecimal literals. No result needs a release. */
public final class Bytes {
  private Bytes() {}

  public static ByteBuf createBuffer() {
    return new UnpooledByteBufAllocator(false, /* disableLeakDetector= */ true).heapBuffer();
  }

  /** Parses hexadecimal digits, and ignores white space. */
  public static ByteBuf parseHex(String hex) {
    return Unpooled.wrappedBuffer(HexFormat.of().parseHex(hex.replaceAll("\\s", "")));
  }

  public static <T> byte[] encode(Codec<T> codec, T value) {
    ByteBuf output = createBuffer();
    codec.encode(value, output);
    return ByteBufUtil.getBytes(output);
  }

  /** Makes the length and the checksum of one batch or entry match its other bytes. */
  public static ByteBuf setLengthAndChecksum(ByteBuf bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(ByteBufUtil.getBytes(bytes, 8, bytes.writerIndex() - 8));
    return bytes.setInt(0, bytes.writerIndex()).setInt(4, (int) checksum.getValue());
  }
}
