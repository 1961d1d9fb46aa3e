package io.orderbus.cli.server;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandleProxies;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/**
 * Keeps the threads that run for milliseconds out of the event loop's way: they get a lower
 * priority, and may not use the first core of the process. Linux would otherwise queue the loop
 * behind them for a whole time slice. See journal/background-threads.md.
 */
public final class BackgroundThreads {
  /** {@code sched_getaffinity} or {@code sched_setaffinity}. */
  public interface AffinityFunction {
    int call(int threadId, long maskBytes, MemorySegment mask);
  }

  /** {@code setpriority}. */
  public interface PriorityFunction {
    int call(int idType, int threadId, int niceValue);
  }

  /** The compilers, the collectors, the carriers of the object transfers, and long disk reads. */
  private static final Pattern NAMES =
      Pattern.compile("C[12] Compiler.*|ZWorker.*|ForkJoinPool-.*|scrub|read-background");

  /**
   * A tenth of a normal thread's weight. A safepoint or a lock can make the loop wait for such a
   * thread, so it must not starve.
   */
  private static final int NICE_VALUE = 10;

  private static final int PRIO_PROCESS = 0;
  private static final int MASK_WORD_COUNT = 64;
  private static final Path THREAD_DIRECTORY = Path.of("/proc/self/task");

  private final AffinityFunction getAffinity =
      link(AffinityFunction.class, "sched_getaffinity", JAVA_INT, JAVA_LONG, ADDRESS);
  private final AffinityFunction setAffinity =
      link(AffinityFunction.class, "sched_setaffinity", JAVA_INT, JAVA_LONG, ADDRESS);
  private final PriorityFunction setPriority =
      link(PriorityFunction.class, "setpriority", JAVA_INT, JAVA_INT, JAVA_INT);
  private final Set<String> knownThreadIds = new HashSet<>();
  private BitSet knownCores = new BitSet();

  BackgroundThreads() {}

  /** Updates the threads every second, since the JVM starts some on demand. Only on Linux. */
  static void startUpdating() {
    if (Files.isDirectory(THREAD_DIRECTORY)) {
      var _ =
          Executors.newSingleThreadScheduledExecutor(
                  Thread.ofPlatform().name("thread-priorities").daemon().factory())
              .scheduleWithFixedDelay(
                  new BackgroundThreads()::updateThreads, 0, 1, TimeUnit.SECONDS);
    }
  }

  /** A call that fails changes nothing, which is harmless: its thread has probably exited. */
  void updateThreads() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocate(JAVA_LONG, MASK_WORD_COUNT);
      getAffinity.call((int) ProcessHandle.current().pid(), mask.byteSize(), mask);
      BitSet cores = BitSet.valueOf(mask.toArray(JAVA_LONG));
      if (!cores.equals(knownCores)) {
        knownCores = (BitSet) cores.clone();
        knownThreadIds.clear();
      }
      if (cores.cardinality() > 2) {
        cores.clear(cores.nextSetBit(0));
      }
      MemorySegment backgroundMask = arena.allocateFrom(JAVA_LONG, cores.toLongArray());
      File directory = THREAD_DIRECTORY.toFile();
      Set<String> threadIds = Set.of(Objects.requireNonNullElse(directory.list(), new String[0]));
      knownThreadIds.retainAll(threadIds);
      for (String threadId : threadIds) {
        if (knownThreadIds.add(threadId) && isBackgroundThread(threadId)) {
          setPriority.call(PRIO_PROCESS, Integer.parseInt(threadId), NICE_VALUE);
          setAffinity.call(Integer.parseInt(threadId), backgroundMask.byteSize(), backgroundMask);
        }
      }
    }
  }

  private static boolean isBackgroundThread(String threadId) {
    try {
      Path nameFile = THREAD_DIRECTORY.resolve(threadId, "comm");
      return NAMES.matcher(Files.readString(nameFile).strip()).matches();
    } catch (IOException _) {
      return false;
    }
  }

  private static <T> T link(Class<T> type, String name, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return MethodHandleProxies.asInterfaceInstance(
        type,
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters)));
  }
}
