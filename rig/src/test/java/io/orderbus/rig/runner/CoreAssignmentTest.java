package io.orderbus.rig.runner;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.rig.environment.CoreSet;
import io.orderbus.rig.system.ServerPlan;
import io.orderbus.rig.workload.Zone;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CoreAssignmentTest {
  @ParameterizedTest
  @ValueSource(ints = {24, 31, 32, 96})
  void assignsEachCoreOfALargeMachineOnceAndEquallyToZones(int coreCount) {
    CoreSet cores = createCores(coreCount);
    CoreAssignment assignment = new CoreAssignment(cores, 2);

    List<Integer> assigned = new ArrayList<>(assignment.getDelayLineCores().numbers());
    for (Zone zone : Zone.values()) {
      List<Integer> numbers = assignment.getZoneCores(zone).numbers();
      assertThat(numbers).hasSize((coreCount - 4) / 3);
      assigned.addAll(numbers);
    }
    assigned.addAll(assignment.getZoneCores(null).numbers());

    assertThat(assigned).isEqualTo(cores.numbers());
  }

  @Test
  void sharesAllCoresOfASmallMachine() {
    CoreSet cores = createCores(2);
    CoreAssignment assignment = new CoreAssignment(cores, 1);

    assertThat(assignment.getZoneCores(Zone.C)).isEqualTo(cores);
    assertThat(assignment.getDelayLineCores()).isEqualTo(cores);
  }

  private static CoreSet createCores(int count) {
    return new CoreSet(IntStream.range(0, count).map(index -> 2 * index).boxed().toList());
  }

  @Test
  void reservesOneCoreForEachBrokerAndTarget() {
    var assignment = new CoreAssignment(new CoreSet(IntStream.range(0, 32).boxed().toList()), 3);
    List<ServerPlan> servers =
        List.of(
            new ServerPlan("broker-a1", Zone.A, ServerPlan.Kind.BROKER, false),
            new ServerPlan("broker-a2", Zone.A, ServerPlan.Kind.BROKER, false),
            new ServerPlan("storage-a1", Zone.A, ServerPlan.Kind.STORAGE, true),
            new ServerPlan("storage-a2", Zone.A, ServerPlan.Kind.STORAGE, true),
            new ServerPlan("controller-a", Zone.A, ServerPlan.Kind.COORDINATOR, true),
            new ServerPlan("broker-b1", Zone.B, ServerPlan.Kind.BROKER, true));

    assertThat(servers)
        .map(server -> assignment.getServerCores(server, servers).toString())
        .containsExactly("3,7,8", "4,7,8", "5,7,8", "6,7,8", "7,8", "12,13,14,15,16");
    assertThat(assignment.getClientCores(Zone.A, servers)).hasToString("9,10,11");
    assertThat(assignment.getClientCores(Zone.B, servers)).hasToString("17,18,19,20");
  }
}
