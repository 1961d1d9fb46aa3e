package io.orderbus.controller.scale;

import io.orderbus.node.disk.Disk;
import io.orderbus.node.disk.IoThread;
import io.orderbus.transport.simulated.CpuCost;
import io.orderbus.transport.simulated.SimulatedEventLoop;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Measures the controllers' event loops in a {@link ScaleCluster}. The CPU time of each task passes
 * as simulated time, so other load on the machine causes no election, and runs differ. Sockets and
 * TLS have a modelled cost. Collector pauses are omitted.
 *
 * <p>Arguments: {@code loss|leader-loss|refill GROUP_COUNT STREAM_COUNT}.
 */
public final class ControllerBenchmark {
  /** Encoding and decoding are measured, so a message has no modelled cost. */
  private static final CpuCost SOCKET_COST =
      new CpuCost(
          CpuCost.MEASURED.nanosPerByte(),
          /* nanosPerMessage= */ 0,
          CpuCost.MEASURED.nanosPerSocketCall(),
          CpuCost.MEASURED.maxReadBytes());

  /** The thread's clock needs a system call, so a shorter interval uses the monotonic clock. */
  private static final long CLOCK_SAMPLE_NANOS = 100_000;

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final ScaleCluster cluster;
  private long sampleTimeNanos;
  private long sampleCpuNanos;

  /** The CPU time of tasks that a real controller runs on other threads. */
  private long offLoopNanos;

  private ControllerBenchmark(int groupCount, int streamCount, List<String> ownerZones)
      throws IOException {
    cluster = new ScaleCluster(groupCount, streamCount, ownerZones, this::excludeIoThreads);
    for (SimulatedEventLoop eventLoop : cluster.controllerLoopsByZone.values()) {
      eventLoop.setCpuCost(SOCKET_COST);
      eventLoop.setCpuClock(() -> readCpuNanos() - offLoopNanos);
    }
  }

  public static void main(String[] arguments) throws IOException {
    runWarmUp();
    boolean isRefill = arguments[0].equals("refill");
    var benchmark =
        new ControllerBenchmark(
            Integer.parseInt(arguments[1]),
            Integer.parseInt(arguments[2]),
            isRefill ? List.of("b", "c") : EmulatedNodes.ZONES);
    ScaleCluster cluster = benchmark.cluster;
    if (isRefill) {
      benchmark.measurePhase("refill", () -> cluster.runFor(Duration.ofSeconds(5)));
      System.out.println("streams of the empty zone: " + cluster.getStreamIdsOwnedIn("a").size());
      return;
    }
    benchmark.measurePhase("idle", () -> cluster.runFor(Duration.ofSeconds(2)));
    cluster.nodes.startTraffic();
    benchmark.measurePhase("first traffic", () -> cluster.runFor(Duration.ofSeconds(2)));
    benchmark.measurePhase("active", () -> cluster.runFor(Duration.ofSeconds(12)));
    boolean stopsLeader = arguments[0].equals("leader-loss");
    String zone =
        EmulatedNodes.ZONES.stream()
            .filter(each -> each.equals(cluster.getLeaderZone()) == stopsLeader)
            .findFirst()
            .orElseThrow();
    benchmark.measurePhase(arguments[0], () -> cluster.stopZone(zone));
  }

  /** Links the code of a failover, as the warm-up of a real controller does. */
  private static void runWarmUp() throws IOException {
    var cluster =
        new ScaleCluster(
            /* groupCount= */ 1, /* streamCount= */ 6, EmulatedNodes.ZONES, disk -> disk);
    cluster.stopZone(cluster.getLeaderZone());
  }

  private void measurePhase(String label, Runnable phase) {
    Collection<SimulatedEventLoop> loops = cluster.controllerLoopsByZone.values();
    List<Long> startCpuNanos = loops.stream().map(SimulatedEventLoop::getCpuNanos).toList();
    loops.forEach(SimulatedEventLoop::takeLongestIterationNanos);
    long startNanos = cluster.simulator.getTimeNanos();
    int startElectionCount = cluster.getElectionCount();
    phase.run();
    double elapsedNanos = cluster.simulator.getTimeNanos() - startNanos;
    Iterator<Long> starts = startCpuNanos.iterator();
    System.out.printf(
        "%s: %.2f s, %d elections, cores %s, longest iterations %s ms%n",
        label,
        elapsedNanos / 1e9,
        cluster.getElectionCount() - startElectionCount,
        loops.stream()
            .map(loop -> "%.2f".formatted((loop.getCpuNanos() - starts.next()) / elapsedNanos))
            .toList(),
        loops.stream().map(loop -> loop.takeLongestIterationNanos() / 1_000_000).toList());
  }

  private long readCpuNanos() {
    long elapsedNanos = System.nanoTime() - sampleTimeNanos;
    if (elapsedNanos < CLOCK_SAMPLE_NANOS) {
      return sampleCpuNanos + elapsedNanos;
    }
    sampleCpuNanos = threads.getCurrentThreadCpuTime();
    sampleTimeNanos = System.nanoTime();
    return sampleCpuNanos;
  }

  /** A simulated disk runs its threads' tasks within a task of the event loop. */
  private Disk excludeIoThreads(Disk disk) {
    return (Disk)
        Proxy.newProxyInstance(
            Disk.class.getClassLoader(),
            new Class<?>[] {Disk.class},
            (_, method, arguments) -> {
              Object result = method.invoke(disk, arguments);
              return result instanceof IoThread thread ? new UnchargedThread(thread) : result;
            });
  }

  private final class UnchargedThread implements IoThread {
    private final IoThread thread;

    UnchargedThread(IoThread thread) {
      this.thread = thread;
    }

    @Override
    public <T> void submit(Task<T> task, Consumer<T> onSuccess, Consumer<IOException> onFailure) {
      thread.submit(
          () -> {
            long startNanos = readCpuNanos();
            T result = task.run();
            offLoopNanos += readCpuNanos() - startNanos;
            return result;
          },
          onSuccess,
          onFailure);
    }

    @Override
    public void close() {
      thread.close();
    }
  }
}
