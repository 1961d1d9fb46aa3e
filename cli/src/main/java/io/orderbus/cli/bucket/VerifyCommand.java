package io.orderbus.cli.bucket;

import io.orderbus.broker.offline.BucketVerifier;
import io.orderbus.broker.offline.BucketVerifier.StreamReport;
import io.orderbus.cli.console.Output;
import io.orderbus.protocol.Limits;
import io.orderbus.server.config.ConfigFiles;
import io.orderbus.server.config.ConfigFiles.BucketFile;
import io.orderbus.server.process.CommandException;
import io.orderbus.server.process.ExitCode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "verify",
    description = {
      "Check a bucket's checksums, and that no stream has a gap.",
      "Needs no running cluster, and changes nothing. Exit code 10 if an object is corrupt, and"
          + " otherwise 11 if records are missing."
    },
    footer = "%nExample:%n  ./orderbus verify --config /tmp/bus/broker-a/config.yaml")
public final class VerifyCommand implements Callable<Integer> {
  record Row(
      String name,
      int streamId,
      String state,
      long startOffset,
      long endOffset,
      long objectCount,
      long sizeBytes) {
    static Row of(StreamReport stream) {
      return new Row(
          stream.name(),
          stream.streamId(),
          Finding.formatState(stream.problems()),
          stream.startOffset(),
          stream.endOffset(),
          stream.objectCount(),
          stream.sizeBytes());
    }
  }

  record Report(String clusterId, boolean intact, List<Row> streams, List<Finding> problems) {}

  /** Each download holds one object of about 4 MiB in the heap. */
  private static final int MAX_PARALLELISM = 128;

  private static final Duration RECHECK_DELAY = Duration.ofSeconds(2);

  @Option(
      names = "--config",
      paramLabel = "FILE",
      required = true,
      description = "A cluster file or a broker's file. Only cluster_id and object_store are read.")
  Path configFile;

  @Option(
      names = "--cluster-id",
      paramLabel = "ID",
      description = "Check this cluster's objects. Default: the cluster_id of FILE.")
  @Nullable String clusterId;

  @Option(names = "--stream", paramLabel = "NAME", description = "Check only this stream.")
  @Nullable String streamName;

  @Option(
      names = "--parallelism",
      paramLabel = "N",
      defaultValue = "32",
      description = "The most downloads at once. Default: ${DEFAULT-VALUE}.")
  int parallelism;

  @Mixin Output output;

  @Override
  public Integer call() {
    if (parallelism < 1 || parallelism > MAX_PARALLELISM) {
      throw new CommandException(
          ExitCode.INVALID_INPUT, "--parallelism must be 1 to " + MAX_PARALLELISM);
    }
    BucketFile config = ConfigFiles.readBucket(configFile);
    String id =
        clusterId == null ? config.clusterId() : Limits.checkName("--cluster-id", clusterId);
    try (BucketSession session = new BucketSession(config.objectStore(), output)) {
      BucketVerifier verifier = new BucketVerifier(session.getBucket(), parallelism, RECHECK_DELAY);
      List<StreamReport> streams =
          session.runWithProgress(
              () ->
                  verifier.verifyCluster(id, name -> streamName == null || streamName.equals(name)),
              () -> formatProgress(verifier));
      if (streams.isEmpty()) {
        throw session.createNotFoundError(
            streamName == null ? "no stream" : "no stream \"%s\"".formatted(streamName), id);
      }
      return printReport(id, streams).getValue();
    }
  }

  private static String formatProgress(BucketVerifier verifier) {
    return verifier.getReadBytes() == 0
        ? "listing: %d MiB so far".formatted(verifier.getListedBytes() >> 20)
        : "checked %d of %d MiB"
            .formatted(verifier.getReadBytes() >> 20, verifier.getListedBytes() >> 20);
  }

  private ExitCode printReport(String id, List<StreamReport> streams) {
    List<Row> rows = streams.stream().map(Row::of).toList();
    List<Finding> findings =
        streams.stream()
            .flatMap(
                stream ->
                    stream.problems().stream()
                        .map(problem -> Finding.of(stream.name(), stream.streamId(), problem)))
            .toList();
    if (!output.isJson()) {
      output.printTable(rows);
    }
    String summary =
        "checked %d objects of cluster %s: %s"
            .formatted(
                rows.stream().mapToLong(Row::objectCount).sum(),
                id,
                Finding.formatState(
                    streams.stream().flatMap(stream -> stream.problems().stream()).toList()));
    output.printResult(
        new Report(id, findings.isEmpty(), rows, findings),
        Stream.concat(findings.stream().map(Finding::formatLine), Stream.of(summary))
            .collect(Collectors.joining("\n")));
    return Finding.getExitCode(findings);
  }
}
