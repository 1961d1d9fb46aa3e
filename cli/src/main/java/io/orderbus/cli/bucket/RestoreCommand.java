package io.orderbus.cli.bucket;

import io.orderbus.archive.KeyRange;
import io.orderbus.broker.offline.ClusterRestorer;
import io.orderbus.broker.offline.ClusterRestorer.GapPolicy;
import io.orderbus.broker.offline.ClusterRestorer.OmittedStream;
import io.orderbus.broker.offline.ClusterRestorer.StreamPlan;
import io.orderbus.cli.console.Output;
import io.orderbus.controller.consensus.InitialLog;
import io.orderbus.node.disk.LocalDisk;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.metadata.Incarnation;
import io.orderbus.server.config.ConfigFiles;
import io.orderbus.server.config.ConfigFiles.BucketFile;
import io.orderbus.server.process.CommandException;
import io.orderbus.server.process.ExitCode;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "restore",
    description = {
      "Build a new cluster from a lost cluster's bucket.",
      "Run it on one controller's machine, before any node of the new cluster has started. Each"
          + " stream continues after its last offloaded record. No old object is changed."
    },
    footer = {
      "%nExample:",
      "  ./orderbus restore --config cluster.yaml --from venue \\",
      "      --controller-directory /var/lib/orderbus/controller-a"
    })
public final class RestoreCommand implements Callable<Integer> {
  /** A stream, with a null {@code endTime} if it has no entry. */
  record Row(
      String name,
      int streamId,
      long startOffset,
      long endOffset,
      @Nullable String endTime,
      long omittedRecords) {
    static Row of(StreamPlan plan) {
      long endMicros = plan.continuation().timestampMicros();
      return new Row(
          plan.descriptor().name(),
          plan.descriptor().streamId(),
          plan.descriptor().start().offset(),
          plan.continuation().end().offset(),
          endMicros == 0 ? null : Instant.EPOCH.plus(endMicros, ChronoUnit.MICROS).toString(),
          plan.omittedRecordCount());
    }
  }

  record Report(
      String clusterId,
      String from,
      boolean restored,
      List<Row> streams,
      List<Integer> omittedStreamIds,
      List<Finding> problems) {}

  @Option(
      names = "--config",
      paramLabel = "FILE",
      required = true,
      description =
          "The new cluster's file, or that of one of its brokers: a new cluster_id, and the old"
              + " bucket.")
  Path configFile;

  @Option(
      names = "--from",
      paramLabel = "ID",
      required = true,
      description = "The cluster_id of the lost cluster.")
  String oldClusterId;

  @Option(
      names = "--controller-directory",
      paramLabel = "DIR",
      required = true,
      description = "The data_directory of one new controller. Created if missing.")
  Path controllerDirectory;

  @Option(
      names = "--on-gap",
      paramLabel = "fail|truncate|keep",
      defaultValue = "fail",
      description =
          "If a stream has a gap or a corrupt end: restore nothing (the default), end the stream"
              + " at its first gap, or keep its gaps and the records after them.")
  String gapPolicyName;

  @Option(names = "--dry-run", description = "Say where each stream would end, and write nothing.")
  boolean dryRun;

  @Mixin Output output;

  @Override
  public Integer call() throws IOException {
    Limits.checkName("--from", oldClusterId);
    GapPolicy gapPolicy = parseGapPolicy();
    BucketFile config = ConfigFiles.readBucket(configFile);
    checkControllerDirectory();
    LocalDisk disk = new LocalDisk();
    InitialLog.checkDirectory(disk, controllerDirectory);
    try (BucketSession session = new BucketSession(config.objectStore(), output)) {
      var restorer = new ClusterRestorer(session.getBucket(), oldClusterId, config.clusterId());
      List<StreamPlan> plans = planStreams(session, restorer, gapPolicy);
      List<OmittedStream> omitted = restorer.getOmittedStreams();
      List<Finding> findings = new ArrayList<>(listFindings(plans));
      omitted.forEach(
          stream -> findings.add(Finding.of(stream.name(), stream.streamId(), stream.problem())));
      boolean isRefused = gapPolicy == GapPolicy.FAIL && !findings.isEmpty();
      if (!isRefused && !dryRun) {
        long incarnation = Incarnation.create(new SecureRandom());
        int lastStreamId =
            session.runWithProgress(
                () -> restorer.storePlans(plans, incarnation),
                () -> "storing the first objects of %d streams".formatted(plans.size()));
        InitialLog.writeLog(
            disk,
            controllerDirectory,
            incarnation,
            lastStreamId,
            plans.stream().map(StreamPlan::toMetadata).toList());
      }
      printReport(config.clusterId(), plans, omitted, findings, isRefused);
      return (isRefused ? Finding.getExitCode(findings) : ExitCode.SUCCESS).getValue();
    }
  }

  /** With a log that no controller reads, the new cluster would start without streams. */
  private void checkControllerDirectory() {
    List<Path> expected = ConfigFiles.readControllerDirectories(configFile);
    if (!expected.isEmpty()
        && !expected.contains(controllerDirectory.toAbsolutePath().normalize())) {
      throw new CommandException(
          ExitCode.INVALID_INPUT,
          "--controller-directory %s is not the data_directory of a controller in %s; expected one of: %s"
              .formatted(controllerDirectory, configFile, expected));
    }
  }

  private GapPolicy parseGapPolicy() {
    return switch (gapPolicyName) {
      case "fail" -> GapPolicy.FAIL;
      case "truncate" -> GapPolicy.TRUNCATE;
      case "keep" -> GapPolicy.KEEP;
      default ->
          throw new CommandException(
              ExitCode.INVALID_INPUT,
              "--on-gap must be fail, truncate or keep, not " + gapPolicyName);
    };
  }

  private List<StreamPlan> planStreams(
      BucketSession session, ClusterRestorer restorer, GapPolicy gapPolicy) {
    List<StreamPlan> plans;
    try {
      plans =
          session.runWithProgress(
              () -> restorer.planStreams(gapPolicy),
              () -> "found the ends of %d streams".formatted(restorer.getPlannedStreamCount()));
    } catch (MalformedDataException e) {
      throw new CommandException(ExitCode.CORRUPT, CommandException.formatMessage(e));
    }
    if (plans.isEmpty() && !restorer.getOmittedStreams().isEmpty()) {
      OmittedStream first = restorer.getOmittedStreams().getFirst();
      throw new CommandException(
          Finding.getExitCode(List.of(Finding.of(first.name(), first.streamId(), first.problem()))),
          first.problem().message());
    }
    if (plans.isEmpty()) {
      throw session.createNotFoundError("no stream", oldClusterId);
    }
    return plans;
  }

  private static List<Finding> listFindings(List<StreamPlan> plans) {
    return plans.stream()
        .flatMap(
            plan ->
                plan.problems().stream()
                    .map(
                        problem ->
                            Finding.of(
                                plan.descriptor().name(), plan.descriptor().streamId(), problem)))
        .toList();
  }

  private void printReport(
      String clusterId,
      List<StreamPlan> plans,
      List<OmittedStream> omitted,
      List<Finding> findings,
      boolean isRefused) {
    List<Row> rows = plans.stream().map(Row::of).toList();
    List<String> lines = new ArrayList<>(findings.stream().map(Finding::formatLine).toList());
    for (StreamPlan plan : plans) {
      if (!plan.storedName().equals(plan.descriptor().name())) {
        lines.add(
            "%s is a substitute name: %s"
                .formatted(
                    plan.descriptor().name(),
                    plan.storedName().isEmpty()
                        ? "the bucket has none for that stream"
                        : "a newer stream is named " + plan.storedName()));
      }
    }
    for (OmittedStream stream : omitted) {
      lines.add(
          "stream \"%s\" (id %d) is omitted: the new cluster lacks all its records"
              .formatted(stream.name(), stream.streamId()));
    }
    if (isRefused) {
      lines.add(
          "restored nothing: put the objects back, or add --on-gap truncate or --on-gap keep");
    } else if (dryRun) {
      lines.add("restored nothing: this was a dry run");
    } else {
      lines.add(
          "restored %s as %s: start all its nodes. Records from each END_OFFSET on are lost."
              .formatted(oldClusterId, clusterId));
      plans.stream()
          .flatMap(plan -> plan.descriptor().listRetainedRanges().stream())
          .map(KeyRange::clusterId)
          .filter(originId -> !originId.equals(clusterId))
          .distinct()
          .forEach(
              originId ->
                  lines.add(
                      "keep the prefix %s/: %s reads its history there"
                          .formatted(originId, clusterId)));
    }
    if (!output.isJson()) {
      output.printTable(rows);
    }
    output.printResult(
        new Report(
            clusterId,
            oldClusterId,
            !isRefused && !dryRun,
            rows,
            omitted.stream().map(OmittedStream::streamId).toList(),
            findings),
        String.join("\n", lines));
  }
}
