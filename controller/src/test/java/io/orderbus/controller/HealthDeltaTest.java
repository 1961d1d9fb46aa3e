package io.orderbus.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.controller.ownership.HealthDecoder;
import io.orderbus.controller.ownership.HealthDelta;
import io.orderbus.controller.ownership.HealthEncoder;
import io.orderbus.controller.ownership.HealthReport;
import io.orderbus.controller.ownership.HealthReport.Observation;
import io.orderbus.controller.ownership.TargetLists;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.message.ControllerMessage.Heartbeat;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.Role;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HealthDeltaTest {
  private final HealthEncoder encoder = new HealthEncoder();
  private final HealthDecoder decoder = new HealthDecoder(new TargetLists());
  private final HealthReport report =
      createReport(
          createObservation("broker-a1", 7, "target-a", "target-b"),
          createObservation("broker-b1", 7, "target-b"),
          createObservation("broker-c1", 7, "target-a", "target-b"));

  @BeforeEach
  void sendFirstReport() {
    encoder.encodeReport(report);
    assertThat(decoder.decodeReport(encoder.encodeInitialDelta())).isEqualTo(report);
  }

  @Test
  void sendsEachListOfTargetsOnce() {
    assertThat(encoder.encodeInitialDelta().targetIdLists()).hasSize(2);
  }

  @Test
  void sendsNothingOfUnchangedRuns() {
    HealthDelta delta = encoder.encodeReport(report);

    assertThat(delta.replacements()).isEmpty();
    assertThat(delta.progress()).isEmpty();
    assertThat(decoder.decodeReport(delta)).isEqualTo(report);
  }

  @Test
  void sendsHeartbeatOnlyIfMoreThanItsProgressHasChanged() {
    HealthReport next =
        createReport(
            createObservation("broker-a1", 8, "target-a", "target-b"),
            createObservation("broker-c1", 7, "target-a"),
            createObservation("broker-c2", 7));

    HealthDelta delta = encoder.encodeReport(next);

    assertThat(delta.progress()).hasSize(1);
    assertThat(delta.replacements()).hasSize(2);
    assertThat(decoder.decodeReport(delta)).isEqualTo(next);
  }

  @Test
  void needsInitialDeltaAfterMissedOne() {
    HealthReport next = createReport(createObservation("broker-b1", 9));
    encoder.encodeReport(next);
    HealthDelta delta = encoder.encodeReport(next);

    assertThatThrownBy(() -> decoder.decodeReport(delta))
        .isInstanceOf(MalformedDataException.class);
    assertThat(decoder.decodeReport(encoder.encodeInitialDelta())).isEqualTo(next);
  }

  @Test
  void refusesIndexOfMissingList() {
    List<HealthDelta.Replacement> replacements = encoder.encodeInitialDelta().replacements();
    var delta =
        new HealthDelta(true, 1, true, List.of(), replacements, List.of(List.of()), List.of());

    assertThatThrownBy(() -> decoder.decodeReport(delta))
        .isInstanceOf(MalformedDataException.class);
  }

  private static HealthReport createReport(Observation... observations) {
    return new HealthReport(/* complete= */ true, List.of(observations));
  }

  private static Observation createObservation(String brokerId, long version, String... targetIds) {
    NodeInfo broker =
        TestCluster.createConfig(brokerId).createNodeInfo(Role.BROKER, 0, new SplittableRandom(1));
    return new Observation(
        new Heartbeat(broker, version, false, List.of(targetIds), List.of(3)), 2);
  }
}
