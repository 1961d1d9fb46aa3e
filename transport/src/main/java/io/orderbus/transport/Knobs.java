package io.orderbus.transport;

import java.nio.file.Files;
import java.nio.file.Path;

/** Throw-away: parameters that an experiment changes while the processes run. */
public final class Knobs {
  public static volatile long[] values = new long[32];
  private static final java.util.List<String> NAMES = java.util.List.of(
      "cd", "cc", "bd", "bc", "td", "tc", "nopoll", "lazy", "twake", "wpoll", "k1", "k2", "k3", "k4");

  static {
    Thread thread = new Thread(() -> {
      while (true) {
        try {
          Thread.sleep(100);
          long[] next = new long[32];
          for (String item : Files.readString(Path.of("/tmp/knobs")).trim().split(" +")) {
            String[] pair = item.split("=");
            int index = NAMES.indexOf(pair[0]);
            if (index >= 0) next[index] = Long.parseLong(pair[1]);
          }
          values = next;
        } catch (Exception e) {
        }
      }
    }, "knobs");
    thread.setDaemon(true);
    thread.start();
  }
}
