package io.orderbus.protocol.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.Address;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlacementTest {
  private static final List<String> ZONES = List.of("a", "b", "c");
  private static final int CLUSTER_COUNT = 200;

  private final Random random = new Random(1);
  private ClusterMetadata metadata = new ClusterMetadata();

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "one broker and target per host, x y z, z x y, 1 2 0",
    "two brokers per host, x x y y, y x, 1 1 0 0",
    "two brokers and targets per host, x x y y, y x y x, 1 3 0 2",
    "unequal broker counts, x y y, x y, 0 1 1",
    "broker without a local target, x y, y z, 1 0",
    "local target has an even share already, x x, y x, 1 0",
    "more targets than brokers, x y, w y z x, 3 1",
    "host names in different case, x y, Y X, 1 0"
  })
  void prefersTargetOnBrokerHost(
      String description, String brokerHosts, String targetHosts, String expectedIndexes) {
    registerNodes(Role.BROKER, "a", List.of(brokerHosts.split(" ")));
    registerNodes(Role.STORAGE, "a", List.of(targetHosts.split(" ")));

    List<NodeMetadata> targets = metadata.getZoneNodes(Role.STORAGE, "a");
    assertThat(getBrokers())
        .as(description)
        .map(owner -> targets.indexOf(rankNodes(Role.STORAGE, "a", owner).get(0)))
        .map(String::valueOf)
        .containsExactly(expectedIndexes.split(" "));
  }

  @Test
  void ranksBrokersAndTargetsInSameHostOrderForAnyNodeIds() {
    for (int clusterIndex = 0; clusterIndex < CLUSTER_COUNT; clusterIndex++) {
      metadata = new ClusterMetadata();
      for (String zone : ZONES) {
        List<String> hosts = new ArrayList<>(createHosts(zone + "-INDEX", 1 + random.nextInt(6)));
        registerNodes(Role.BROKER, zone, hosts);
        Collections.shuffle(hosts, random);
        registerNodes(Role.STORAGE, zone, hosts);
      }

      for (NodeMetadata owner : getBrokers()) {
        for (String zone : ZONES) {
          assertThat(rankHosts(Role.STORAGE, zone, owner))
              .isEqualTo(rankHosts(Role.BROKER, zone, owner));
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"localhost", "ZONE", "ZONE-ROLE", "ZONE-ROLE-INDEX"})
  void ranksByNodeIdIfAllOrNoTargetsShareBrokerHost(String hostPattern) {
    List<Role> roles = List.of(Role.BROKER, Role.STORAGE);
    for (int clusterIndex = 0; clusterIndex < CLUSTER_COUNT; clusterIndex++) {
      metadata = new ClusterMetadata();
      for (String zone : ZONES) {
        for (Role role : roles) {
          String pattern = hostPattern.replace("ZONE", zone).replace("ROLE", role.name());
          registerNodes(role, zone, createHosts(pattern, random.nextInt(7)));
        }
      }

      for (NodeMetadata owner : getBrokers()) {
        for (String zone : ZONES) {
          for (Role role : roles) {
            assertThat(rankNodes(role, zone, owner)).isEqualTo(rankByNodeId(role, zone, owner));
          }
        }
      }
    }
  }

  @Test
  void updatesRankingWhenTargetsChangeHosts() {
    registerNodes(Role.BROKER, "a", List.of("x", "y"));
    registerNodes(Role.STORAGE, "a", List.of("v", "w"));
    NodeMetadata owner = getBrokers().get(0);
    assertThat(rankHosts(Role.STORAGE, "a", owner)).containsExactly("v", "w");

    registerNodes(Role.STORAGE, "a", List.of("v", "x"));

    assertThat(rankHosts(Role.STORAGE, "a", owner)).containsExactly("x", "v");
  }

  /** The reference model: a ranking that ignores hosts. */
  private List<NodeMetadata> rankByNodeId(Role role, String zone, NodeMetadata owner) {
    List<NodeMetadata> nodes = new ArrayList<>(metadata.getZoneNodes(role, zone));
    if (!nodes.isEmpty()) {
      String ownerZone = owner.info().zone();
      Collections.rotate(nodes, -metadata.getZoneNodes(Role.BROKER, ownerZone).indexOf(owner));
      Collections.rotate(
          nodes.subList(1, nodes.size()),
          -Placement.getZones(metadata, Role.BROKER).indexOf(ownerZone));
    }
    return nodes;
  }

  private List<NodeMetadata> rankNodes(Role role, String zone, NodeMetadata owner) {
    return Placement.rankNodes(metadata, role, zone, owner.info().nodeId());
  }

  private List<String> rankHosts(Role role, String zone, NodeMetadata owner) {
    return rankNodes(role, zone, owner).stream().map(node -> node.info().address().host()).toList();
  }

  private List<NodeMetadata> getBrokers() {
    return metadata.getNodes().stream().filter(node -> node.info().role() == Role.BROKER).toList();
  }

  /** Registers one node on each of {@code hosts}, with ascending node ids. */
  private void registerNodes(Role role, String zone, List<String> hosts) {
    long version = metadata.getVersion() + 1;
    List<NodeMetadata> nodes = new ArrayList<>();
    for (int index = 0; index < hosts.size(); index++) {
      Address address = new Address(hosts.get(index), 7000 + index);
      NodeInfo info = new NodeInfo(role + "-" + zone + index, role, zone, address, 1, 0);
      nodes.add(new NodeMetadata(info, NodeStatus.UP, version));
    }
    metadata.apply(new MetadataUpdate(version - 1, version, nodes, List.of()));
  }

  private static List<String> createHosts(String pattern, int hostCount) {
    return IntStream.range(0, hostCount)
        .mapToObj(index -> pattern.replace("INDEX", Integer.toString(index)))
        .toList();
  }
}
