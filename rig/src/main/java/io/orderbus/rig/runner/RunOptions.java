package io.orderbus.rig.runner;

import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments of {@code workload run}. */
final class RunOptions {
  @Parameters(paramLabel = "FILE", description = "The workload; see workloads/FORMAT.md.")
  Path workloadFile;

  @Option(
      names = "--report",
      required = true,
      paramLabel = "OUT.json",
      description = "The JSON report. An HTML report is written beside it.")
  Path reportFile;

  @Option(
      names = "--rate-factor",
      paramLabel = "X",
      description = "Multiplies every rate. Default: ${DEFAULT-VALUE}.")
  double rateFactor = 1;

  @Option(
      names = "--system",
      paramLabel = "NAME",
      description = "The system under test: orderbus, aeron or kafka. Default: ${DEFAULT-VALUE}.")
  String systemName = "orderbus";

  @Option(
      names = "--keep-directory",
      paramLabel = "DIR",
      description = "Writes the log and configuration of each process to DIR, and keeps them.")
  @Nullable Path keepDirectory;

  @Option(
      names = "--work-directory",
      paramLabel = "DIR",
      description = "Holds the servers' disks during the run. Default: target/runs.")
  Path workDirectory = Path.of(System.getProperty("orderbus.home", "."), "target", "runs");

  @Option(
      names = "--emulated-sync-micros",
      paramLabel = "N",
      description =
          "Keeps the servers' disks on a tmpfs, and delays each sync by N microseconds. The report says that it is emulated and not durable.")
  @Nullable Long emulatedSyncMicros;

  /** Returns null if the servers use a real disk. */
  @Nullable Duration getEmulatedSyncLatency() {
    return emulatedSyncMicros == null ? null : Duration.of(emulatedSyncMicros, ChronoUnit.MICROS);
  }
}
