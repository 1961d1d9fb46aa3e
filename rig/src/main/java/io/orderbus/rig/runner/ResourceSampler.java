package io.orderbus.rig.runner;

import io.orderbus.rig.environment.CpuTimes;
import io.orderbus.rig.environment.CpuTimes.ThreadTimes;
import io.orderbus.rig.environment.Machine;
import io.orderbus.rig.environment.Polling;
import io.orderbus.rig.environment.VirtualNetwork;
import io.orderbus.rig.report.LatencyDistribution;
import io.orderbus.rig.report.ResourceUsage;
import io.orderbus.rig.report.ResourceUsage.CpuUsage;
import io.orderbus.rig.report.ResourceUsage.ProcessUsage;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** Accounts for the CPU time and the packets of every process of a run. */
final class ResourceSampler {
  /** A sample takes about 0.2 s of CPU time. A thread that exits loses its time since the last. */
  private static final long SAMPLE_INTERVAL_NANOS = 5_000_000_000L;

  private final VirtualNetwork network;
  private final Map<String, ProcessAccount> accountsByName = new LinkedHashMap<>();

  ResourceSampler(Testbed testbed) {
    network = testbed.getNetwork();
    for (String name : testbed.getProcessNames()) {
      Machine machine = testbed.getMachine(name);
      accountsByName.put(
          name,
          new ProcessAccount(
              machine::getProcessId, () -> network.getSentPacketCount(machine.getHost())));
    }
    accountsByName.put("delay-line", new ProcessAccount(network::getDelayLineProcessId, () -> 0));
    accountsByName.put("runner", new ProcessAccount(ProcessHandle.current()::pid, () -> 0));
  }

  /** Samples on a new thread, and returns the usage from time 0 to the duration. */
  CompletableFuture<ResourceUsage> startSampling(long timeZeroNanos, long durationNanos) {
    return CompletableFuture.supplyAsync(
        () -> measureUsage(timeZeroNanos, durationNanos),
        task -> Thread.ofPlatform().daemon().name("resource-sampler").start(task));
  }

  private ResourceUsage measureUsage(long timeZeroNanos, long durationNanos) {
    Polling.sleepUntil(timeZeroNanos);
    long startStealNanos = CpuTimes.readStealNanos();
    var _ = network.takeLatenessCounts();
    accountsByName.values().forEach(ProcessAccount::reset);
    for (long elapsedNanos = 0; elapsedNanos < durationNanos; ) {
      elapsedNanos = Math.min(elapsedNanos + SAMPLE_INTERVAL_NANOS, durationNanos);
      Polling.sleepUntil(timeZeroNanos + elapsedNanos);
      accountsByName.values().forEach(ProcessAccount::addSample);
    }
    double stealCores = (double) (CpuTimes.readStealNanos() - startStealNanos) / durationNanos;
    Map<String, ProcessUsage> usageByName = new LinkedHashMap<>();
    accountsByName.forEach(
        (name, account) -> usageByName.put(name, account.getUsage(durationNanos)));
    return new ResourceUsage(
        stealCores,
        usageByName,
        LatencyDistribution.of(network.takeLatenessCounts()),
        network.getOverflowPacketCount());
  }

  /** Sums the increases of counters that restart with a thread or a network device. */
  private static final class ProcessAccount {
    private static final ThreadTimes NEW_THREAD = new ThreadTimes("", "", 0, 0);

    private final LongSupplier processId;
    private final LongSupplier packetCounter;
    private final Map<String, ThreadTimes> lastTimesByThreadId = new HashMap<>();
    private final Map<String, Long> cpuNanosByName = new HashMap<>();
    private final Map<String, Long> waitNanosByName = new HashMap<>();
    private long lastPacketCounter;
    private long packetCount;

    ProcessAccount(LongSupplier processId, LongSupplier packetCounter) {
      this.processId = processId;
      this.packetCounter = packetCounter;
    }

    void reset() {
      addSample();
      cpuNanosByName.clear();
      waitNanosByName.clear();
      packetCount = 0;
    }

    void addSample() {
      for (ThreadTimes times : CpuTimes.readThreadTimes(processId.getAsLong())) {
        ThreadTimes last = lastTimesByThreadId.getOrDefault(times.threadId(), NEW_THREAD);
        lastTimesByThreadId.put(times.threadId(), times);
        String name = times.name().replaceAll("[-#][-#\\d]*$", "");
        cpuNanosByName.merge(name, times.cpuNanos() - last.cpuNanos(), Long::sum);
        waitNanosByName.merge(name, times.waitNanos() - last.waitNanos(), Long::sum);
      }
      long counter = packetCounter.getAsLong();
      packetCount += counter < lastPacketCounter ? counter : counter - lastPacketCounter;
      lastPacketCounter = counter;
    }

    ProcessUsage getUsage(long durationNanos) {
      Map<String, CpuUsage> threadsByName = new TreeMap<>();
      cpuNanosByName.forEach(
          (name, cpuNanos) ->
              threadsByName.put(
                  name,
                  new CpuUsage(
                      (double) cpuNanos / durationNanos,
                      (double) waitNanosByName.getOrDefault(name, 0L) / durationNanos)));
      return new ProcessUsage(threadsByName, packetCount * 1e9 / durationNanos);
    }
  }
}
