package io.orderbus.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.node.NodeConfig;
import io.orderbus.node.disk.SimulatedDisk;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.WireVersions;
import io.orderbus.protocol.message.Command.AdminCommand;
import io.orderbus.protocol.message.Command.CreateStream;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.Identity;
import io.orderbus.transport.Network;
import io.orderbus.transport.simulated.SimulatedEventLoop;
import io.orderbus.transport.simulated.SimulatedNetwork;
import io.orderbus.transport.simulated.Simulator;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Three real controllers and any number of {@link FakeNode}s, each on a host named by its id. */
final class TestCluster {
  static final List<String> ZONES = List.of("a", "b", "c");
  static final List<String> CONTROLLER_IDS =
      List.of("controller-a", "controller-b", "controller-c");
  static final Path DATA_DIRECTORY = Path.of("/data");
  static final Duration TIMEOUT = Duration.ofSeconds(5);

  final Simulator simulator;
  final SimulatedNetwork network;

  private final Map<String, WireVersions> wireVersionsByNodeId = new HashMap<>();
  private final Map<String, SimulatedEventLoop> eventLoops = new TreeMap<>();
  private final Map<String, SimulatedDisk> disks = new TreeMap<>();
  private final Map<String, ControllerNode> controllers = new TreeMap<>();
  private final Map<String, FakeNode> nodes = new TreeMap<>();
  private Consumer<Throwable> fatalErrorHandler =
      error -> {
        throw new AssertionError("a process failed", error);
      };

  /** Starts the controllers, and waits for a leader. */
  TestCluster(long seed) {
    simulator = new Simulator(seed);
    network = new SimulatedNetwork(simulator);
    for (String controllerId : CONTROLLER_IDS) {
      disks.put(controllerId, new SimulatedDisk(simulator.getRandom().nextLong()));
      startController(controllerId);
    }
    waitForLeader();
  }

  static NodeConfig createConfig(String nodeId) {
    Map<String, Address> controllerAddresses =
        CONTROLLER_IDS.stream().collect(Collectors.toMap(id -> id, id -> new Address(id, 7000)));
    Address address = new Address(nodeId, 7000);
    return new NodeConfig(
        "test",
        nodeId,
        getZone(nodeId),
        address,
        address,
        controllerAddresses,
        NodeConfig.DEFAULT_FAILURE_TIMEOUT);
  }

  /** Returns the zone in an id such as {@code broker-a1}. */
  static String getZone(String nodeId) {
    return String.valueOf(nodeId.charAt(nodeId.indexOf('-') + 1));
  }

  void setFatalErrorHandler(Consumer<Throwable> handler) {
    fatalErrorHandler = handler;
  }

  void startController(String controllerId) {
    Network controllerNetwork = startProcess(controllerId, Role.CONTROLLER);
    ControllerConfig config = new ControllerConfig(createConfig(controllerId), DATA_DIRECTORY);
    controllers.put(
        controllerId,
        ControllerNode.start(
            config, getEventLoop(controllerId), controllerNetwork, getDisk(controllerId)));
  }

  /** Starts a new run of the broker or target {@code nodeId}. */
  FakeNode startNode(String nodeId) {
    Role role = nodeId.startsWith("broker") ? Role.BROKER : Role.STORAGE;
    Network nodeNetwork = startProcess(nodeId, role);
    nodes.put(nodeId, new FakeNode(createConfig(nodeId), role, getEventLoop(nodeId), nodeNetwork));
    return getNode(nodeId);
  }

  /** Starts a target and {@code brokersPerZone} brokers in each zone. */
  void startNodes(int brokersPerZone) {
    for (String zone : ZONES) {
      startNode("target-" + zone);
      for (int ordinal = 1; ordinal <= brokersPerZone; ordinal++) {
        startNode("broker-" + zone + ordinal);
      }
    }
  }

  Network startProcess(String nodeId, Role role) {
    SimulatedEventLoop eventLoop =
        new SimulatedEventLoop(simulator, error -> fatalErrorHandler.accept(error));
    eventLoops.put(nodeId, eventLoop);
    return network.createNetwork(
        nodeId,
        eventLoop,
        new Identity("test", role, nodeId),
        createConfig(nodeId).getIdleTimeout(),
        wireVersionsByNodeId.getOrDefault(nodeId, WireVersions.CURRENT));
  }

  /** Sets the versions of the later processes of {@code nodeId}. */
  void setWireVersions(String nodeId, WireVersions versions) {
    wireVersionsByNodeId.put(nodeId, versions);
  }

  /** Ends a process so that its connections reset. */
  void killProcess(String nodeId) {
    getEventLoop(nodeId).stop();
    network.closeSockets(getEventLoop(nodeId));
    nodes.remove(nodeId);
    if (controllers.remove(nodeId) != null) {
      getDisk(nodeId).killProcess();
    }
  }

  void stopGracefully(String controllerId) {
    AtomicBoolean drained = new AtomicBoolean();
    getController(controllerId).drain(() -> drained.set(true));
    assertThat(simulator.runUntil(drained::get, ControllerNode.QUORUM_TIMEOUT.plus(TIMEOUT)))
        .isTrue();
    powerOff(controllerId);
  }

  /** Ends a process silently, and drops its unsynced writes. */
  void powerOff(String nodeId) {
    getEventLoop(nodeId).stop();
    nodes.remove(nodeId);
    if (controllers.remove(nodeId) != null) {
      getDisk(nodeId).losePower();
    }
  }

  void cutLink(String firstId, String secondId) {
    network.cutRoute(firstId, secondId);
    network.cutRoute(secondId, firstId);
  }

  void isolateNode(String nodeId) {
    eventLoops.keySet().forEach(otherId -> cutLink(nodeId, otherId));
  }

  void isolateZone(String zone) {
    for (String insideId : eventLoops.keySet()) {
      for (String outsideId : eventLoops.keySet()) {
        if (getZone(insideId).equals(zone) && !getZone(outsideId).equals(zone)) {
          cutLink(insideId, outsideId);
        }
      }
    }
  }

  SimulatedEventLoop getEventLoop(String nodeId) {
    return eventLoops.get(nodeId);
  }

  SimulatedDisk getDisk(String controllerId) {
    return disks.get(controllerId);
  }

  ControllerNode getController(String controllerId) {
    return controllers.get(controllerId);
  }

  Collection<ControllerNode> getRunningControllers() {
    return controllers.values();
  }

  FakeNode getNode(String nodeId) {
    return nodes.get(nodeId);
  }

  /** Returns the newest metadata that a running controller has applied. */
  ClusterMetadata getMetadata() {
    return controllers.values().stream()
        .map(ControllerNode::getMetadata)
        .max(Comparator.comparingLong(ClusterMetadata::getVersion))
        .orElseThrow();
  }

  List<String> getLeaderIds() {
    return controllers.keySet().stream().filter(id -> getController(id).isLeader()).toList();
  }

  String waitForLeader() {
    waitUntil(() -> getLeaderIds().size() == 1);
    return getLeaderIds().getFirst();
  }

  List<String> getFollowerIds() {
    String leaderId = waitForLeader();
    return CONTROLLER_IDS.stream().filter(id -> !id.equals(leaderId)).toList();
  }

  /** Returns how long {@code condition} took to hold. */
  Duration waitUntil(BooleanSupplier condition) {
    long startNanos = simulator.getTimeNanos();
    assertThat(simulator.runUntil(condition, TIMEOUT)).as("condition within %s", TIMEOUT).isTrue();
    return Duration.ofNanos(simulator.getTimeNanos() - startNanos);
  }

  void waitUntilConverged() {
    waitUntil(
        () ->
            getLeaderIds().size() == 1
                && controllers.values().stream()
                    .allMatch(
                        node -> node.getMetadata().getVersion() == getMetadata().getVersion()));
  }

  void runMillis(long millis) {
    simulator.runFor(Duration.ofMillis(millis));
  }

  /** Sends {@code command} once through {@code node}, and waits for its result. */
  Result executeCommand(FakeNode node, AdminCommand command) {
    List<Result> results = new ArrayList<>();
    node.client.call(command, results::add);
    waitUntil(() -> !results.isEmpty());
    return results.getFirst();
  }

  /** Creates a stream through {@code node}, with retries. Returns whether that succeeded. */
  boolean tryCreateStream(FakeNode node, String name) {
    long deadlineNanos = simulator.getTimeNanos() + TIMEOUT.toNanos();
    while (simulator.getTimeNanos() < deadlineNanos) {
      if (executeCommand(node, new CreateStream(name, 1)) instanceof Result.StreamCreated) {
        return true;
      }
      runMillis(10);
    }
    return false;
  }

  void createStream(FakeNode node, String name) {
    assertThat(tryCreateStream(node, name)).as("creation of stream %s", name).isTrue();
  }

  /** Returns whether every stream has completed the takeover of a running broker. */
  boolean areStreamsServed() {
    return getMetadata().getStreams().stream().allMatch(this::isServed);
  }

  private boolean isServed(StreamMetadata stream) {
    FakeNode owner = getNode(stream.ownerId());
    return owner != null && stream.isOwnedBy(owner.info) && stream.isTakeoverComplete();
  }
}
