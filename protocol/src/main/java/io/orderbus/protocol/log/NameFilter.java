package io.orderbus.protocol.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;

/** A Bloom filter of producer names. */
public record NameFilter(ByteBuf bits) {
  private static final int HASH_COUNT = 11;
  private static final long MIXING_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** Gives about one false positive in a billion names. */
  private static final int INITIAL_BYTES_PER_NAME = 8;

  /** The hash of a name, which selects its bits in a filter of any size. */
  public record Hash(long start, long step) {
    public static Hash of(String name) {
      UUID digest = UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8));
      return new Hash(digest.getMostSignificantBits(), digest.getLeastSignificantBits());
    }

    private int getBitIndex(int hashIndex, int byteCount) {
      // Without mixing, the bits of different names are correlated in a small filter.
      long value = start + hashIndex * step;
      return Math.floorMod(
          ((value ^ (value >>> 32)) * MIXING_MULTIPLIER) >>> 32, byteCount * Byte.SIZE);
    }
  }

  /** Copies {@code bits}, since a filter outlives the entry from which it was decoded. */
  public NameFilter {
    if (Integer.bitCount(bits.readableBytes()) != 1) {
      throw new IllegalArgumentException(
          "the size of a name filter is no power of two: " + bits.readableBytes());
    }
    bits = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(bits));
  }

  /** Returns the filter of {@code names}, which is not empty. */
  public static NameFilter of(List<String> names) {
    byte[] bits = new byte[Integer.highestOneBit(2 * INITIAL_BYTES_PER_NAME * names.size() - 1)];
    for (String name : names) {
      Hash hash = Hash.of(name);
      for (int hashIndex = 0; hashIndex < HASH_COUNT; hashIndex++) {
        int bitIndex = hash.getBitIndex(hashIndex, bits.length);
        bits[bitIndex / Byte.SIZE] |= getMask(bitIndex);
      }
    }
    return new NameFilter(Unpooled.wrappedBuffer(bits));
  }

  public int getByteCount() {
    return bits.readableBytes();
  }

  /** Returns false only if the name of {@code hash} is not in the filter. */
  public boolean mayContain(Hash hash) {
    for (int hashIndex = 0; hashIndex < HASH_COUNT; hashIndex++) {
      int bitIndex = hash.getBitIndex(hashIndex, getByteCount());
      if ((bits.getByte(bitIndex / Byte.SIZE) & getMask(bitIndex)) == 0) {
        return false;
      }
    }
    return true;
  }

  /** Returns a filter of the same names, with half the size and more false positives. */
  public NameFilter halveSize() {
    byte[] halved = new byte[getByteCount() / 2];
    for (int index = 0; index < halved.length; index++) {
      halved[index] = (byte) (bits.getByte(index) | bits.getByte(halved.length + index));
    }
    return new NameFilter(Unpooled.wrappedBuffer(halved));
  }

  private static byte getMask(int bitIndex) {
    return (byte) (1 << (bitIndex % Byte.SIZE));
  }
}
