package io.orderbus.rig.runner;

import io.orderbus.rig.history.HistoryArchive;
import io.orderbus.rig.history.RunHistory;
import io.orderbus.rig.plan.StreamPlan;
import io.orderbus.rig.plan.WorkerPlan;
import io.orderbus.rig.report.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Stores the history of a failed check beside its report, since the run's tmpfs ends with it. */
public final class FailedHistory {
  /** The {@code runId} of the {@link HistoryArchive}s. Their directory identifies the run. */
  public static final long RUN_ID = 0;

  /** Linux allows a process 65,530 mappings, and only a collection releases those of the logs. */
  private static final int STREAMS_PER_COLLECTION = 100;

  private FailedHistory() {}

  /**
   * Returns the new directory, or empty if {@code report} has no safety violation and no error. It
   * never replaces the history of an earlier run.
   */
  public static Optional<Path> storeHistory(RunHistory history, Report report, Path reportFile)
      throws IOException {
    JsonNode json = report.toJson();
    if (json.required("safety_violations").isEmpty() && json.required("errors").isEmpty()) {
      return Optional.empty();
    }
    Path directory =
        Files.createTempDirectory(
            reportFile.toAbsolutePath().getParent(), reportFile.getFileName() + ".history-");
    var workerStarts =
        history.plan().workers().stream()
            .collect(Collectors.toMap(WorkerPlan::name, history.files()::readWorkerStarts));
    new JsonMapper()
        .writeValue(
            directory.resolve("failed-run.json"),
            Map.of("report", json, "timeline", history.timeline(), "workerStarts", workerStarts));
    for (StreamPlan stream : history.plan().streams()) {
      for (WorkerPlan worker : stream.getWorkers()) {
        Path file = directory.resolve(HistoryArchive.getFileName(stream, worker));
        HistoryArchive.writeArchive(history.files(), stream, worker, RUN_ID, file);
      }
      if ((stream.index() + 1) % STREAMS_PER_COLLECTION == 0) {
        System.gc();
      }
    }
    return Optional.of(directory);
  }
}
