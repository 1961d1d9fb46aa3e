package io.orderbus.rig.runner;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.rig.system.ClusterState;
import io.orderbus.rig.system.ClusterState.StreamState;
import io.orderbus.rig.system.ServerPlan;
import io.orderbus.rig.system.SystemUnderTest;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SelectorResolverTest {
  private static final Map<String, StreamState> STREAMS =
      Map.of(
          "first", new StreamState("broker-c2", List.of("storage-a2", "storage-c2")),
          "second", new StreamState("broker-a1", List.of("storage-a1", "storage-b2")));

  private final List<ServerPlan> servers =
      SystemUnderTest.createSystem("orderbus").planServers(TestFaults.parseWorkload().topology());

  /** The one worker is named after the arguments that selected it. */
  private final SelectorResolver resolver =
      new SelectorResolver(
          servers,
          List.of("first", "second"),
          (role, stream, zone) -> List.of("worker/" + role + "/" + stream + "/" + zone));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          role: owner, stream: 0                  | broker-c2
          role: owner                             | broker-a1 broker-c2
          role: owner, zone: a                    | broker-a1
          role: owner, stream: 0, zone: a         | ''
          role: broker, stream: 0, zone: owner+2  | broker-b1 broker-b2
          role: storage, zone: b                  | storage-b1 storage-b2
          role: storage, stream: 0                | storage-a2
          role: storage, stream: 0, zone: owner   | storage-c2
          role: storage, stream: 0, zone: b       | storage-b1
          role: coordinator                       | controller-b
          role: coordinator, zone: a              | ''
          role: server, stream: 0, zone: owner+1  | broker-a1 broker-a2 controller-a storage-a1 storage-a2
          role: producer, stream: 1, zone: owner  | worker/PRODUCER/1/a
          role: matcher                           | worker/MATCHER/null/null
          role: object_store                      | object-store
          stream: 0, zone: owner                  | broker-c1 broker-c2 controller-c storage-c1 storage-c2 worker/null/null/c
          """)
  void selectsTheProcessesThatTheFormatDefines(String selector, String expectedNames) {
    assertThat(String.join(" ", resolveSelector(selector, "controller-b")))
        .isEqualTo(expectedNames);
  }

  @Test
  void selectsNothingWhenTheSystemHasNoCoordinator() {
    assertThat(resolveSelector("role: coordinator", null)).isEmpty();
  }

  private Set<String> resolveSelector(String selector, String coordinator) {
    return resolver.resolveSelector(
        TestFaults.parseFault("action: kill, target: {" + selector + "}").target(),
        new ClusterState(coordinator, STREAMS, true));
  }
}
