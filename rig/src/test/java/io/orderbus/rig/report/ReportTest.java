package io.orderbus.rig.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.rig.history.SyntheticRun;
import io.orderbus.rig.plan.ReaderPlan;
import io.orderbus.rig.workload.Fault;
import io.orderbus.rig.workload.Zone;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class ReportTest {
  private static final ServerObservations NO_OBSERVATIONS =
      new ServerObservations(List.of(), null, List.of());

  @TempDir Path directory;
  private SyntheticRun run;

  @BeforeEach
  void createRun() {
    run =
        new SyntheticRun(
            directory, "{duration: 1s, streams: [{rate: 1}], expected: [{max_stall: 10ms}]}");
  }

  @Test
  void labelsOnlyEmulatedStorage() {
    commitOrder(3);
    Report emulated =
        Report.create(
            run.getHistory(), new ServerObservations(List.of(), null, List.of(), 400L, List.of()));

    assertThat(emulated.toJson().get("emulated_sync_latency_us").intValue()).isEqualTo(400);
    assertThat(emulated.formatSummary()).contains("EMULATED, not durable");
    assertThat(Report.create(run.getHistory(), NO_OBSERVATIONS).formatSummary())
        .doesNotContain("EMULATED");
  }

  @Test
  void addsEachSyncedWriteToTheRoundTripOfTheMedianPair() {
    commitOrder(3);
    List<FloorSample> samples =
        List.of(
            new FloorSample(Map.of("a-b", 900_000L, "a-c", 300_000L, "b-c", 500_000L), 400_000),
            new FloorSample(Map.of("a-b", 900_000L, "a-c", 300_000L, "b-c", 700_000L), 100_000));

    Report report =
        Report.create(
            run.getHistory(), new ServerObservations(List.of(), null, samples, null, List.of()));

    assertThat(report.toJson().at("/floor/round_trip_us/a-c/p50").intValue()).isEqualTo(300);
    assertThat(report.formatSummary()).contains("p50 0.80 ms, p99 0.90 ms (p50 of round trip b-c");
  }

  @Test
  void writesTheRequiredKeys() throws IOException {
    commitOrder(3);
    List<OwnershipSample> owners =
        List.of(
            new OwnershipSample(2, 0, "broker-b", Zone.B),
            new OwnershipSample(0, 0, "broker-a", Zone.A),
            new OwnershipSample(1, 0, "broker-a", Zone.A));
    Path file = directory.resolve("reports/out.json");
    Report.create(run.getHistory(), new ServerObservations(owners, 1.5, List.of()))
        .writeFiles(file);

    JsonNode expected =
        JsonMapper.shared()
            .readTree(
                """
                {"passed": true, "safety_violations": [], "rate_factor": 1.0,
                 "records_per_second": 1, "read_latency_us": null, "output_latency_us": null,
                 "ack_latency_us": {"p50": 3000, "p99": 3000, "p99.99": 3000, "max": 3000,
                                    "samples": 1, "infinite_samples": 0},
                 "orders": {"committed": 1, "rejected": 0, "unresolved": 0, "skipped": 0,
                            "excluded": 0, "unknown": 0},
                 "max_stall_ms": 3.0, "max_refusal_time_ms": null, "owner_changes": 1,
                 "server_cpu_cores": 1.5}
                """);
    JsonNode json = JsonMapper.shared().readTree(file);
    assertThat(json.properties()).containsAll(expected.properties());
    assertThat(json.at("/windows/0/max_stall_ms").doubleValue()).isEqualTo(3);
  }

  @Test
  void failsOnAMissedLimit() {
    commitOrder(11);
    Report report = Report.create(run.getHistory(), NO_OBSERVATIONS);

    assertThat(report.hasPassed()).isFalse();
    assertThat(report.formatSummary())
        .contains("max_stall is 11.00 ms, limit 10.00 ms")
        .endsWith("FAILED");
  }

  @Test
  void failsOnASafetyViolation() {
    commitOrder(3);
    run.answerOrder(0, run.sendOrder(0, 1, 0), 0, 3);
    Report report = Report.create(run.getHistory(), NO_OBSERVATIONS);

    assertThat(report.hasPassed()).isFalse();
    assertThat(report.formatSummary()).contains("lost_order in stream 0");
  }

  @Test
  void failsOnAnErrorAndEmbedsItInThePageAsData() throws IOException {
    commitOrder(3);
    Report report =
        Report.create(
            run.getHistory(),
            new ServerObservations(List.of(), null, List.of("</script> crashed")));
    report.writeFiles(directory.resolve("out.json"));

    assertThat(report.hasPassed()).isFalse();
    assertThat(directory.resolve("out.html"))
        .content()
        .contains("\\u003c/script> crashed")
        .containsOnlyOnce("</script>");
  }

  @Test
  void reportsASkippedFaultAndStillPasses() {
    commitOrder(3);
    run.addFault(Fault.Action.KILL, 500, 500, Set.of(), Set.of());

    assertThat(Report.create(run.getHistory(), NO_OBSERVATIONS).formatSummary())
        .contains("kill at 0.5 s matched no process")
        .endsWith("PASSED");
  }

  private void commitOrder(long latencyMillis) {
    ReaderPlan finalReader = run.getStream(0).finalReader();
    long id = run.sendOrder(0, 0, 0);
    run.answerOrder(0, id, 0, latencyMillis);
    run.deliverRecords(0, finalReader, 1_000, 0, id);
    run.getDeliveries(0, finalReader).recordEndOffset(1);
  }
}
