package io.orderbus.cli.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.broker.BrokerConfig;
import io.orderbus.broker.BrokerNode;
import io.orderbus.client.ClientBuilder;
import io.orderbus.client.OrderbusClient;
import io.orderbus.controller.ControllerConfig;
import io.orderbus.controller.ControllerNode;
import io.orderbus.node.Node;
import io.orderbus.node.NodeConfig;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.message.Command.GetEndOffset;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.server.config.ConfigFiles;
import io.orderbus.server.security.NodeSecurity;
import io.orderbus.server.warmup.MemoryBucket;
import io.orderbus.server.warmup.MemoryDisk;
import io.orderbus.storage.StorageConfig;
import io.orderbus.storage.StorageNode;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.Network;
import io.orderbus.transport.netty.NettyRuntime;
import io.orderbus.transport.tls.CredentialStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;

/** The nine nodes of a {@link TestDeployment} in this process, on real sockets and memory disks. */
final class TlsCluster implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(60);
  static final List<String> BROKERS = List.of("broker-a", "broker-b", "broker-c");
  static final List<String> ONE_NODE_OF_EACH_ROLE =
      List.of("broker-a", "storage-a", "controller-a");

  private static final int WAL_FILE_BYTES = 2 << 20;

  /**
   * A node has no close method, since it ends with its process. While the nodes stay reachable, the
   * leak detector reports only the buffers that they have lost, and not those that they hold.
   */
  private static final List<Node> STARTED_NODES = new CopyOnWriteArrayList<>();

  private final MemoryBucket bucket = new MemoryBucket();
  private final TestDeployment deployment;
  private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
  private final NettyRuntime nodeRuntime = NettyRuntime.start("nodes", fatalErrors::add);
  private final NettyRuntime peerRuntime = NettyRuntime.start("peers", fatalErrors::add);
  private final Map<String, Address> addressesByNode = new HashMap<>();
  private final Map<String, NodeSecurity> securityByNode = new HashMap<>();
  private final Map<Path, CredentialStore> peerCredentials = new HashMap<>();

  TlsCluster(TestDeployment deployment) throws IOException {
    this.deployment = deployment;
    Files.writeString(
        deployment.getClusterFile(), "failure_timeout: 1s\n", StandardOpenOption.APPEND);
    for (String zone : List.of("a", "b", "c")) {
      startZone(zone);
    }
  }

  Address getAddress(String nodeId) {
    return addressesByNode.get(nodeId);
  }

  NodeSecurity getSecurity(String nodeId) {
    return securityByNode.get(nodeId);
  }

  OrderbusClient createClient(String name) {
    return createClientBuilder(deployment.getCredentials(name)).build();
  }

  ClientBuilder createClientBuilder(Path credentials) {
    return OrderbusClient.builder()
        .bootstrap(BROKERS.stream().map(broker -> getAddress(broker).toString()).toList())
        .credentials(credentials)
        .requestTimeout(TIMEOUT)
        .writeTimeout(TIMEOUT);
  }

  /** Connects with the certificate of {@code name}, and waits for the handshake. */
  TestPeer connectPeer(String name, String nodeId) throws IOException {
    return connectPeer(deployment.getCredentials(name), nodeId);
  }

  TestPeer connectPeer(Path credentials, String nodeId) throws IOException {
    if (!peerCredentials.containsKey(credentials)) {
      peerCredentials.put(credentials, CredentialStore.open(credentials));
    }
    Network network =
        peerRuntime.createNetwork(peerCredentials.get(credentials), TIMEOUT.toNanos());
    return new TestPeer(peerRuntime, network, getAddress(nodeId));
  }

  /** Creates a stream, waits until every broker serves it, and returns its id. */
  int createStream(String name) throws IOException {
    try (OrderbusClient admin = createClient("admin")) {
      admin.getAdmin().createStream(name);
      int streamId = admin.getAdmin().describeStream(name).streamId();
      for (String broker : BROKERS) {
        try (TestPeer peer = connectPeer("admin", broker)) {
          peer.callUntilAvailable(new GetEndOffset(streamId));
        }
      }
      return streamId;
    }
  }

  /** Also checks that no input has stopped a node. */
  @Override
  public void close() {
    peerRuntime.close();
    nodeRuntime.close();
    peerCredentials.values().forEach(CredentialStore::close);
    securityByNode.values().forEach(NodeSecurity::close);
    assertThat(fatalErrors).isEmpty();
  }

  private void startZone(String zone) {
    Path file = deployment.getClusterFile();
    EventLoop loop = nodeRuntime.getEventLoop();

    ControllerConfig controller = ConfigFiles.readController(file, "controller-" + zone);
    Network controllerNetwork = createNetwork(Role.CONTROLLER, controller.node());
    startNode(
        controller.node(),
        () -> ControllerNode.start(controller, loop, controllerNetwork, new MemoryDisk()));

    StorageConfig full = ConfigFiles.readStorage(file, "storage-" + zone);
    StorageConfig storage =
        StorageConfig.createScaled(
            full.node(), full.dataDirectory(), WAL_FILE_BYTES, StorageConfig.NO_SPILL_LIMIT);
    Network storageNetwork = createNetwork(Role.STORAGE, storage.node());
    startNode(
        storage.node(), () -> StorageNode.start(storage, loop, storageNetwork, new MemoryDisk()));

    BrokerConfig config = ConfigFiles.readBroker(file, "broker-" + zone).broker();
    Network brokerNetwork = createNetwork(Role.BROKER, config.node());
    NodeSecurity security = getSecurity(config.node().nodeId());
    BrokerNode broker =
        startNode(
            config.node(),
            () ->
                BrokerNode.start(
                    config, loop, brokerNetwork, bucket.createStore(loop), security.getPolicy()));
    security.setPolicyListener(policy -> loop.execute(() -> broker.setAccessPolicy(policy)));
  }

  private <T extends Node> T startNode(NodeConfig config, Supplier<T> starter) {
    T node = nodeRuntime.invokeAndWait(starter);
    STARTED_NODES.add(node);
    getSecurity(config.nodeId()).attachNode(nodeRuntime.getEventLoop(), node);
    return node;
  }

  private Network createNetwork(Role role, NodeConfig node) {
    NodeSecurity security = NodeSecurity.open(deployment.getClusterFile(), role, node);
    securityByNode.put(node.nodeId(), security);
    addressesByNode.put(node.nodeId(), node.listen());
    // A peer on a blocking socket sends no keepalive.
    return security.createNetwork(nodeRuntime, TIMEOUT.multipliedBy(2));
  }
}
