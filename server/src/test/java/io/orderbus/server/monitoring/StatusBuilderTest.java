package io.orderbus.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.node.LatencyRecorder;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.health.ClusterReport;
import io.orderbus.protocol.health.ControllerReport;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.protocol.statistics.NodeStatistics.BrokerStatistics;
import io.orderbus.protocol.statistics.NodeStatistics.TargetStatistics;
import io.orderbus.protocol.statistics.StreamStatistics;
import io.orderbus.protocol.statistics.StreamStatistics.Acknowledgements;
import io.orderbus.protocol.statistics.StreamStatistics.Lag;
import io.orderbus.server.monitoring.StatusDocument.Activity;
import io.orderbus.server.monitoring.StatusDocument.ServerStatus;
import io.orderbus.server.monitoring.StatusDocument.StreamFigures;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class StatusBuilderTest {
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final Address ADDRESS = new Address("127.0.0.1", 1);

  private final RecentReports reports = new RecentReports();
  private LatencyRecorder latencies = new LatencyRecorder();

  @Test
  void derivesRateAndQuantilesFromTheLastTenSeconds() {
    for (int second = 0; second < 30; second++) {
      latencies.recordLatency(second < 15 ? 400_000 : 1_900, 980);
      latencies.recordLatency(20_000, 20);
      reportBroker();
    }

    StatusDocument document = createDocument();
    assertThat(document.acks().perSecond()).isEqualTo(1000);
    assertThat(document.acks().p50Micros()).isBetween(1_500L, 2_000L);
    assertThat(document.acks().p99Micros()).isEqualTo(20_000);
    List<Activity> history = document.zones().getFirst().ackHistory();
    assertThat(history).hasSize(RecentReports.HISTORY_ROUND_COUNT);
    assertThat(history.get(history.size() - 20).p50Micros()).isBetween(250_000L, 500_000L);
    assertThat(history.getFirst().perSecond()).isNull();
  }

  @Test
  void ignoresTheCounterResetOfARestart() {
    for (int second = 0; second < 10; second++) {
      if (second == 5) {
        latencies = new LatencyRecorder();
      }
      latencies.recordLatency(1_000, 100);
      reportBroker();
    }

    assertThat(createDocument().acks().perSecond()).isEqualTo(100);
  }

  @Test
  void showsNoCurrentFiguresForASilentNode() {
    for (int second = 0; second < 5; second++) {
      latencies.recordLatency(1_000, 100);
      reportBroker();
    }
    IntStream.range(0, 4).forEach(_ -> reports.startRound());

    ServerStatus broker = createDocument().zones().getFirst().nodes().getFirst();
    assertThat(broker.broker()).isNull();
    assertThat(broker.activity()).isEqualTo(new Activity(null, null, null, null));
  }

  @Test
  void extrapolatesTheGrowthOfSpill() {
    for (long second = 0; second < 100; second++) {
      long usedBytes = 1000 * Math.max(0, second - 80);
      reports.startRound();
      reports.addNodeReport(
          "storage-a",
          second * SECOND_NANOS,
          new TargetStatistics(
              latencies.createHistogram(), 0, 0, 1, 1, usedBytes, 500_000 - usedBytes, true));
    }

    assertThat(
            createDocument()
                .zones()
                .getFirst()
                .nodes()
                .getLast()
                .target()
                .secondsUntilSpillIsFull())
        .isEqualTo(481);
  }

  @Test
  void sumsAStreamOverItsBrokersAndTakesTheOffloadLagFromItsOwner() {
    for (long second = 0; second < 23; second++) {
      reports.startRound();
      reports.addStreamReport(
          "broker-a",
          second * SECOND_NANOS,
          new StreamStatistics(
              1,
              "orders",
              true,
              true,
              900,
              new Lag(5, 50),
              1,
              new Acknowledgements(300 * second, 0, 300_000 * second),
              1,
              Lag.NONE,
              List.of()));
      reports.addStreamReport(
          "broker-b",
          second * SECOND_NANOS,
          new StreamStatistics(
              1,
              "orders",
              false,
              true,
              890,
              new Lag(7, 70),
              2,
              new Acknowledgements(100 * second, 4 * second, 500_000 * second),
              1,
              new Lag(3, 30),
              List.of()));
    }

    assertThat(createDocument().streams().getFirst().figures())
        .isEqualTo(
            new StreamFigures(900, 400L, 2_000L, 0.01, 3, 2, new Lag(3, 30), new Lag(5, 50)));
  }

  private void reportBroker() {
    reports.startRound();
    reports.addNodeReport(
        "broker-a",
        reports.getRound() * SECOND_NANOS,
        new BrokerStatistics(latencies.createHistogram(), 0, 0, 0, 0, 0, 0));
  }

  private StatusDocument createDocument() {
    MetadataUpdate metadata =
        new MetadataUpdate(
            0,
            1,
            List.of(createNode("broker-a", Role.BROKER), createNode("storage-a", Role.STORAGE)),
            List.of(new StreamMetadata(1, "orders", 0, "", 0, List.of(), 0, 0, 1)));
    ControllerReport leader =
        new ControllerReport(
            "controller-a", "a", ADDRESS, ControllerReport.State.LEADER, List.of());
    return new StatusBuilder(
            new ClusterView(new ClusterReport(List.of(leader), metadata, List.of())), reports)
        .createDocument("venue", "controller-a", 0);
  }

  private static NodeMetadata createNode(String nodeId, Role role) {
    return new NodeMetadata(new NodeInfo(nodeId, role, "a", ADDRESS, 1, 1), NodeStatus.UP, 1);
  }
}
