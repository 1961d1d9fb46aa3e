package io.orderbus.rig.history;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * An unbounded array of longs, initially zero, in a memory-mapped file that threads and processes
 * share. Reads have acquire and writes have release semantics.
 *
 * <p>Mapping and unmapping take a lock of the whole process, which stalls the load generator. So
 * the file is sparse and mapped once for its expected length, and a mapping that is outgrown anyway
 * stays until the array is unreachable.
 */
public final class MappedLongArray {
  private static final long FORMAT_VERSION = 1;
  private static final long MIN_MAPPING_BYTES = 1 << 16;
  private static final long ELEMENTS_PER_PAGE = 4096 / Long.BYTES;
  private static final VarHandle ELEMENTS = ValueLayout.JAVA_LONG.arrayElementVarHandle();

  private final Path file;
  private final Arena arena = Arena.ofAuto();
  private volatile MemorySegment mapping = MemorySegment.NULL;

  /** Opens {@code file}, and creates it if it does not exist. */
  public MappedLongArray(Path file, long expectedLength) {
    this.file = file;
    MemorySegment initialMapping = getMapping(expectedLength);
    long version = (long) ELEMENTS.compareAndExchange(initialMapping, 0L, 0L, 0L, FORMAT_VERSION);
    if (version != 0 && version != FORMAT_VERSION) {
      throw new IllegalStateException(
          "%s has version=%d, expected %d".formatted(file, version, FORMAT_VERSION));
    }
  }

  /** Takes the page faults of a range of elements now, and changes no value. */
  void makeResident(long fromIndex, long toIndex) {
    for (long index = fromIndex; index < toIndex; index += ELEMENTS_PER_PAGE) {
      long _ = (long) ELEMENTS.getAndAdd(getMapping(index), (long) Long.BYTES, index, 0L);
    }
  }

  public long get(long index) {
    return (long) ELEMENTS.getAcquire(getMapping(index), (long) Long.BYTES, index);
  }

  public void set(long index, long value) {
    ELEMENTS.setRelease(getMapping(index), (long) Long.BYTES, index, value);
  }

  public boolean compareAndSet(long index, long expectedValue, long value) {
    return (boolean)
        ELEMENTS.compareAndSet(getMapping(index), (long) Long.BYTES, index, expectedValue, value);
  }

  private MemorySegment getMapping(long index) {
    MemorySegment current = mapping;
    long requiredBytes = (index + 2) * Long.BYTES;
    return requiredBytes <= current.byteSize() ? current : growMapping(requiredBytes);
  }

  /** Readers access only indexes that were written, so only a writer extends the file. */
  private MemorySegment growMapping(long requiredBytes) {
    long sizeBytes = Math.max(MIN_MAPPING_BYTES, Long.highestOneBit(requiredBytes) * 2);
    try (FileChannel channel =
        FileChannel.open(
            file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      MemorySegment grown = channel.map(FileChannel.MapMode.READ_WRITE, 0, sizeBytes, arena);
      mapping = grown;
      return grown;
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot map %d bytes of %s".formatted(sizeBytes, file), e);
    }
  }
}
