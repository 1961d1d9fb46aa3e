package io.orderbus.rig.runner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.rig.system.ServerPlan;
import io.orderbus.rig.workload.Fault;
import io.orderbus.rig.workload.Zone;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskRequirementsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          action: power_loss, target: {stream: 0, zone: owner}             | true  | false | false
          action: power_loss, target: {role: storage, zone: a}             | true  | false | false
          action: power_loss, target: {role: storage, zone: b}             | false | false | false
          action: power_loss, target: {role: owner}                        | false | false | false
          action: power_loss, disk: empty, target: {role: storage}         | false | false | false
          action: kill, target: {role: storage}                            | false | false | false
          action: slow_disk, delay: 1ms, target: {role: server}            | false | true  | false
          action: kill, disk: old, target: {role: storage, stream: 1}      | false | false | true
          """)
  void preparesATargetOnlyForFaultsThatCanSelectIt(
      String fault, boolean powerLoss, boolean syncDelay, boolean snapshot) {
    ServerPlan target = new ServerPlan("storage-a1", Zone.A, ServerPlan.Kind.STORAGE, true);
    assertThat(DiskRequirements.of(target, List.of(TestFaults.parseFault(fault))))
        .isEqualTo(new DiskRequirements(powerLoss, syncDelay, snapshot));
  }

  @Test
  void rejectsADiskFaultOfTheObjectStore() {
    Fault fault = TestFaults.parseFault("action: kill, disk: empty, target: {role: object_store}");
    assertThatThrownBy(() -> DiskRequirements.checkFaults(List.of(fault)))
        .hasMessageContainingAll("faults[0]", "object_store");
  }
}
