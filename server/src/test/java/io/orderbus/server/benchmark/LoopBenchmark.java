package io.orderbus.server.benchmark;

import io.orderbus.protocol.metadata.Role;
import io.orderbus.server.process.HugePages;
import io.orderbus.transport.Identity;
import io.orderbus.transport.netty.SteppedLoop.Usage;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** See {@code docs/development.md}. */
@Command(
    name = "scripts/loop-benchmark",
    description =
        "Measures the CPU time and the allocation of each role's loops at a fixed period.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true)
final class LoopBenchmark implements Callable<Integer> {
  private static final int WINDOW_ROUND_COUNT = 50;

  /** What each iteration of each row has used in one window. */
  private record Window(long recordCount, Map<String, List<Usage>> usages) {
    double divideByRecords(String row, ToLongFunction<Usage> figure) {
      return (double) figure.applyAsLong(sumUsages(usages.get(row))) / (double) recordCount;
    }
  }

  @Option(names = "--period-micros", description = "The time between two iterations of a loop.")
  private long periodMicros = 1000;

  @Option(names = "--mix", description = "The streams and their rates: ${COMPLETION-CANDIDATES}.")
  private PeakLoad.Mix mix = PeakLoad.Mix.VENUE;

  @Option(names = "--rate-factors", split = ",", description = "Multiples of the mix's rates.")
  private double[] rateFactors = {1};

  @Option(names = "--warm-up-rounds", description = "Rounds before the first measurement.")
  private int warmUpRoundCount = 1000;

  @Option(names = "--rounds", description = "Measured rounds for each rate.")
  private int roundCount = 1000;

  public static void main(String[] arguments) {
    // The paused loops cannot stop.
    Runtime.getRuntime().halt(new CommandLine(new LoopBenchmark()).execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException {
    System.out.println("huge_page_heap_bytes=" + HugePages.collapseHeap());
    Duration period = Duration.ofNanos(periodMicros * 1000);
    var cluster = new SteppedCluster(period, Path.of(System.getProperty("java.io.tmpdir")));
    PeakLoad load = new PeakLoad(cluster, mix);
    for (int round = 0; round < warmUpRoundCount; round += WINDOW_ROUND_COUNT) {
      runWindow(
          cluster,
          load,
          period,
          rateFactors[0] * Math.min(1, 0.1 + 2.0 * round / warmUpRoundCount));
    }
    for (double rateFactor : rateFactors) {
      runWindow(cluster, load, period, rateFactor);
      long refusedWriteCount = load.getRefusedWriteCount();
      System.out.printf("rate_factor=%s period_micros=%d%n", rateFactor, periodMicros);
      List<Window> windows = new ArrayList<>();
      for (int round = 0; round < roundCount; round += WINDOW_ROUND_COUNT) {
        windows.add(runWindow(cluster, load, period, rateFactor));
      }
      printMedians(windows);
      System.out.printf(
          "refused_write_count=%d%n", load.getRefusedWriteCount() - refusedWriteCount);
    }
    return 0;
  }

  private static Window runWindow(
      SteppedCluster cluster, PeakLoad load, Duration period, double rateFactor)
      throws InterruptedException {
    long startRecordCount = load.getReadRecordCount();
    List<Usage> application = new ArrayList<>();
    for (int round = 0; round < WINDOW_ROUND_COUNT; round++) {
      Usage start = Usage.ofCurrentThread();
      load.runRound(period, rateFactor);
      application.add(Usage.ofCurrentThread().subtract(start));
      cluster.runRound();
    }
    Map<Identity, List<Usage>> loops = cluster.takeUsages();
    Map<String, List<Usage>> rows = new LinkedHashMap<>();
    for (Role role : List.of(Role.BROKER, Role.STORAGE, Role.CLIENT)) {
      List<List<Usage>> usages =
          loops.keySet().stream().filter(member -> member.role() == role).map(loops::get).toList();
      rows.put(role.formatName() + " loops", usages.stream().flatMap(List::stream).toList());
      rows.put(
          "  busiest " + role.formatName(),
          Collections.max(usages, Comparator.comparingLong(loop -> sumUsages(loop).cpuNanos())));
    }
    rows.put("application", application);
    return new Window(load.getReadRecordCount() - startRecordCount, rows);
  }

  private void printMedians(List<Window> windows) {
    double windowNanos = 1000.0 * (double) periodMicros * WINDOW_ROUND_COUNT;
    System.out.printf(
        "records_per_second=%.0f%n%-18s %10s %13s %6s %17s %8s%n",
        computeMedian(windows, window -> 1e9 * (double) window.recordCount / windowNanos),
        "",
        "ns/record",
        "bytes/record",
        "cores",
        "iteration p50, us",
        "p99, us");
    for (String row : windows.getFirst().usages.keySet()) {
      long[] iterationMicros =
          windows.stream()
              .flatMap(window -> window.usages.get(row).stream())
              .mapToLong(usage -> usage.cpuNanos() / 1000)
              .sorted()
              .toArray();
      System.out.printf(
          "%-18s %10.0f %13.1f %6.2f %17d %8d%n",
          row,
          computeMedian(windows, window -> window.divideByRecords(row, Usage::cpuNanos)),
          computeMedian(windows, window -> window.divideByRecords(row, Usage::allocatedBytes)),
          computeMedian(
              windows,
              window -> (double) sumUsages(window.usages.get(row)).cpuNanos() / windowNanos),
          iterationMicros[iterationMicros.length / 2],
          iterationMicros[iterationMicros.length * 99 / 100]);
    }
  }

  private static Usage sumUsages(List<Usage> usages) {
    return usages.stream().reduce(Usage.ZERO, Usage::add);
  }

  private static double computeMedian(List<Window> windows, ToDoubleFunction<Window> figure) {
    return windows.stream().mapToDouble(figure).sorted().toArray()[windows.size() / 2];
  }
}
