package io.orderbus.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.orderbus.protocol.metadata.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@EnabledOnOs(OS.LINUX)
class ThreadSchedulingTest {
  private record Scheduling(int niceValue, int coreCount) {}

  /** As in Linux 6.2 and later, a thread has those of its cpuset's cores that were last set. */
  private static final class CpusetCalls extends SchedulerCalls {
    private final Map<Integer, Long> masksByThreadId = new HashMap<>();
    long cpuset;

    @Override
    BitSet getCores(int threadId) {
      return BitSet.valueOf(new long[] {cpuset & masksByThreadId.getOrDefault(threadId, -1L)});
    }

    @Override
    void setCores(int threadId, BitSet cores) {
      masksByThreadId.put(threadId, cores.toLongArray()[0]);
    }
  }

  @ParameterizedTest
  @CsvSource({"scrub, 5", "C2 CompilerThread0, 10", "C1 CompilerThread0, 0"})
  void lowersPriorityOfBackgroundThreadAndTakesOneCore(String threadName, int niceValue)
      throws Exception {
    int coreCount = readScheduling().coreCount();

    assertThat(getSchedulingAfterUpdate(threadName, false))
        .isEqualTo(
            new Scheduling(
                Math.max(niceValue, readScheduling().niceValue()),
                coreCount > 2 ? coreCount - 1 : coreCount));
  }

  @Test
  void keepsPriorityAndCoresOfWalWriter() throws Exception {
    assertThat(getSchedulingAfterUpdate("wal-writer", false)).isEqualTo(readScheduling());
  }

  @Test
  void pinsLoopAndRestoresItsCores() throws Exception {
    int coreCount = readScheduling().coreCount();

    assertThat(getSchedulingAfterUpdate("loop", true).coreCount())
        .isEqualTo(coreCount > 2 ? 1 : coreCount);
    assertThat(getSchedulingAfterUpdate("loop", true, false)).isEqualTo(readScheduling());
  }

  @Test
  void lowersPriorityOfThreadsThatAWarmUpStarts() throws Exception {
    SchedulerCalls calls = SchedulerCalls.find().orElseThrow();
    var scheduling = createScheduling(calls);

    Scheduling child =
        callOnThread(
            "warm-up",
            () -> {
              scheduling.prepareWarmUpThread();
              return callOnThread("wal-writer", ThreadSchedulingTest::readScheduling);
            });

    assertThat(child)
        .isEqualTo(
            new Scheduling(
                Math.max(10, readScheduling().niceValue()), readScheduling().coreCount()));
  }

  @Test
  void readsTheLoopsWaitForACore() throws Exception {
    var scheduling = createScheduling(SchedulerCalls.find().orElseThrow());
    Path file = Path.of("/proc/thread-self/schedstat");
    assumeThat(file).exists();
    long earlierWaitNanos = Long.parseLong(Files.readString(file).split(" ", -1)[1]);

    long waitNanos = scheduling.readLoopWaitNanos();

    assertThat(waitNanos)
        .isBetween(earlierWaitNanos, Long.parseLong(Files.readString(file).split(" ", -1)[1]));
  }

  @Test
  void followsChangesOfTheCpuset() {
    CpusetCalls calls = new CpusetCalls();
    int loopThreadId = calls.getCurrentThreadId();
    var scheduling = createScheduling(calls);

    for (long cpuset : new long[] {0b00111, 0b11100, 0b11111, 0b00011, 0b00110}) {
      calls.cpuset = cpuset;
      scheduling.updateThreads(new BitSet());

      assertThat(calls.getCores(loopThreadId)).isEqualTo(BitSet.valueOf(new long[] {cpuset}));
    }
  }

  @Test
  void pinsSocketThreadToSecondCore() {
    CpusetCalls calls = new CpusetCalls();
    calls.cpuset = 0b11110;
    int threadId = calls.getCurrentThreadId();
    var scheduling = new ThreadScheduling(calls, Role.BROKER, List.of(-1, threadId));

    scheduling.updateThreads(BitSet.valueOf(new long[] {0b11}));

    assertThat(calls.getCores(threadId)).hasToString("{2}");
  }

  /** Takes the calling thread for the event loop. */
  private static ThreadScheduling createScheduling(SchedulerCalls calls) {
    return new ThreadScheduling(calls, Role.BROKER, List.of(calls.getCurrentThreadId()));
  }

  private static Scheduling getSchedulingAfterUpdate(String threadName, boolean... pinnedStates)
      throws Exception {
    return callOnThread(
        threadName,
        () -> {
          SchedulerCalls calls = SchedulerCalls.find().orElseThrow();
          var scheduling = createScheduling(calls);
          for (boolean pinned : pinnedStates) {
            scheduling.updateThreads(BitSet.valueOf(new long[] {pinned ? 0b11 : 0}));
          }
          return readScheduling();
        });
  }

  private static <T> T callOnThread(String threadName, Callable<T> task) throws Exception {
    try (var thread =
        Executors.newSingleThreadExecutor(Thread.ofPlatform().name(threadName).factory())) {
      return thread.submit(task).get();
    }
  }

  private static Scheduling readScheduling() throws IOException {
    String statistics = Files.readString(Path.of("/proc/thread-self/stat"));
    String niceValue = statistics.substring(statistics.lastIndexOf(')')).split(" ", -1)[17];
    String mask =
        Files.readString(Path.of("/proc/thread-self/status"))
            .replaceFirst("(?s).*Cpus_allowed:\\s*(\\S+).*", "$1");
    return new Scheduling(
        Integer.parseInt(niceValue),
        mask.replace(",", "").chars().map(c -> Integer.bitCount(Character.digit(c, 16))).sum());
  }
}
