package io.orderbus.systemtests;

import static io.orderbus.systemtests.WorkloadResult.getOrderCount;
import static io.orderbus.systemtests.WorkloadResult.runWorkload;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import tools.jackson.databind.JsonNode;

/** Zones and links are cut or degraded under load. */
@Execution(CONCURRENT)
@Tag("timed")
class NetworkFaultsIT {
  @Test
  void refusesEachIsolatedZoneWhileTheOthersCommit() throws IOException {
    WorkloadResult run = runWorkload("zone-cuts");

    List<String> isolatedBrokers = List.of("broker-a1", "broker-b1", "broker-c1");
    for (int index = 0; index < isolatedBrokers.size(); index++) {
      JsonNode cut = run.getWindow(index + 1);
      assertThat(getOrderCount(cut, "rejected")).isPositive();
      assertThat(cut.required("max_refusal_time_ms").isNumber()).isTrue();
      for (int stream = 0; stream < 3; stream++) {
        assertThat(run.getOwner(stream, cut.required("to_s").asDouble()))
            .isNotEqualTo(isolatedBrokers.get(index));
      }
    }
    assertThat(getOrderCount(run.getWindow(4), "rejected")).as("after the last heal").isZero();
  }

  @Test
  void keepsOwnershipAwayFromABrokerThatIsStillCutOff() throws IOException {
    WorkloadResult run = runWorkload("heal-flapping");

    assertThat(run.getOwners(0, 7, 32)).hasSize(1).doesNotContain(run.getOwner(0, 0));
    assertThat(run.getOrderCount("rejected")).isPositive();
    assertThat(getOrderCount(run.getWindow(1), "rejected")).as("after the last heal").isZero();
  }

  @Test
  void treatsAOneWayCutOfAZoneAsIsolation() throws IOException {
    WorkloadResult run = runWorkload("one-way-cuts");

    assertThat(run.getOwner(0, 8)).isNotEqualTo(run.getOwner(0, 1));
    assertThat(run.getOwner(0, 21)).isNotEqualTo(run.getOwner(0, 14));
    assertThat(run.getOrderCount("rejected")).isPositive();
  }

  @Test
  void commitsFromEveryZoneThroughSingleLinkCuts() throws IOException {
    WorkloadResult run = runWorkload("single-link-cuts");

    assertThat(run.getOrderCount("excluded")).as("orders of isolated producers").isZero();
    assertThat(run.getOwner(0, 25)).isNotEqualTo(run.getFaultTarget(2));
  }

  @Test
  void commitsFromEveryZoneThroughPacketLoss() throws IOException {
    WorkloadResult run = runWorkload("lossy-link");

    assertThat(run.getOrderCount("excluded")).as("orders of isolated producers").isZero();
  }
}
