package io.orderbus.controller.scale;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.controller.ControllerConfig;
import io.orderbus.controller.ControllerNode;
import io.orderbus.controller.consensus.InitialLog;
import io.orderbus.node.NodeConfig;
import io.orderbus.node.disk.Disk;
import io.orderbus.node.disk.SimulatedDisk;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.Identity;
import io.orderbus.transport.Network;
import io.orderbus.transport.simulated.SimulatedEventLoop;
import io.orderbus.transport.simulated.SimulatedNetwork;
import io.orderbus.transport.simulated.Simulator;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Three real controllers with {@link EmulatedNodes}, in the simulation. */
final class ScaleCluster {
  static final Map<String, Address> CONTROLLER_ADDRESSES =
      EmulatedNodes.ZONES.stream()
          .map(zone -> "controller-" + zone)
          .collect(
              Collectors.toMap(id -> id, id -> new Address(id, 1), (id, _) -> id, TreeMap::new));

  private static final String CLUSTER_ID = "scale";
  private static final Path DATA_DIRECTORY = Path.of("/data");
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  final Simulator simulator = new Simulator(1);
  final SimulatedNetwork network = new SimulatedNetwork(simulator);
  final EmulatedNodes nodes;
  final Map<String, SimulatedEventLoop> controllerLoopsByZone = new TreeMap<>();

  private final Map<String, ControllerNode> controllersByZone = new TreeMap<>();
  private Set<String> leaderZones = Set.of();
  private int electionCount;

  /**
   * Starts a cluster, and returns when its nodes have registered.
   *
   * @param ownerZones the zones whose brokers own the streams at first
   * @param wrapDisk is applied to each controller's disk
   */
  ScaleCluster(
      int groupCount, int streamCount, List<String> ownerZones, UnaryOperator<Disk> wrapDisk)
      throws IOException {
    nodes = new EmulatedNodes(this, groupCount);
    List<StreamMetadata> streams = nodes.createStreams(streamCount, ownerZones);
    for (String zone : EmulatedNodes.ZONES) {
      var disk = new SimulatedDisk(1);
      InitialLog.writeLog(disk, DATA_DIRECTORY, /* incarnation= */ 1, streamCount, streams);
      startController(zone, wrapDisk.apply(disk));
    }
    nodes.startNodes();
    runFor(Duration.ofMillis(1200));
    waitUntil(() -> nodes.getMetadata().getNodes().size() == 6 * groupCount);
    nodes.setStoppedZone("");
    electionCount = 0;
  }

  SimulatedEventLoop createEventLoop() {
    return new SimulatedEventLoop(
        simulator,
        error -> {
          throw new AssertionError("a process failed", error);
        });
  }

  Network createNetwork(String nodeId, Role role, SimulatedEventLoop eventLoop) {
    return network.createNetwork(
        nodeId,
        eventLoop,
        new Identity(CLUSTER_ID, role, nodeId),
        createConfig("controller-a", "a").getIdleTimeout());
  }

  String getLeaderZone() {
    return leaderZones.iterator().next();
  }

  /** Returns how often a controller has become the leader since the nodes have registered. */
  int getElectionCount() {
    return electionCount;
  }

  /** Silences a zone with its controller, and returns how long its streams were not served. */
  Duration stopZone(String zone) {
    Set<Integer> streamIds = getStreamIdsOwnedIn(zone);
    controllerLoopsByZone.get(zone).setPaused(true);
    nodes.setStoppedZone(zone);
    return waitUntil(() -> nodes.areStreamsServed(streamIds));
  }

  Set<Integer> getStreamIdsOwnedIn(String zone) {
    ClusterMetadata metadata = nodes.getMetadata();
    return metadata.getStreams().stream()
        .filter(
            stream -> metadata.findNode(stream.ownerId()).orElseThrow().info().zone().equals(zone))
        .map(StreamMetadata::streamId)
        .collect(Collectors.toSet());
  }

  void runFor(Duration duration) {
    long endNanos = simulator.getTimeNanos() + duration.toNanos();
    while (simulator.getTimeNanos() < endNanos) {
      runStep();
    }
  }

  private Duration waitUntil(BooleanSupplier condition) {
    long startNanos = simulator.getTimeNanos();
    while (!condition.getAsBoolean()) {
      assertThat(Duration.ofNanos(simulator.getTimeNanos() - startNanos)).isLessThan(TIMEOUT);
      runStep();
    }
    return Duration.ofNanos(simulator.getTimeNanos() - startNanos);
  }

  private void runStep() {
    simulator.runFor(POLL_INTERVAL);
    Set<String> previousZones = leaderZones;
    leaderZones = new TreeSet<>(controllersByZone.keySet());
    leaderZones.removeIf(zone -> !controllersByZone.get(zone).isLeader());
    electionCount += previousZones.containsAll(leaderZones) ? 0 : 1;
  }

  private void startController(String zone, Disk disk) {
    String nodeId = "controller-" + zone;
    SimulatedEventLoop eventLoop = createEventLoop();
    controllerLoopsByZone.put(zone, eventLoop);
    controllersByZone.put(
        zone,
        ControllerNode.start(
            new ControllerConfig(createConfig(nodeId, zone), DATA_DIRECTORY),
            eventLoop,
            createNetwork(nodeId, Role.CONTROLLER, eventLoop),
            disk));
  }

  private static NodeConfig createConfig(String nodeId, String zone) {
    Address address = CONTROLLER_ADDRESSES.get(nodeId);
    return new NodeConfig(
        CLUSTER_ID,
        nodeId,
        zone,
        address,
        address,
        CONTROLLER_ADDRESSES,
        NodeConfig.DEFAULT_FAILURE_TIMEOUT);
  }
}
