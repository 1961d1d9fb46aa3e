package io.orderbus.server;

import io.orderbus.protocol.metadata.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/**
 * Keeps Linux from queueing the append path behind a thread that runs for milliseconds. Those
 * background threads get a lower priority, and may not use the first core of the process. All
 * others get a short time slice, with which they preempt when they wake. If the operator has
 * assigned cores to the process, its loaded event loop and socket threads are pinned as {@link
 * CoreLayout} says. See journal/background-threads.md.
 */
final class ThreadScheduling {
  private static final Pattern COMPILER_NAMES = Pattern.compile("C[12] Compiler.*");
  private static final Pattern OPTIMIZING_COMPILER_NAMES = Pattern.compile("C2 Compiler.*");

  /** The threads of the object transfers, and of long disk reads. */
  private static final Pattern TRANSFER_NAMES =
      Pattern.compile("ForkJoinPool-.*|s3-write|scrub|read-background");

  /** Background threads that keep their priority, because they take part in pauses. */
  private static final String COLLECTOR_NAME_PREFIX = "ZWorker";

  private static final String WAL_WRITER_NAME = "wal-writer";

  /** For the compilers, which a safepoint rarely waits for, and for the warm-up. */
  private static final int COMPILER_NICE_VALUE = 10;

  /**
   * The loop stops at each safepoint until every thread in Java code has reached it. At nice 10,
   * that took 46 ms beside a starting JVM; see journal/recovery-load.md.
   */
  private static final int TRANSFER_NICE_VALUE = 5;

  private static final int MIN_NICE_VALUE = -20;
  private static final long SHORT_SLICE_NANOS = 200_000;
  private static final long UPDATE_INTERVAL_MILLIS = 100;
  private static final int PROCESS_ID = (int) ProcessHandle.current().pid();
  private static final Path THREAD_DIRECTORY = Path.of("/proc/self/task");

  private final SchedulerCalls scheduler;
  private final Role role;
  private final List<Integer> ioThreadIds;
  private final Set<String> knownThreadIds = new HashSet<>();
  private CoreLayout layout = new CoreLayout(new BitSet(), false, new BitSet());

  /**
   * @param ioThreadIds those of the event loop, and then of its socket threads
   */
  ThreadScheduling(SchedulerCalls scheduler, Role role, List<Integer> ioThreadIds) {
    this.scheduler = scheduler;
    this.role = role;
    this.ioThreadIds = List.copyOf(ioThreadIds);
  }

  /** Updates the threads periodically, since the JVM starts some on demand. */
  void startUpdating() {
    var firstSample = new PinningPolicy.Sample(System.nanoTime(), 0, 0);
    List<PinningPolicy> policies =
        ioThreadIds.stream().map(_ -> new PinningPolicy(firstSample)).toList();
    long machineCoreCount = countMachineCores();
    Runnable update =
        () ->
            updateThreads(
                role != Role.CONTROLLER
                        && scheduler.getCores(PROCESS_ID).cardinality() < machineCoreCount
                    ? selectPinnedThreads(policies)
                    : new BitSet());
    var _ =
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("thread-scheduling").daemon().factory())
            .scheduleWithFixedDelay(update, 0, UPDATE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /**
   * Lowers the priority of the compilers, of the calling thread, and so of the threads that those
   * start. Call it on the thread of a warm-up, which then yields to other servers on the same
   * cores.
   */
  void prepareWarmUpThread() {
    scheduler.setPriority(scheduler.getCurrentThreadId(), COMPILER_NICE_VALUE, 0);
    lowerPriorities(scheduler, COMPILER_NAMES);
  }

  /**
   * Lowers the priority of C2. In the first seconds it takes a quarter of the CPU time, mostly for
   * code that has by then done its work, and the servers of a host start together.
   */
  static void prepareStart(SchedulerCalls scheduler) {
    lowerPriorities(scheduler, OPTIMIZING_COMPILER_NAMES);
  }

  private static void lowerPriorities(SchedulerCalls scheduler, Pattern compilerNames) {
    listThreadIds().stream()
        .filter(threadId -> compilerNames.matcher(readName(threadId)).matches())
        .forEach(id -> scheduler.setPriority(Integer.parseInt(id), COMPILER_NICE_VALUE, 0));
  }

  /** Returns the total time for which the event loop was runnable and had no core. */
  long readLoopWaitNanos() {
    return sampleThread(ioThreadIds.getFirst()).map(PinningPolicy.Sample::waitNanos).orElse(0L);
  }

  /** {@code pinnedNumbers} are indexes in the list of I/O threads. */
  void updateThreads(BitSet pinnedNumbers) {
    var next = new CoreLayout(scheduler.getCores(PROCESS_ID), role == Role.STORAGE, pinnedNumbers);
    if (!next.equals(layout)) {
      layout = next;
      knownThreadIds.clear();
    }
    Set<String> threadIds = listThreadIds();
    knownThreadIds.retainAll(threadIds);
    threadIds.stream().filter(knownThreadIds::add).forEach(this::updateThread);
  }

  /** Sets the cores of every thread, because a new one inherits those of its creator. */
  private void updateThread(String threadId) {
    int id = Integer.parseInt(threadId);
    String name = readName(threadId);
    boolean isTransfer = TRANSFER_NAMES.matcher(name).matches();
    boolean isBackground = isTransfer || COMPILER_NAMES.matcher(name).matches();
    // Only a warm-up lowers C1's priority. Without one, the loop interprets what waits for C1.
    if (isTransfer || OPTIMIZING_COMPILER_NAMES.matcher(name).matches()) {
      scheduler.setPriority(id, isTransfer ? TRANSFER_NICE_VALUE : COMPILER_NICE_VALUE, 0);
    } else if (!isBackground) {
      scheduler.setPriority(
          id, MIN_NICE_VALUE, name.startsWith(COLLECTOR_NAME_PREFIX) ? 0 : SHORT_SLICE_NANOS);
    }
    // Linux 6.2 and later limit a thread to the cores that were set, whatever its cpuset becomes.
    // The process's first thread is idle and never set, so it shows the current cpuset.
    if (id != PROCESS_ID) {
      scheduler.setCores(
          id,
          isBackground || name.startsWith(COLLECTOR_NAME_PREFIX)
              ? layout.getBackgroundCores()
              : selectForegroundCores(id, name));
    }
  }

  private BitSet selectForegroundCores(int threadId, String name) {
    if (ioThreadIds.contains(threadId)) {
      return layout.getIoThreadCores(ioThreadIds.indexOf(threadId));
    }
    return name.equals(WAL_WRITER_NAME) ? layout.getWalWriterCores() : layout.cores();
  }

  private BitSet selectPinnedThreads(List<PinningPolicy> policies) {
    BitSet numbers = new BitSet();
    for (int number = 0; number < policies.size(); number++) {
      numbers.set(
          number,
          sampleThread(ioThreadIds.get(number)).map(policies.get(number)::shouldPin).orElse(false));
    }
    return numbers;
  }

  private static Optional<PinningPolicy.Sample> sampleThread(int threadId) {
    return readFile(THREAD_DIRECTORY.resolve(Integer.toString(threadId), "schedstat"))
        .map(line -> line.split(" ", -1))
        .map(
            fields ->
                new PinningPolicy.Sample(
                    System.nanoTime(), Long.parseLong(fields[0]), Long.parseLong(fields[1])));
  }

  private static Set<String> listThreadIds() {
    return new HashSet<>(
        Arrays.asList(Objects.requireNonNullElse(THREAD_DIRECTORY.toFile().list(), new String[0])));
  }

  private static String readName(String threadId) {
    return readFile(THREAD_DIRECTORY.resolve(threadId, "comm")).orElse("");
  }

  private static long countMachineCores() {
    return readFile(Path.of("/proc/stat"))
        .orElse("")
        .lines()
        .filter(line -> line.matches("cpu\\d.*"))
        .count();
  }

  /** Returns nothing if the file's thread has exited. */
  private static Optional<String> readFile(Path file) {
    try {
      return Optional.of(Files.readString(file).strip());
    } catch (IOException _) {
      return Optional.empty();
    }
  }
}
