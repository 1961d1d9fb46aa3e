package io.orderbus.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;

/**
 * Makes all connections of an event loop read into one buffer, once each per iteration. The buffer
 * stays in the CPU cache, and its size bounds how long one connection delays the others.
 */
final class SharedReadBuffer extends DefaultMaxMessagesRecvByteBufAllocator {
  static final int CAPACITY_BYTES = 256 << 10;

  private final ByteBuf buffer;

  SharedReadBuffer(ByteBufAllocator allocator) {
    super(/* maxMessagesPerRead= */ 1);
    buffer = allocator.directBuffer(CAPACITY_BYTES, CAPACITY_BYTES);
  }

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public int guess() {
        return CAPACITY_BYTES;
      }

      @Override
      public ByteBuf allocate(ByteBufAllocator unused) {
        return buffer.clear().retain();
      }
    };
  }

  void release() {
    buffer.release();
  }
}
