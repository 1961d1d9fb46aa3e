package io.orderbus.rig.report;

import java.util.Map;
import java.util.function.ToDoubleFunction;

/**
 * What a run on one machine consumed from time 0 to its end. Cores are means over that time.
 *
 * @param stealCores the cores that the hypervisor withheld
 * @param delayLineLateness how long after its deadline each delayed packet was delivered
 * @param overflowPacketCount the packets that the delay line dropped because a queue was full
 */
public record ResourceUsage(
    double stealCores,
    Map<String, ProcessUsage> processesByName,
    LatencyDistribution delayLineLateness,
    long overflowPacketCount) {

  /** One process, through its restarts. Threads whose names differ only in digits count as one. */
  public record ProcessUsage(Map<String, CpuUsage> threadsByName, double sentPacketsPerSecond) {
    double sumThreads(ToDoubleFunction<CpuUsage> figure) {
      return threadsByName.values().stream().mapToDouble(figure).sum();
    }
  }

  /** The time for which threads ran, and waited in a run queue, per second. */
  public record CpuUsage(double cpuCores, double waitCores) {}

  double sumThreads(ToDoubleFunction<CpuUsage> figure) {
    return processesByName.values().stream().mapToDouble(usage -> usage.sumThreads(figure)).sum();
  }
}
