package io.orderbus.rig.distributed;

import io.orderbus.rig.distributed.Documents.FloorMeasurement;
import io.orderbus.rig.distributed.Documents.GeneratorRecord;
import io.orderbus.rig.distributed.Documents.RunRecord;
import io.orderbus.rig.environment.EnvironmentException;
import io.orderbus.rig.history.HistoryArchive;
import io.orderbus.rig.history.HistoryFiles;
import io.orderbus.rig.history.RunHistory;
import io.orderbus.rig.plan.LoadPlan;
import io.orderbus.rig.plan.StreamPlan;
import io.orderbus.rig.plan.WorkerPlan;
import io.orderbus.rig.report.Report;
import io.orderbus.rig.report.ServerObservations;
import io.orderbus.rig.runner.ReportOption;
import io.orderbus.rig.workload.Zone;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Merges the parts of a run's history, and checks them one stream at a time. */
@Command(
    name = "check",
    description = "Merge and check the histories of a coordinator and its generators.",
    sortOptions = false,
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:Every check and limit holds.",
      "1:A check or limit failed.",
      "2:A part of the history is missing, corrupt or from another run."
    },
    footer = "%nExample:%n  ./orderbus workload check history --report report.json")
public final class CheckCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "DIR",
      arity = "1..*",
      description = "The --history directories, or one that holds all their files.")
  List<Path> historyDirectories;

  @Mixin ReportOption reportOption;

  @Option(
      names = "--work-directory",
      paramLabel = "DIR",
      description =
          "Holds the uncompressed history of up to one stream per core. Default: ${DEFAULT-VALUE}.")
  Path workDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Override
  public Integer call() {
    try (TemporaryDirectory logDirectory = TemporaryDirectory.create(workDirectory)) {
      reportOption.prepareFile();
      RunRecord run = Documents.readFile(findFile(Documents.RUN_FILE_NAME), RunRecord.class);
      LoadPlan plan = run.definition().createPlan();
      HistoryFiles files = new HistoryFiles(logDirectory.path());
      Report report =
          Report.create(
              new RunHistory(
                  run.workloadName(),
                  CoordinateCommand.SYSTEM_NAME,
                  plan,
                  files,
                  run.timeline(),
                  run.errors()),
              mergeObservations(run, plan),
              (stream, analysis) -> runWithLogs(files, run.runId(), stream, analysis));
      report.writeFiles(reportOption.file);
      System.out.println(report.formatSummary());
      return report.hasPassed() ? 0 : 1;
    } catch (IOException | UncheckedIOException e) {
      throw new EnvironmentException("cannot write to --report or --work-directory", e);
    }
  }

  private ServerObservations mergeObservations(RunRecord run, LoadPlan plan) {
    Map<Zone, List<FloorMeasurement>> measurementsByZone = new TreeMap<>();
    List<String> errors = new ArrayList<>();
    long clockErrorNanos = 0;
    for (WorkerPlan worker : plan.workers()) {
      Path file = findFile(Documents.getGeneratorFileName(worker));
      GeneratorRecord generator = Documents.readFile(file, GeneratorRecord.class);
      if (generator.runId() != run.runId()) {
        throw new EnvironmentException(
            "%s has runId=%d, expected %d".formatted(file, generator.runId(), run.runId()));
      }
      measurementsByZone
          .computeIfAbsent(worker.zone(), _ -> new ArrayList<>())
          .addAll(generator.floorMeasurements());
      generator.errors().forEach(error -> errors.add(worker.name() + ": " + error));
      clockErrorNanos = Math.max(clockErrorNanos, generator.clockErrorNanos());
    }
    return new ServerObservations(
        run.ownershipSamples(),
        null,
        FloorRecorder.mergeMeasurements(measurementsByZone),
        null,
        Math.ceilDiv(clockErrorNanos, 1_000),
        null,
        errors);
  }

  private void runWithLogs(HistoryFiles files, long runId, StreamPlan stream, Runnable analysis) {
    for (WorkerPlan worker : stream.getWorkers()) {
      Path archiveFile = findFile(HistoryArchive.getFileName(stream, worker));
      try {
        HistoryArchive.readArchive(files, stream, worker, runId, archiveFile);
      } catch (IOException e) {
        throw new EnvironmentException("cannot read " + archiveFile, e);
      }
    }
    analysis.run();
    try {
      files.deleteLogs(stream);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path findFile(String name) {
    return historyDirectories.stream()
        .map(directory -> directory.resolve(name))
        .filter(Files::isRegularFile)
        .findFirst()
        .orElseThrow(() -> new EnvironmentException(name + " is in none of " + historyDirectories));
  }
}
