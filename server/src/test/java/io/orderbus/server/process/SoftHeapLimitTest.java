package io.orderbus.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class SoftHeapLimitTest {
  private static final int INITIAL_MEBIBYTES = 64;
  private static final int LIVE_MEBIBYTES = 50;

  @Test
  void raisesLimitWithTheLiveHeapAndRestoresIt() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseZGC",
                "-Xmx1g",
                "-XX:SoftMaxHeapSize=" + INITIAL_MEBIBYTES + "m",
                "-cp",
                System.getProperty("java.class.path"),
                SoftHeapLimitTest.class.getName())
            .start();

    List<Long> limits = process.inputReader().lines().map(Long::valueOf).toList();

    assertThat(limits).hasSize(2);
    assertThat(limits.getFirst()).isBetween(3L * LIVE_MEBIBYTES, 5L * LIVE_MEBIBYTES);
    assertThat(limits.getLast()).isEqualTo(INITIAL_MEBIBYTES);
  }

  public static void main(String[] arguments) throws InterruptedException {
    SoftHeapLimit.followLiveHeap();
    printLimitWithLiveObjects();
    printLimitWithoutLiveObjects();
  }

  private static void printLimitWithLiveObjects() throws InterruptedException {
    List<byte[]> objects =
        Stream.generate(() -> new byte[1024]).limit(LIVE_MEBIBYTES << 10).toList();
    try {
      for (int count = 0; count < 100 && getLimitMebibytes() < 3L * LIVE_MEBIBYTES; count++) {
        collectGarbage();
      }
      System.out.println(getLimitMebibytes());
    } finally {
      Reference.reachabilityFence(objects);
    }
  }

  private static void printLimitWithoutLiveObjects() throws InterruptedException {
    for (int count = 0; count < 100 && getLimitMebibytes() > INITIAL_MEBIBYTES; count++) {
      collectGarbage();
    }
    System.out.println(getLimitMebibytes());
  }

  /** The listener runs on another thread. */
  private static void collectGarbage() throws InterruptedException {
    System.gc();
    Thread.sleep(100);
  }

  private static long getLimitMebibytes() {
    var options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    return Long.parseLong(options.getVMOption("SoftMaxHeapSize").getValue()) >> 20;
  }
}
