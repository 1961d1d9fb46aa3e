package io.orderbus.transport.netty;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelConfig;
import io.netty.channel.FixedRecvByteBufAllocator;
import java.util.Arrays;

/**
 * Gives all sockets of an event loop the same few buffers to read, decrypt and encrypt into, so
 * that they stay in the CPU cache. Netty's pool returns its least recently used buffer instead.
 * Confined to the loop's thread.
 */
final class SocketBuffers extends AbstractByteBufAllocator {
  static final int CAPACITY_BYTES = 256 << 10;

  /** Three are in use at once. A full socket or a handshake can keep one for longer. */
  static final int BUFFER_COUNT = 4;

  private final ByteBufAllocator pool;
  private final ByteBuf[] buffers = new ByteBuf[BUFFER_COUNT];

  SocketBuffers(ByteBufAllocator pool) {
    super(/* preferDirect= */ true);
    this.pool = pool;
    Arrays.setAll(buffers, index -> pool.directBuffer(CAPACITY_BYTES));
  }

  void configureChannel(ChannelConfig config) {
    config.setAllocator(this);
    config.setRecvByteBufAllocator(new FixedRecvByteBufAllocator(CAPACITY_BYTES));
  }

  void release() {
    Arrays.stream(buffers).forEach(ByteBuf::release);
  }

  @Override
  public boolean isDirectBufferPooled() {
    return true;
  }

  @Override
  protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
    if (initialCapacity <= CAPACITY_BYTES && CAPACITY_BYTES <= maxCapacity) {
      for (ByteBuf buffer : buffers) {
        if (buffer.refCnt() == 1) {
          return buffer.clear().retain();
        }
      }
    }
    return pool.directBuffer(initialCapacity, maxCapacity);
  }

  @Override
  protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
    return pool.heapBuffer(initialCapacity, maxCapacity);
  }
}
