package io.orderbus.rig.runner;

import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The arguments of {@code workload run}. */
final class RunOptions {
  @Mixin WorkloadOptions workload;
  @Mixin ReportOption report;

  @Option(
      names = "--system",
      paramLabel = "NAME",
      description = "The system under test: orderbus, aeron or kafka. Default: ${DEFAULT-VALUE}.")
  String systemName = "orderbus";

  @Option(names = "--tls", description = "Uses mutual TLS on every connection; orderbus only.")
  boolean tls;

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

  @Option(
      names = "--finish-timeout-seconds",
      paramLabel = "N",
      description =
          "Fails and reports the run if its drain and final read take over N seconds. Default: waits while they progress.")
  @Nullable Integer finishTimeoutSeconds;

  @Option(
      names = "--upgrade-to",
      paramLabel = "CHECKOUT",
      description =
          "From time 0, upgrades the servers to this built checkout, rolls back, upgrades again and finalizes.")
  @Nullable Path upgradeHome;

  @Option(
      names = "--no-warm-up",
      description = "Starts the servers without their warm-up, and so sooner.")
  boolean skipsWarmUp;

  /** Returns null if the servers use a real disk. */
  @Nullable Duration getEmulatedSyncLatency() {
    return emulatedSyncMicros == null ? null : Duration.of(emulatedSyncMicros, ChronoUnit.MICROS);
  }
}
