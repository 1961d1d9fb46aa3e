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

    List<Long> output = process.inputReader().lines().map(Long::valueOf).toList();

    assertThat(output).hasSize(3);
    long oldMebibytes = output.getFirst();
    assertThat(oldMebibytes).isGreaterThanOrEqualTo(LIVE_MEBIBYTES);
    assertThat(output.get(1)).isEqualTo(3 * oldMebibytes);
    assertThat(output.getLast()).isEqualTo(INITIAL_MEBIBYTES);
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
      long oldMebibytes = 0;
      long limitMebibytes = 0;
      for (int count = 0;
          count < 100 && (oldMebibytes < LIVE_MEBIBYTES || limitMebibytes != 3 * oldMebibytes);
          count++) {
        collectGarbage();
        oldMebibytes = getOldGenerationMebibytes();
        limitMebibytes = getLimitMebibytes();
      }
      System.out.println(oldMebibytes);
      System.out.println(limitMebibytes);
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

  /** It counts whole pages, and so exceeds the size of the live objects. */
  private static long getOldGenerationMebibytes() {
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getName().equals("ZGC Old Generation"))
        .mapToLong(pool -> pool.getUsage().getUsed() >> 20)
        .sum();
  }

  private static long getLimitMebibytes() {
    var options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    return Long.parseLong(options.getVMOption("SoftMaxHeapSize").getValue()) >> 20;
  }
}
