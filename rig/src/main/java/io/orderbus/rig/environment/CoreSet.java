package io.orderbus.rig.environment;

import static java.util.stream.Collectors.joining;

import java.math.BigInteger;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** The numbers of some of this machine's cores. */
public record CoreSet(List<Integer> numbers) {
  /** Returns the cores on which this process may run. */
  public static CoreSet readAllowedCores() {
    String output = Commands.runCommand("taskset", "--pid", "" + ProcessHandle.current().pid());
    BigInteger mask = new BigInteger(output.substring(output.lastIndexOf(' ') + 1), 16);
    return new CoreSet(IntStream.range(0, mask.bitLength()).filter(mask::testBit).boxed().toList());
  }

  /** Returns these cores, with those last that handle the most disk interrupts. */
  public CoreSet sortByDiskInterrupts() {
    List<Long> counts = ProcFiles.readRow("/proc/softirqs", "BLOCK:");
    return new CoreSet(numbers.stream().sorted(Comparator.comparing(counts::get)).toList());
  }

  public CoreSet sortByNumber() {
    return new CoreSet(numbers.stream().sorted().toList());
  }

  public int getCount() {
    return numbers.size();
  }

  /** Returns the cores from {@code fromIndex} to the exclusive {@code toIndex}. */
  public CoreSet getRange(int fromIndex, int toIndex) {
    return new CoreSet(numbers.subList(fromIndex, toIndex));
  }

  /**
   * Restricts all threads of a process to these cores. Its later threads and children inherit them.
   */
  public void confineProcess(long processId) {
    // The threads are set one by one, because taskset --all-tasks fails if one exits meanwhile.
    for (CpuTimes.ThreadTimes thread : CpuTimes.readThreadTimes(processId)) {
      SystemCalls.setAffinity(Integer.parseInt(thread.threadId()), numbers);
    }
  }

  /** Gives each thread of a process one of these cores, in rotation. */
  public void spreadThreads(long processId) {
    List<CpuTimes.ThreadTimes> threads = CpuTimes.readThreadTimes(processId);
    for (int index = 0; index < threads.size(); index++) {
      SystemCalls.setAffinity(
          Integer.parseInt(threads.get(index).threadId()),
          List.of(numbers.get(index % numbers.size())));
    }
  }

  /** Returns the list in the form that {@code taskset --cpu-list} takes. */
  @Override
  public String toString() {
    return numbers.stream().map(String::valueOf).collect(joining(","));
  }
}
