package io.orderbus.broker.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.orderbus.protocol.log.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class EntryRingTest {
  private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(false);
  private final EntryRing ring = new EntryRing(allocator);
  private final List<byte[]> expectedEntries = new ArrayList<>();
  private long expectedFirstIndex = 1;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void matchesListUnderRandomAppendsAndRemovals(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    for (int round = 0; round < 12; round++) {
      int appendPercent = random.nextInt(30, 90);
      for (int step = 0; step < 1500; step++) {
        if (expectedEntries.isEmpty() || random.nextInt(100) < appendPercent) {
          addEntry(random, drawLength(random));
        } else if (random.nextInt(4) == 0) {
          removeLast();
        } else {
          removeFirst();
        }
        verifyIndexesAndMemory();
      }
      verifyContents();
      if (round % 4 == 3) {
        removeAll();
        expectedFirstIndex += random.nextLong(1L << 40);
        ring.restartAt(expectedFirstIndex);
      }
    }
  }

  @Test
  void packsSmallEntriesIntoChunksWithLittleUnusedSpace() {
    SplittableRandom random = new SplittableRandom(1);
    int entryCount = 50_000;
    int length = 100;
    int allocationCount = 0;
    for (int count = 0; count < entryCount; count++) {
      long oldBytes = getAllocatedBytes();
      addEntry(random, length);
      allocationCount += getAllocatedBytes() > oldBytes ? 1 : 0;
    }

    assertThat(allocationCount).isLessThan(entryCount / 100);
    assertThat(getAllocatedBytes()).isLessThan(9L * entryCount * length / 8);
    verifyContents();
    removeAll();
  }

  @Test
  void keepsViewValidWhileOtherEntriesOfItsChunkAreRemoved() {
    SplittableRandom random = new SplittableRandom(1);
    for (int count = 0; count < 1000; count++) {
      addEntry(random, 100);
    }
    long index = ring.getLastIndex() - 1;
    Entry view = ring.get(index);
    byte[] expectedBytes = ByteBufUtil.getBytes(view.bytes());

    removeLast();
    while (ring.getFirstIndex() < index) {
      removeFirst();
    }
    for (int count = 0; count < 2000; count++) {
      addEntry(random, 100);
    }

    assertThat(ByteBufUtil.getBytes(view.bytes())).isEqualTo(expectedBytes);
    removeAll();
  }

  @Test
  void stopsCountingARemovedEntryThatIsStillShared() {
    addEntry(new SplittableRandom(1), 100_000);
    byte[] expectedBytes = expectedEntries.getFirst();
    Entry entry = ring.get(1);
    entry.bytes().retain();

    removeFirst();

    assertThat(entry.isShared()).isTrue();
    assertThat(ring.getMemoryBytes()).isZero();
    assertThat(entry.bytes()).isEqualTo(Unpooled.wrappedBuffer(expectedBytes));
    assertThat(entry.bytes().release()).isTrue();
  }

  /** Returns mostly small lengths, some around the limit for packing, and a few above a chunk. */
  private static int drawLength(SplittableRandom random) {
    int permille = random.nextInt(1000);
    int maxLength = permille < 3 ? 400 << 10 : permille < 50 ? 40 << 10 : 500;
    return random.nextInt(Entry.HEADER_BYTES, maxLength);
  }

  private void addEntry(SplittableRandom random, int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    ring.addLast(new Entry(Unpooled.wrappedBuffer(bytes).setInt(0, length)));
    expectedEntries.add(bytes);
  }

  private void removeFirst() {
    ring.removeFirst();
    expectedEntries.removeFirst();
    expectedFirstIndex++;
  }

  private void removeLast() {
    ring.removeLast();
    expectedEntries.removeLast();
  }

  private void removeAll() {
    while (!expectedEntries.isEmpty()) {
      removeFirst();
    }
    verifyIndexesAndMemory();
    assertThat(getAllocatedBytes()).as("leaked bytes").isZero();
  }

  private void verifyIndexesAndMemory() {
    assertThat(ring.getFirstIndex()).isEqualTo(expectedFirstIndex);
    assertThat(ring.getLastIndex()).isEqualTo(expectedFirstIndex + expectedEntries.size() - 1);
    assertThat(ring.getMemoryBytes())
        .isEqualTo(getAllocatedBytes() + (long) EntryRing.SLOT_BYTES * expectedEntries.size());
  }

  private void verifyContents() {
    long index = expectedFirstIndex;
    for (byte[] expectedBytes : expectedEntries) {
      assertThat(ring.getLength(index)).isEqualTo(expectedBytes.length);
      assertThat(ring.get(index++).bytes()).isEqualTo(Unpooled.wrappedBuffer(expectedBytes));
    }
  }

  private long getAllocatedBytes() {
    return allocator.metric().usedHeapMemory();
  }
}
