package io.orderbus.transport.netty;

import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;

/** Prototype only: parameters that a benchmark changes during a run. */
public final class Switches {
  static volatile int threadCount = 99;
  static volatile int writeCount = 2;
  static volatile boolean socketPoll;
  static volatile boolean loopPoll = true;
  static volatile double splitBytes = 600e6;
  static volatile double protocolShare = 0.5;
  static volatile long minPeriodNanos;
  static volatile int readFactor = 1;
  static volatile int callBytes;
  public static volatile boolean forcePoll;

  static final boolean TRACES = System.getenv("EXPERIMENT_SWITCH_FILE") != null;
  private static volatile java.util.Map<String, long[]> histograms = new java.util.concurrent.ConcurrentHashMap<>();
  private static String step = "x";

  public static void record(String name, long nanos, long weight) {
    histograms.computeIfAbsent(name, key -> new long[1000])[(int) Math.max(0, Math.min(999, nanos / 100_000))] += weight;
  }

  private static void dump(String file, String next) throws IOException {
    if (next.equals(step)) {
      return;
    }
    var finished = histograms;
    histograms = new java.util.concurrent.ConcurrentHashMap<>();
    StringBuilder text = new StringBuilder();
    finished.forEach((name, counts) -> text.append(step + " " + ProcessHandle.current().pid() + " " + name + " " + java.util.Arrays.toString(counts).replace(" ", "") + "\n"));
    step = next;
    Files.writeString(Path.of(file + ".hops" + ProcessHandle.current().pid()), text, java.nio.file.StandardOpenOption.CREATE, java.nio.file.StandardOpenOption.APPEND);
  }

  static {
    String file = System.getenv("EXPERIMENT_SWITCH_FILE");
    String command = System.getProperty("sun.java.command", "");
    String role =
        command.contains("Main broker")
            ? "b"
            : command.contains("Main storage") ? "s" : command.contains("Worker") ? "c" : "x";
    if (file != null) {
      Thread thread =
          new Thread(
              () -> {
                while (true) {
                  Properties values = new Properties();
                  try (Reader reader = Files.newBufferedReader(Path.of(file))) {
                    values.load(reader);
                    threadCount = (int) get(values, role + "t", 99);
                    writeCount = (int) get(values, role + "w", 2);
                    socketPoll = get(values, role + "poll", 0) > 0;
                    loopPoll = get(values, role + "lpoll", 1) > 0;
                    splitBytes = get(values, role + "split", 600) * 1e6;
                    protocolShare = get(values, role + "share", 0.5);
                    minPeriodNanos = (long) get(values, role + "period", 0) * 1000;
                    readFactor = (int) get(values, role + "read", 1);
callBytes = (int) get(values, role + "call", 0) * 1000;
 forcePoll = get(values, role + "force", 0) > 0;
 dump(file, values.getProperty("step", "x"));
 Thread.sleep(100);
                  } catch (IOException | InterruptedException e) {
                    return;
                  }
                }
              },
              "switches");
      thread.setDaemon(true);
      thread.start();
    }
  }

  private static double get(Properties values, String key, double fallback) {
    return Double.parseDouble(values.getProperty(key, "" + fallback));
  }

  private Switches() {}
}
