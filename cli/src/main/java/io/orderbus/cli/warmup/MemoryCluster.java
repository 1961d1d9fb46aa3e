package io.orderbus.cli.warmup;

import io.orderbus.broker.BrokerConfig;
import io.orderbus.broker.BrokerNode;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.internal.ClientConfig;
import io.orderbus.client.internal.DefaultClient;
import io.orderbus.controller.ControllerConfig;
import io.orderbus.controller.ControllerNode;
import io.orderbus.node.NodeConfig;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.storage.StorageConfig;
import io.orderbus.storage.StorageNode;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.Identity;
import io.orderbus.transport.Network;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListSet;

/** The production nodes and client on one event loop, on which all methods must be called. */
final class MemoryCluster {
  private static final String CLUSTER_ID = "warm-up";
  private static final List<String> ZONES = List.of("a", "b", "c");
  private static final Duration FAILURE_TIMEOUT = Duration.ofMillis(100);
  private static final Path DATA_DIRECTORY = Path.of("/data");
  private static final int WAL_FILE_BYTES = 128 << 10;
  private static final long CACHE_BYTES = 4 << 20;

  private final NavigableSet<String> objectKeys = new ConcurrentSkipListSet<>();
  private final EventLoop eventLoop;
  private final MemoryNetwork network;
  private final Map<String, Address> controllerAddresses = new TreeMap<>();

  /** Starts a controller and a target, named {@code storage-ZONE}, in each of the zones a to c. */
  MemoryCluster(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
    this.network = new MemoryNetwork(eventLoop);
    for (String zone : ZONES) {
      controllerAddresses.put("controller-" + zone, getAddress("controller-" + zone));
    }
    for (String zone : ZONES) {
      startController(createConfig("controller-" + zone, zone));
      startTarget(createConfig("storage-" + zone, zone));
    }
  }

  BrokerNode startBroker(String nodeId, String zone) {
    return BrokerNode.start(
        new BrokerConfig(createConfig(nodeId, zone), CACHE_BYTES),
        eventLoop,
        createNetwork(Role.BROKER, nodeId),
        new DiscardingObjectStore(eventLoop, objectKeys));
  }

  OrderbusClient startClient(String zone, List<String> brokerIds, Duration requestTimeout) {
    return new DefaultClient(
        new ClientConfig(
            brokerIds.stream().map(MemoryCluster::getAddress).toList(),
            zone,
            ClientConfig.DEFAULT_WRITE_TIMEOUT,
            requestTimeout,
            ClientConfig.DEFAULT_PRODUCER_QUEUE_BYTES),
        eventLoop,
        network.createNetwork(DefaultClient.IDENTITY));
  }

  void isolateNode(String nodeId) {
    network.isolateNode(nodeId);
  }

  private void startController(NodeConfig config) {
    ControllerNode.start(
        new ControllerConfig(config, DATA_DIRECTORY),
        eventLoop,
        createNetwork(Role.CONTROLLER, config.nodeId()),
        new MemoryDisk());
  }

  private void startTarget(NodeConfig config) {
    StorageNode.start(
        StorageConfig.createScaled(
            config, DATA_DIRECTORY, WAL_FILE_BYTES, StorageConfig.NO_SPILL_LIMIT),
        eventLoop,
        createNetwork(Role.STORAGE, config.nodeId()),
        new MemoryDisk());
  }

  private NodeConfig createConfig(String nodeId, String zone) {
    Address address = getAddress(nodeId);
    return new NodeConfig(
        CLUSTER_ID, nodeId, zone, address, address, controllerAddresses, FAILURE_TIMEOUT);
  }

  private Network createNetwork(Role role, String nodeId) {
    return network.createNetwork(new Identity(CLUSTER_ID, role, nodeId));
  }

  private static Address getAddress(String nodeId) {
    return new Address(nodeId, 1);
  }
}
