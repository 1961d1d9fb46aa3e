package io.orderbus.rig.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.rig.plan.RecordId;
import io.orderbus.rig.plan.StreamPlan;
import io.orderbus.rig.plan.WorkerPlan;
import io.orderbus.rig.report.Report;
import io.orderbus.rig.report.ServerObservations;
import io.orderbus.rig.runner.FailedHistory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class HistoryArchiveTest {
  private static final long RUN_ID = -42;
  private static final int ORDER_COUNT = 30_000;

  @TempDir Path directory;
  private SyntheticRun run;
  private StreamPlan stream;
  private RunHistory copy;

  /** The history has three violations, so that a copy that loses a log cannot give its report. */
  @BeforeEach
  void writeArchives() throws IOException {
    run =
        new SyntheticRun(
            Files.createDirectory(directory.resolve("original")),
            "{duration: 40s, streams: [{rate: 1, matcher: {outputs: 1}}]}");
    copy =
        new SyntheticRun(
                Files.createDirectory(directory.resolve("copy")),
                "{duration: 40s, streams: [{rate: 1, matcher: {outputs: 1}}]}")
            .getHistory();
    stream = run.getStream(0);
    SplittableRandom random = new SplittableRandom(1);
    OutputLog outputs = run.openOutputs(0, 0);
    for (int index = 0; index < ORDER_COUNT; index++) {
      long offset = 2L * index;
      long id = run.sendOrder(0, random.nextInt(stream.producers().size()), index);
      run.answerOrder(0, id, index == 7 ? 1 : offset, index + random.nextInt(50));
      if (index == 9) {
        run.answerOrder(0, id, OrderLog.REFUSED, 100);
      }
      long outputId = RecordId.encodeOutput(id, 1);
      run.deliverRecords(
          0,
          stream.matchers().getFirst(),
          index + 3,
          offset,
          id,
          index == 11 ? RecordId.CORRUPT : outputId);
      run.deliverRecords(0, stream.finalReader(), 50_000, offset, id, outputId);
      outputs.recordBatch((index + 9) * SyntheticRun.MILLISECOND, offset + 1, offset, offset + 1);
    }
    run.getDeliveries(0, stream.finalReader()).recordEndOffset(2L * ORDER_COUNT);
    for (WorkerPlan worker : stream.getWorkers()) {
      HistoryArchive.writeArchive(
          run.getHistory().files(), stream, worker, RUN_ID, getArchiveFile(worker));
    }
  }

  @Test
  void givesTheSameReportAsTheOriginalLogs() throws IOException {
    readArchives(RUN_ID);
    ServerObservations observations = new ServerObservations(List.of(), null, List.of());
    JsonNode report = Report.create(copy, observations).toJson();
    assertThat(report.get("safety_violations")).hasSize(3);
    assertThat(report).isEqualTo(Report.create(run.getHistory(), observations).toJson());
  }

  @Test
  void keepsTheHistoryOfAFailedCheck() throws IOException {
    ServerObservations observations = new ServerObservations(List.of(), null, List.of());
    Report report = Report.create(run.getHistory(), observations);

    Path kept =
        FailedHistory.storeHistory(run.getHistory(), report, directory.resolve("report.json"))
            .orElseThrow();

    for (WorkerPlan worker : stream.getWorkers()) {
      Path file = kept.resolve(HistoryArchive.getFileName(stream, worker));
      HistoryArchive.readArchive(copy.files(), stream, worker, FailedHistory.RUN_ID, file);
    }
    assertThat(Report.create(copy, observations).toJson()).isEqualTo(report.toJson());
    assertThat(kept.resolve("failed-run.json")).content().contains("timeline", "workerStarts");
  }

  @Test
  void rejectsTheArchiveOfAnotherRun() {
    assertThatThrownBy(() -> readArchives(7)).hasMessageContaining("runId=-42, expected 7");
  }

  @Test
  void rejectsACorruptOrTruncatedArchive() throws IOException {
    Path file = getArchiveFile(stream.getWorkers().getFirst());
    byte[] bytes = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(bytes, bytes.length - 1));
    assertThatThrownBy(() -> readArchives(RUN_ID)).isInstanceOf(IOException.class);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
    assertThatThrownBy(() -> readArchives(RUN_ID)).isInstanceOf(IOException.class);
  }

  private void readArchives(long runId) throws IOException {
    for (WorkerPlan worker : stream.getWorkers()) {
      HistoryArchive.readArchive(copy.files(), stream, worker, runId, getArchiveFile(worker));
    }
  }

  private Path getArchiveFile(WorkerPlan worker) {
    return directory.resolve(HistoryArchive.getFileName(stream, worker));
  }
}
