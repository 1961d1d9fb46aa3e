package io.orderbus.rig.environment;

import java.lang.foreign.Arena;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Keeps the kernel's next free pages backed by the hypervisor. A virtual machine's first write to
 * any other free page takes about 15 µs, which a run's objects and histories would pay 100,000
 * times a second. So this writes the run's memory in advance, and frees it as fast as it is
 * consumed.
 */
public final class MemoryBallast {
  private static final long CHUNK_BYTES = 64 << 20;

  /** Lasts for many polls at 1 GB/s, but not until the hypervisor reclaims the pages. */
  private static final long RELEASE_AHEAD_BYTES = 96 << 20;

  private static final long POLL_INTERVAL_NANOS = 10_000_000;

  private MemoryBallast() {}

  /**
   * Writes {@code expectedBytes}, or most of the free memory, and starts the thread that frees it.
   */
  public static void start(long expectedBytes) {
    long chunkCount = Math.min(expectedBytes, readFreeBytes() / 5 * 4) / CHUNK_BYTES;
    List<Arena> chunks =
        LongStream.range(0, chunkCount).parallel().mapToObj(_ -> allocateChunk()).toList();
    long minFreeBytes = readFreeBytes() + RELEASE_AHEAD_BYTES;
    Thread.ofPlatform()
        .daemon()
        .name("memory-ballast")
        .start(() -> releaseChunks(chunks, minFreeBytes));
  }

  @SuppressWarnings("MustBeClosedChecker") // releaseChunks closes it.
  private static Arena allocateChunk() {
    Arena arena = Arena.ofShared();
    arena.allocate(CHUNK_BYTES).fill((byte) 1);
    return arena;
  }

  private static void releaseChunks(List<Arena> chunks, long minFreeBytes) {
    for (Arena chunk : chunks) {
      while (readFreeBytes() >= minFreeBytes) {
        Polling.sleepUntil(System.nanoTime() + POLL_INTERVAL_NANOS);
      }
      chunk.close();
    }
  }

  private static long readFreeBytes() {
    return ProcFiles.readRow("/proc/meminfo", "MemFree:").getFirst() << 10;
  }
}
