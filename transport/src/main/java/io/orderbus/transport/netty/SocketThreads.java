package io.orderbus.transport.netty;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The threads that can run an event loop's sockets, of which the first is that loop. It measures
 * the sockets that have traffic, and moves them as its {@link SocketPlacement} says. Confined to
 * the event loop.
 */
final class SocketThreads {
  static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The weight of the last interval in a socket's rate. */
  private static final double SMOOTHING = 0.2;

  /**
   * What a byte without TLS counts for. A socket thread then saves the loop little more than the
   * hand-off costs; see journal/hot-stream.md.
   */
  private static final double PLAINTEXT_WEIGHT = 1.0 / 6;

  /** The traffic of one socket. */
  final class Meter {
    private final NettySocket socket;
    private final double weight;
    private double intervalBytes;
    private double bytesPerSecond;
    private boolean active;

    private Meter(NettySocket socket, double weight) {
      this.weight = weight;
      this.socket = socket;
    }

    void recordBytes(int byteCount) {
      intervalBytes += weight * byteCount;
      if (!active && intervalBytes >= activationBytes) {
        active = true;
        meters.add(this);
      }
    }

    private SocketPlacement.Load finishInterval(double seconds) {
      bytesPerSecond += SMOOTHING * (intervalBytes / seconds - bytesPerSecond);
      intervalBytes = 0;
      int threadIndex = threads.indexOf(socket.getThread());
      active =
          !socket.isClosed()
              && (threadIndex != 0 || bytesPerSecond >= placement.getMinBytesPerSecond());
      return new SocketPlacement.Load(threadIndex, bytesPerSecond);
    }
  }

  private final List<SocketThread> threads;
  private final SocketPlacement placement;

  /** A socket that is not measured starts to be after this much traffic. */
  private final double activationBytes;

  private final List<Meter> meters = new ArrayList<>();
  private long intervalStartNanos = System.nanoTime();
  private int unregisteredCount;
  private long delayNanos;
  private boolean otherThreadsInUse;

  SocketThreads(List<SocketThread> threads, SocketPlacement placement) {
    this.threads = List.copyOf(threads);
    this.placement = placement;
    this.activationBytes =
        hasOtherThreads()
            ? placement.getMinBytesPerSecond() * INTERVAL_NANOS / 1e9 / SMOOTHING
            : Double.POSITIVE_INFINITY;
  }

  SocketThread getThread(int index) {
    return threads.get(index);
  }

  /** Thread-safe. */
  List<SocketThread> getThreads() {
    return threads;
  }

  boolean hasOtherThreads() {
    return threads.size() > 1;
  }

  boolean areOtherThreadsInUse() {
    return otherThreadsInUse;
  }

  Meter createMeter(NettySocket socket, boolean usesTls) {
    return new Meter(socket, usesTls ? 1 : PLAINTEXT_WEIGHT);
  }

  /** Counts the sockets that are between two threads. No thread would close those. */
  void addUnregisteredSockets(int count) {
    unregisteredCount += count;
  }

  boolean hasUnregisteredSockets() {
    return unregisteredCount > 0;
  }

  /** Returns how long a task has recently waited for the slowest other thread with a socket. */
  long getDelayNanos() {
    return delayNanos;
  }

  /** Call it every {@link #INTERVAL_NANOS}. */
  void placeSockets() {
    long nowNanos = System.nanoTime();
    double seconds = (nowNanos - intervalStartNanos) / 1e9;
    intervalStartNanos = nowNanos;
    List<SocketPlacement.Load> loads = new ArrayList<>();
    for (Meter meter : meters) {
      loads.add(meter.finishInterval(seconds));
    }
    delayNanos =
        loads.stream()
            .mapToInt(SocketPlacement.Load::threadIndex)
            .filter(index -> index != 0)
            .distinct()
            .mapToLong(index -> threads.get(index).measureDelayNanos(nowNanos))
            .max()
            .orElse(0);
    otherThreadsInUse = loads.stream().anyMatch(load -> load.threadIndex() != 0);
    int[] threadIndexes = placement.assignThreads(loads, threads.size());
    for (int index = 0; index < threadIndexes.length; index++) {
      Meter meter = meters.get(index);
      meter.active |= threadIndexes[index] != 0 && !meter.socket.isClosed();
      meter.socket.moveTo(threads.get(threadIndexes[index]));
    }
    meters.removeIf(meter -> !meter.active);
  }

  /** Blocks until each other thread has run the writes submitted so far, or has stopped. */
  void waitForWrites() {
    for (SocketThread thread : getOtherThreads()) {
      if (!thread.isShuttingDown()) {
        CompletableFuture.anyOf(
                CompletableFuture.runAsync(() -> {}, thread), thread.getTermination())
            .join();
      }
    }
  }

  /** Blocks until the other threads have closed their sockets and stopped. */
  void stopOtherThreads() {
    getOtherThreads().forEach(SocketThread::requestStop);
    getOtherThreads().forEach(thread -> thread.getTermination().join());
  }

  private List<SocketThread> getOtherThreads() {
    return threads.subList(1, threads.size());
  }
}
