package io.orderbus.transport.simulated;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledHeapByteBuf;

/** Allocates heap buffers, and sums the initial capacities of those that are not released. */
final class CountingAllocator extends AbstractByteBufAllocator {
  private long allocatedBytes;

  CountingAllocator() {
    super(/* preferDirect= */ false);
  }

  long getAllocatedBytes() {
    return allocatedBytes;
  }

  @Override
  public boolean isDirectBufferPooled() {
    return false;
  }

  @Override
  protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
    allocatedBytes += initialCapacity;
    return new UnpooledHeapByteBuf(this, initialCapacity, maxCapacity) {
      // A pool would have given a released buffer, and its indexes, to another user.
      @Override
      public boolean isReadable() {
        ensureAccessible();
        return super.isReadable();
      }

      @Override
      protected void deallocate() {
        allocatedBytes -= initialCapacity;
        super.deallocate();
      }
    };
  }

  @Override
  protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
    return newHeapBuffer(initialCapacity, maxCapacity);
  }
}
