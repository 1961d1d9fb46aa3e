package io.orderbus.client.internal.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.UnpooledByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class WriteQueueTest {
  /** The first and the spare chunk, and the unused part of the last one. */
  private static final int MAX_OVERHEAD_BYTES = 3 * (64 << 10);

  private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(false);
  private final WriteQueue queue = new WriteQueue(allocator);
  private final List<ByteBuffer> expectedWrites = new ArrayList<>();

  /**
   * The cursor follows the first {@link #passedCount} writes, like the end of the transmitted ones.
   */
  private final WriteCursor cursor = new WriteCursor();

  private int passedCount;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void matchesListUnderRandomAdditionsAndRemovals(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    for (int step = 0; step < 10_000; step++) {
      if (passedCount == 0) {
        cursor.moveTo(queue.getFirst());
      }
      assertThat(cursor.findWrite()).isEqualTo(passedCount < expectedWrites.size());
      int percent = random.nextInt(100);
      if (percent < 35) {
        addWrite(random);
      } else if (percent < 67 && passedCount < expectedWrites.size()) {
        assertThat(cursor.slice(cursor.getLength())).isEqualTo(expectedWrites.get(passedCount++));
        cursor.skipWrite();
      } else if (percent < 99 && passedCount > 0) {
        WriteCursor first = queue.getFirst();
        assertThat(first.slice(first.getLength())).isEqualTo(expectedWrites.remove(0));
        queue.removeFirst();
        passedCount--;
      } else if (percent == 99) {
        queue.removeFrom(cursor);
        expectedWrites.subList(passedCount, expectedWrites.size()).clear();
      }
      assertThat(queue.isEmpty()).isEqualTo(expectedWrites.isEmpty());
      long byteCount = expectedWrites.stream().mapToLong(ByteBuffer::remaining).sum();
      assertThat(allocator.metric().usedHeapMemory())
          .isLessThanOrEqualTo(2 * byteCount + MAX_OVERHEAD_BYTES);
    }
    queue.clear();
    assertThat(allocator.metric().usedHeapMemory()).as("leaked bytes").isZero();
  }

  /** Most writes are small. Some leave much of a chunk unused, and a few need their own. */
  private void addWrite(SplittableRandom random) {
    int percent = random.nextInt(100);
    int maxLength = percent < 2 ? 400 << 10 : percent < 10 ? 40 << 10 : 500;
    byte[] bytes = new byte[random.nextInt(WriteFormat.HEADER_BYTES, maxLength)];
    random.nextBytes(bytes);
    ByteBuffer write = ByteBuffer.wrap(bytes).putInt(WriteFormat.LENGTH, bytes.length);
    queue.addWrite(write);
    expectedWrites.add(write);
  }
}
