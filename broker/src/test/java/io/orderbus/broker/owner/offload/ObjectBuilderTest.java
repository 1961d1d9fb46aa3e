package io.orderbus.broker.owner.offload;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.EntryType;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ObjectBuilderTest {
  private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(false);
  private final ObjectBuilder builder = new ObjectBuilder(allocator);

  @Test
  void keepsSharedAndCopiedEntriesInOrderAndWhole() {
    SplittableRandom random = new SplittableRandom(1);
    for (long index = 1; index <= 200; index++) {
      addEntry(index, random.nextInt(50_000), random.nextBoolean());
    }

    CompositeByteBuf entries = (CompositeByteBuf) builder.takeEntries();

    List<Long> indexes = new ArrayList<>();
    for (ByteBuf component : entries.decompose(0, entries.readableBytes())) {
      while (component.isReadable()) {
        indexes.add(Entry.read(component).verify().getIndex());
      }
    }
    assertThat(indexes).hasSize(200).isSorted().doesNotHaveDuplicates();
    entries.release();
    assertThat(allocator.metric().usedHeapMemory()).isZero();
    assertThat(builder.takeEntries().isReadable()).isFalse();
  }

  @Test
  void needsOneChunkForSmallEntriesBetweenSharedOnes() {
    for (long index = 1; index <= 20; index += 2) {
      addEntry(index, 100_000, true);
      addEntry(index + 1, 100, false);
    }

    assertThat(allocator.metric().usedHeapMemory()).isLessThan(1_200_000);
  }

  private void addEntry(long index, int bodyBytes, boolean isShared) {
    ByteBuf body = Unpooled.wrappedBuffer(new byte[bodyBytes]);
    Entry original = Entry.create(allocator, EntryType.DATA, index, 0, 0, 0, body);
    Entry entry = isShared ? original.copyForSharing(allocator) : original.copy(allocator);
    builder.addEntry(entry);
    original.bytes().release();
    assertThat(entry.bytes().release()).isEqualTo(!isShared);
  }
}
