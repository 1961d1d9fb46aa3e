package io.orderbus.rig.environment;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Reads the scheduler's accounts. Each time is a total since the start of its subject. */
public final class CpuTimes {
  private static final long NANOS_PER_TICK = 10_000_000;
  private static final int STEAL_COLUMN = 7;

  /** The times for which a thread has run, and has waited in a run queue. */
  public record ThreadTimes(String threadId, String name, long cpuNanos, long waitNanos) {}

  private CpuTimes() {}

  /** Returns the time for which the hypervisor has withheld cores from this machine. */
  public static long readStealNanos() {
    return ProcFiles.readRow("/proc/stat", "cpu ").get(STEAL_COLUMN) * NANOS_PER_TICK;
  }

  /** Returns the times of the live threads of a process, or none if it has exited. */
  public static List<ThreadTimes> readThreadTimes(long processId) {
    File[] directories = new File("/proc/" + processId + "/task").listFiles();
    List<ThreadTimes> threads = new ArrayList<>();
    for (File directory : Objects.requireNonNullElse(directories, new File[0])) {
      try {
        String name = Files.readString(directory.toPath().resolve("comm")).strip();
        String[] fields = Files.readString(directory.toPath().resolve("schedstat")).split(" ", -1);
        threads.add(
            new ThreadTimes(
                directory.getName(), name, Long.parseLong(fields[0]), Long.parseLong(fields[1])));
      } catch (IOException threadExited) {
        // The thread's times up to the previous call are all that can be known.
      }
    }
    return threads;
  }
}
