package io.orderbus.transport.netty;

import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/** Prototype: prints byte-weighted delays of each hop, for processes that share a clock. */
public final class HopTrace {
  private static final Map<String, HopTrace> TRACES = new ConcurrentSkipListMap<>();
  private volatile long[] weights = new long[4000];

  static {
    Thread printer =
        new Thread(
            () -> {
              while (true) {
                java.util.concurrent.locks.LockSupport.parkNanos(
                    1_000_000_000L - System.nanoTime() % 1_000_000_000L + 1_000_000);
                StringBuilder text = new StringBuilder();
                long second = System.nanoTime() / 1_000_000_000L;
                for (Map.Entry<String, HopTrace> trace : TRACES.entrySet()) {
                  long[] old = trace.getValue().weights;
                  trace.getValue().weights = new long[4000];
                  text.append("HOP ").append(second).append(' ').append(trace.getKey());
                  for (int index = 0; index < old.length; index++) {
                    if (old[index] > 0) {
                      text.append(' ').append(index).append(':').append(old[index]);
                    }
                  }
                  text.append('\n');
                }
                System.err.print(text);
              }
            });
    printer.setDaemon(true);
    printer.start();
  }

  static volatile int flushBytes = 60 << 10;
  static volatile long minPeriodNanos;
  public static volatile boolean alwaysPolls;

  static {
    String command = System.getProperty("sun.java.command");
    int column = command.contains("Main broker") ? 0 : command.contains("Main storage") ? 1 : 2;
    Thread reader =
        new Thread(
            () -> {
              while (true) {
                java.util.concurrent.locks.LockSupport.parkNanos(200_000_000L);
                try {
                  String[] values =
                      java.nio.file.Files.readString(java.nio.file.Path.of(System.getenv("PACING_FILE")))
                          .trim()
                          .split(" ", -1);
                  minPeriodNanos = 1000 * Long.parseLong(values[column]);
                  flushBytes = values.length > 3 ? 1024 * Integer.parseInt(values[3]) : Integer.MAX_VALUE;
                  alwaysPolls = minPeriodNanos < 0;
                } catch (java.io.IOException | RuntimeException e) {
                  minPeriodNanos = 0;
                }
              }
            });
    reader.setDaemon(true);
    reader.start();
  }

  public static HopTrace of(String name) {
    return TRACES.computeIfAbsent(name, unused -> new HopTrace());
  }

  public void record(long nanos, long weight) {
    weights[(int) Math.min(3999, Math.max(0, nanos / 50_000))] += weight;
  }
}
