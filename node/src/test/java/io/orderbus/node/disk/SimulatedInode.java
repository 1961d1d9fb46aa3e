package io.orderbus.node.disk;

import static io.orderbus.node.disk.Disk.BLOCK_BYTES;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/** The visible and the durable contents of a simulated file. Blocks are immutable and shared. */
final class SimulatedInode {
  private static final int SECTOR_BYTES = 512;
  private static final byte[] ZERO_BLOCK = new byte[BLOCK_BYTES];

  private final NavigableMap<Long, byte[]> blocks = new TreeMap<>();
  private final NavigableMap<Long, byte[]> durableBlocks = new TreeMap<>();
  private final NavigableSet<Long> dirtyBlocks = new TreeSet<>();
  private long size;
  private long durableSize;

  long getSize() {
    return size;
  }

  int read(ByteBuffer destination, long position) {
    long end = Math.min(size, position + destination.remaining());
    for (long next = position; next < end; ) {
      int start = (int) (next % BLOCK_BYTES);
      int length = (int) Math.min(BLOCK_BYTES - start, end - next);
      destination.put(blocks.getOrDefault(next / BLOCK_BYTES, ZERO_BLOCK), start, length);
      next += length;
    }
    return (int) Math.max(0, end - position);
  }

  void write(ByteBuffer source, long position) {
    long end = position + source.remaining();
    for (long next = position; next < end; ) {
      int start = (int) (next % BLOCK_BYTES);
      int length = (int) Math.min(BLOCK_BYTES - start, end - next);
      byte[] block = blocks.getOrDefault(next / BLOCK_BYTES, ZERO_BLOCK).clone();
      source.get(block, start, length);
      putBlock(blocks, next / BLOCK_BYTES, block);
      dirtyBlocks.add(next / BLOCK_BYTES);
      next += length;
    }
    size = Math.max(size, end);
  }

  void truncate(long newSize) {
    if (newSize < size) {
      dirtyBlocks.addAll(blocks.tailMap(newSize / BLOCK_BYTES).keySet());
      dropTail(blocks, newSize);
      size = newSize;
    }
  }

  /** Makes the size and the blocks from {@code start} to {@code end}, exclusive, durable. */
  void sync(long start, long end) {
    var range = dirtyBlocks.subSet(start / BLOCK_BYTES, Math.ceilDiv(end, BLOCK_BYTES));
    range.forEach(index -> putBlock(durableBlocks, index, blocks.getOrDefault(index, ZERO_BLOCK)));
    range.clear();
    durableSize = size;
  }

  /** Like Linux after a failed sync: the bytes stay visible, and no later sync writes them. */
  void markClean() {
    dirtyBlocks.clear();
  }

  /** Keeps none, all or a random subset of the unsynced sectors. */
  void losePower(RandomGenerator random) {
    double keepProbability = new double[] {0, 0.5, 0.9, 1}[random.nextInt(4)];
    for (long index : dirtyBlocks) {
      byte[] block = durableBlocks.getOrDefault(index, ZERO_BLOCK).clone();
      for (int start = 0; start < BLOCK_BYTES; start += SECTOR_BYTES) {
        if (random.nextDouble() < keepProbability) {
          System.arraycopy(
              blocks.getOrDefault(index, ZERO_BLOCK), start, block, start, SECTOR_BYTES);
        }
      }
      putBlock(durableBlocks, index, block);
    }
    if (size > durableSize && random.nextInt(3) == 0) {
      size = random.nextLong(durableSize, size);
    } else if (random.nextDouble() >= keepProbability) {
      size = durableSize;
    }
    durableSize = size;
    dropTail(durableBlocks, size);
    dirtyBlocks.clear();
    blocks.clear();
    blocks.putAll(durableBlocks);
  }

  /** Returns a file with the durable contents of this one. */
  SimulatedInode copyDurableState() {
    SimulatedInode copy = new SimulatedInode();
    copy.blocks.putAll(durableBlocks);
    dropTail(copy.blocks, durableSize);
    copy.durableBlocks.putAll(copy.blocks);
    copy.size = durableSize;
    copy.durableSize = durableSize;
    return copy;
  }

  void flipBit(long position, int bit) {
    for (var contents : Arrays.asList(blocks, durableBlocks)) {
      byte[] block = contents.getOrDefault(position / BLOCK_BYTES, ZERO_BLOCK).clone();
      block[(int) (position % BLOCK_BYTES)] ^= (byte) (1 << bit);
      contents.put(position / BLOCK_BYTES, block);
    }
  }

  /** Returns the position of a random byte in a block that is not all zeros, or -1. */
  long pickWrittenPosition(RandomGenerator random) {
    if (blocks.isEmpty()) {
      return -1;
    }
    long start =
        BLOCK_BYTES
            * blocks.keySet().stream()
                .skip(random.nextInt(blocks.size()))
                .findFirst()
                .orElseThrow();
    return random.nextLong(start, Math.min(size, start + BLOCK_BYTES));
  }

  private static void putBlock(NavigableMap<Long, byte[]> contents, long index, byte[] block) {
    if (Arrays.equals(block, ZERO_BLOCK)) {
      contents.remove(index);
    } else {
      contents.put(index, block);
    }
  }

  private static void dropTail(NavigableMap<Long, byte[]> contents, long newSize) {
    long lastIndex = newSize / BLOCK_BYTES;
    contents.tailMap(lastIndex, false).clear();
    byte[] block = contents.getOrDefault(lastIndex, ZERO_BLOCK).clone();
    Arrays.fill(block, (int) (newSize % BLOCK_BYTES), BLOCK_BYTES, (byte) 0);
    putBlock(contents, lastIndex, block);
  }
}
