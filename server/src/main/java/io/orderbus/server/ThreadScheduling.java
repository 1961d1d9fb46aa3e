package io.orderbus.server;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/**
 * Keeps Linux from queueing the append path behind a thread that runs for milliseconds. Those
 * background threads get a lower priority, and may not use the first core of the process. All
 * others get a short time slice, with which they preempt when they wake. See
 * journal/background-threads.md.
 */
final class ThreadScheduling {
  /** The compilers, the carriers of the object transfers, and long disk reads. */
  private static final Pattern BACKGROUND_NAMES =
      Pattern.compile("C[12] Compiler.*|ForkJoinPool-.*|scrub|read-background");

  /** Background threads that keep their priority, because they take part in pauses. */
  private static final String COLLECTOR_NAME_PREFIX = "ZWorker";

  /** A safepoint or a lock can make the loop wait for such a thread, so it must not starve. */
  private static final int BACKGROUND_NICE_VALUE = 10;

  private static final int MIN_NICE_VALUE = -20;
  private static final long SHORT_SLICE_NANOS = 200_000;
  private static final Path THREAD_DIRECTORY = Path.of("/proc/self/task");

  private final SchedulerCalls scheduler;
  private final Set<String> knownThreadIds = new HashSet<>();
  private BitSet processCores = new BitSet();

  ThreadScheduling(SchedulerCalls scheduler) {
    this.scheduler = scheduler;
  }

  /** Updates the threads every second, since the JVM starts some on demand. */
  static void startUpdating() {
    SchedulerCalls.find().map(ThreadScheduling::new).ifPresent(ThreadScheduling::scheduleUpdates);
  }

  void updateThreads() {
    BitSet cores = scheduler.getCores((int) ProcessHandle.current().pid());
    if (!cores.equals(processCores)) {
      processCores = cores;
      knownThreadIds.clear();
    }
    Set<String> threadIds =
        new HashSet<>(
            Arrays.asList(
                Objects.requireNonNullElse(THREAD_DIRECTORY.toFile().list(), new String[0])));
    knownThreadIds.retainAll(threadIds);
    threadIds.stream().filter(knownThreadIds::add).forEach(this::updateThread);
  }

  private void scheduleUpdates() {
    var _ =
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("thread-scheduling").daemon().factory())
            .scheduleWithFixedDelay(this::updateThreads, 0, 1, TimeUnit.SECONDS);
  }

  private void updateThread(String threadId) {
    int id = Integer.parseInt(threadId);
    String name = readThreadName(threadId);
    if (BACKGROUND_NAMES.matcher(name).matches()) {
      scheduler.setPriority(id, BACKGROUND_NICE_VALUE, 0);
      excludeFirstCore(id);
    } else if (name.startsWith(COLLECTOR_NAME_PREFIX)) {
      excludeFirstCore(id);
    } else {
      scheduler.setPriority(id, MIN_NICE_VALUE, SHORT_SLICE_NANOS);
    }
  }

  private void excludeFirstCore(int threadId) {
    if (processCores.cardinality() > 2) {
      BitSet cores = (BitSet) processCores.clone();
      cores.clear(cores.nextSetBit(0));
      scheduler.setCores(threadId, cores);
    }
  }

  private static String readThreadName(String threadId) {
    try {
      return Files.readString(THREAD_DIRECTORY.resolve(threadId, "comm")).strip();
    } catch (IOException _) {
      return ""; // The thread has exited.
    }
  }
}
