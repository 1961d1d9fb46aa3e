package io.orderbus.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class SocketBuffersTest {
  private final UnpooledByteBufAllocator pool = new UnpooledByteBufAllocator(true);
  private final SocketBuffers buffers = new SocketBuffers(pool);

  @AfterEach
  void verifyMemoryIsFreed() {
    buffers.release();
    assertThat(pool.metric().usedDirectMemory()).isZero();
  }

  @Test
  void reusesReleasedBufferWithoutItsContent() {
    ByteBuf first = buffers.directBuffer(100).writeInt(1);
    first.release();

    ByteBuf second = buffers.directBuffer(200);

    assertThat(second).isSameAs(first);
    assertThat(second.readableBytes()).isZero();
    second.release();
  }

  @Test
  void neverReturnsBufferThatIsInUse() {
    List<Integer> values = IntStream.range(0, 2 * SocketBuffers.BUFFER_COUNT).boxed().toList();

    List<ByteBuf> allocated =
        values.stream().map(value -> buffers.directBuffer().writeInt(value)).toList();

    assertThat(allocated).map(ByteBuf::readInt).isEqualTo(values);
    allocated.forEach(ByteBuf::release);
  }
}
