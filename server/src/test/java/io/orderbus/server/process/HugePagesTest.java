package io.orderbus.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.lang.module.ModuleDescriptor.Version;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

final class HugePagesTest {
  private static final Path SETTINGS = Path.of("/sys/kernel/mm/transparent_hugepage");

  @Test
  void mapsHeapOfZgcInHugePages() throws Exception {
    assumeTrue(
        Files.exists(SETTINGS.resolve("shmem_enabled"))
            && !Files.readString(SETTINGS.resolve("enabled")).contains("[never]")
            && !Files.readString(SETTINGS.resolve("shmem_enabled")).contains("[deny]")
            && Version.parse(System.getProperty("os.version")).compareTo(Version.parse("6.1")) > 0);
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseZGC",
                "-Xms64m",
                "-XX:+AlwaysPreTouch",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                HugePagesTest.class.getName())
            .redirectErrorStream(true)
            .start();
    List<String> output = process.inputReader().lines().toList();

    assertThat(output).anyMatch(line -> line.matches("ShmemPmdMapped: +[1-9]\\d* kB"));
  }

  public static void main(String[] arguments) throws IOException {
    HugePages.collapseHeap();
    System.out.println(Files.readString(Path.of("/proc/self/smaps_rollup")));
  }
}
