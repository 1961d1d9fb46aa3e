package io.orderbus.server;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandleProxies;
import java.util.BitSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Linux's system calls for scheduling, of which glibc before 2.41 wraps only some. A call that
 * fails changes nothing, which is harmless: its thread has probably exited.
 */
public class SchedulerCalls {
  /** libc's {@code syscall}, with the arguments of {@code sched_getaffinity}. */
  public interface AffinityCall {
    long call(long number, long threadId, long maskBytes, MemorySegment mask);
  }

  /** libc's {@code syscall}, with the arguments of {@code sched_getattr}. */
  public interface AttributeCall {
    long call(long number, long threadId, MemorySegment attributes, long sizeOrFlags, long flags);
  }

  private record Numbers(
      int setAffinity, int getAffinity, int setAttributes, int getAttributes, int getThreadId) {}

  private static final Map<String, Numbers> NUMBERS_BY_PLATFORM =
      Map.of(
          "Linux amd64", new Numbers(203, 204, 314, 315, 186),
          "Linux aarch64", new Numbers(122, 123, 274, 275, 178));
  private static final String PLATFORM =
      System.getProperty("os.name") + " " + System.getProperty("os.arch");
  private static final int MASK_WORD_COUNT = 64;

  // The layout of struct sched_attr.
  private static final int ATTRIBUTE_BYTES = 48;
  private static final int POLICY_OFFSET = 4;
  private static final int NICE_OFFSET = 16;
  private static final int RUNTIME_OFFSET = 24;
  private static final int SCHED_OTHER = 0;

  private final Numbers numbers;
  private final AffinityCall affinityCall =
      link(
          AffinityCall.class,
          FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS));
  private final AttributeCall attributeCall =
      link(
          AttributeCall.class,
          FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG));

  /** Requires a platform for which {@link #find} returns a value. */
  SchedulerCalls() {
    this.numbers = Objects.requireNonNull(NUMBERS_BY_PLATFORM.get(PLATFORM));
  }

  /** Returns nothing on another operating system or architecture. */
  static Optional<SchedulerCalls> find() {
    return NUMBERS_BY_PLATFORM.containsKey(PLATFORM)
        ? Optional.of(new SchedulerCalls())
        : Optional.empty();
  }

  int getCurrentThreadId() {
    return (int) affinityCall.call(numbers.getThreadId, 0, 0, MemorySegment.NULL);
  }

  BitSet getCores(int threadId) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocate(JAVA_LONG, MASK_WORD_COUNT);
      affinityCall.call(numbers.getAffinity, threadId, mask.byteSize(), mask);
      return BitSet.valueOf(mask.toArray(JAVA_LONG));
    }
  }

  void setCores(int threadId, BitSet cores) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocateFrom(JAVA_LONG, cores.toLongArray());
      affinityCall.call(numbers.setAffinity, threadId, mask.byteSize(), mask);
    }
  }

  /**
   * Does nothing if an operator has given the thread another policy than the default one.
   *
   * @param minNiceValue replaces a lower nice value
   * @param sliceNanos 0 for the default; Linux before 6.12 ignores it
   */
  void setPriority(int threadId, int minNiceValue, long sliceNanos) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTE_BYTES, Long.BYTES);
      if (attributeCall.call(numbers.getAttributes, threadId, attributes, ATTRIBUTE_BYTES, 0) == 0
          && attributes.get(JAVA_INT, POLICY_OFFSET) == SCHED_OTHER) {
        int niceValue = Math.max(minNiceValue, attributes.get(JAVA_INT, NICE_OFFSET));
        attributes.set(JAVA_INT, NICE_OFFSET, niceValue);
        attributes.set(JAVA_LONG, RUNTIME_OFFSET, sliceNanos);
        attributeCall.call(numbers.setAttributes, threadId, attributes, 0, 0);
      }
    }
  }

  private static <T> T link(Class<T> type, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return MethodHandleProxies.asInterfaceInstance(
        type,
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("syscall"),
            descriptor,
            Linker.Option.firstVariadicArg(1)));
  }
}
