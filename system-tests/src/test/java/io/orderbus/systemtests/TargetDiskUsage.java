package io.orderbus.systemtests;

import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Samples the sizes of the storage targets' files during a workload run, until it is closed. It
 * does not see a disk that is prepared for {@code power_loss}, which the run mounts privately.
 */
final class TargetDiskUsage implements AutoCloseable {
  static final List<String> TARGET_NAMES = List.of("storage-a1", "storage-b1", "storage-c1");

  private static final long SAMPLE_INTERVAL_MILLIS = 100;

  /** The bytes of one target's files at one time. */
  record Sample(String targetName, long walBytes, long spillBytes) {}

  private final Path workDirectory;
  private final List<Sample> samples = new CopyOnWriteArrayList<>();
  private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();

  @SuppressWarnings("FutureReturnValueIgnored") // getSamples fails if there are none.
  TargetDiskUsage(Path workDirectory) {
    this.workDirectory = workDirectory;
    executor.scheduleWithFixedDelay(
        this::takeSamples, 0, SAMPLE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  long getPeakWalBytes(String targetName) {
    return getSamples(targetName).mapToLong(Sample::walBytes).max().orElseThrow();
  }

  long getPeakSpillBytes(String targetName) {
    return getSamples(targetName).mapToLong(Sample::spillBytes).max().orElseThrow();
  }

  /** Returns the size of the spill files just before the run's files were deleted. */
  long getFinalSpillBytes(String targetName) {
    return getSamples(targetName).toList().getLast().spillBytes();
  }

  @Override
  public void close() {
    executor.close();
  }

  private Stream<Sample> getSamples(String targetName) {
    return samples.stream().filter(sample -> sample.targetName().equals(targetName));
  }

  private void takeSamples() {
    List<Sample> round = new ArrayList<>();
    for (File runDirectory : listFiles(workDirectory.toFile()).toList()) {
      for (String name : TARGET_NAMES) {
        File data = new File(runDirectory, name + "/disk/data");
        long walBytes = sumFileBytes(data, "wal-");
        if (walBytes > 0) {
          round.add(new Sample(name, walBytes, sumFileBytes(new File(data, "spill"), "spill-")));
        }
      }
    }
    // The run writes its report before it deletes its files.
    if (!workDirectory.resolveSibling("report.json").toFile().exists()) {
      samples.addAll(round);
    }
  }

  private static long sumFileBytes(File directory, String namePrefix) {
    return listFiles(directory)
        .filter(file -> file.getName().startsWith(namePrefix))
        .mapToLong(File::length)
        .sum();
  }

  /** Unlike {@code Files}, {@link File} tolerates files that are deleted concurrently. */
  private static Stream<File> listFiles(File directory) {
    File[] files = directory.listFiles();
    return files == null ? Stream.empty() : Arrays.stream(files);
  }
}
