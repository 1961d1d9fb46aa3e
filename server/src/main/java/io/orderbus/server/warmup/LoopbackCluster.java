package io.orderbus.server.warmup;

import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.s3.S3ObjectStore;
import io.orderbus.broker.BrokerConfig;
import io.orderbus.broker.BrokerNode;
import io.orderbus.broker.role.BrokerTuning;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.internal.ClientConfig;
import io.orderbus.client.internal.DefaultClient;
import io.orderbus.client.internal.warmup.LoopbackNetworks;
import io.orderbus.client.internal.warmup.TemporaryDirectory;
import io.orderbus.controller.ControllerConfig;
import io.orderbus.controller.ControllerNode;
import io.orderbus.node.Node;
import io.orderbus.node.NodeConfig;
import io.orderbus.node.access.AccessPolicy;
import io.orderbus.node.access.ClientRights;
import io.orderbus.node.disk.LocalDisk;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.server.process.Logging;
import io.orderbus.storage.StorageConfig;
import io.orderbus.storage.StorageNode;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.Identity;
import io.orderbus.transport.Network;
import io.orderbus.transport.netty.NettyRuntime;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A controller, a target and a broker in each of three zones, named {@code ROLE-ZONE}, on loopback
 * sockets. Compiled code assumes the classes that it has seen, so the nodes of this process's role
 * use production's disk or object store. The others use memory, which costs less. Not thread-safe.
 */
final class LoopbackCluster implements AutoCloseable {
  private record RunningNode(Node node, NettyRuntime runtime, Runnable releaseResources) {}

  static final List<String> ZONES = List.of("a", "b", "c");

  private static final String CLIENT_NAME = "client";

  /** Cold code on a busy machine misses the default. A kill is detected without this timeout. */
  private static final Duration FAILURE_TIMEOUT = Duration.ofMillis(600);

  private static final Duration CLIENT_TIMEOUT = Duration.ofSeconds(20);

  // These sizes make a few megabytes of traffic reach eviction, offload, trim and file reuse.
  private static final int WAL_FILE_BYTES = 1 << 20;
  private static final long CACHE_BYTES = 1 << 20;
  private static final int CHECKPOINT_BYTES = 128 << 10;

  private final String clusterId = "warm-up-" + UUID.randomUUID();
  private final WarmUp.Options options;
  private final CompletableFuture<?> failure;
  private final Map<String, Identity> identities = new HashMap<>();
  private final Map<String, Address> addresses = new HashMap<>();
  private final Map<String, RunningNode> nodes = new HashMap<>();
  private final MemoryBucket bucket = new MemoryBucket();
  private final LoopbackNetworks networks;

  /** Runs the controllers and the clients, which are never stopped. */
  private final NettyRuntime sharedRuntime;

  private @Nullable TemporaryDirectory directory;
  private @Nullable LoopbackS3Server s3Server;

  /** Starts no node. An error that ends a node's loop completes {@code failure}. */
  LoopbackCluster(WarmUp.Options options, CompletableFuture<?> failure) {
    this.options = options;
    this.failure = failure;
    identities.put(CLIENT_NAME, new Identity(clusterId, Role.CLIENT, CLIENT_NAME));
    for (Role role : List.of(Role.CONTROLLER, Role.STORAGE, Role.BROKER)) {
      for (String nodeId : getNodeIds(role)) {
        identities.put(nodeId, new Identity(clusterId, role, nodeId));
      }
    }
    networks = LoopbackNetworks.create(List.copyOf(identities.values()), options.usesTls());
    sharedRuntime = startRuntime(NettyRuntime.Options.DEFAULT);
  }

  static List<String> getNodeIds(Role role) {
    return ZONES.stream().map(zone -> role.formatName() + "-" + zone).toList();
  }

  void startNodes() throws IOException {
    for (Identity member : identities.values()) {
      if (member.role() != Role.CLIENT) {
        addresses.put(member.nodeId(), networks.reserveAddress());
      }
    }
    directory = options.role() == Role.STORAGE ? new TemporaryDirectory() : null;
    s3Server = options.role() == Role.BROKER ? new LoopbackS3Server(bucket) : null;
    for (Role role : List.of(Role.CONTROLLER, Role.STORAGE, Role.BROKER)) {
      getNodeIds(role).forEach(this::startNode);
    }
  }

  /** Starts or restarts a node. A target in memory restarts with an empty disk. */
  void startNode(String nodeId) {
    Identity identity = Objects.requireNonNull(identities.get(nodeId));
    Role role = identity.role();
    // One polling loop covers that code, and each further one would take another core.
    boolean polls = role == options.role() && nodeId.endsWith(ZONES.getLast());
    NettyRuntime runtime =
        role == Role.CONTROLLER
            ? sharedRuntime
            : startRuntime(
                new NettyRuntime.Options(
                    polls ? options.loop().maxPollTime() : Duration.ZERO,
                    role == options.role() ? Math.min(1, options.loop().socketThreadCount()) : 0));
    try {
      Network network = networks.createNetwork(runtime, identity);
      NodeConfig config = createConfig(nodeId);
      networks.releaseAddress(config.listen());
      nodes.put(
          nodeId,
          runtime.invokeAndWait(
              () ->
                  switch (role) {
                    case CONTROLLER -> startController(config, runtime, network);
                    case STORAGE -> startTarget(config, runtime, network);
                    default -> startBroker(config, runtime, network);
                  }));
    } catch (RuntimeException e) {
      runtime.close();
      throw e;
    }
  }

  /** Closes the sockets of a broker or target, as if its process had been killed. */
  void killNode(String nodeId) {
    RunningNode running = Objects.requireNonNull(nodes.remove(nodeId));
    running.runtime.close();
    running.releaseResources.run();
  }

  /** Calls {@code function} on the node's loop. */
  <T> CompletableFuture<T> callNode(String nodeId, Function<Node, T> function) {
    RunningNode running = Objects.requireNonNull(nodes.get(nodeId));
    return CompletableFuture.supplyAsync(
        () -> function.apply(running.node), running.runtime.getEventLoop()::execute);
  }

  OrderbusClient startClient(String zone) {
    ClientConfig config =
        new ClientConfig(
            getNodeIds(Role.BROKER).stream().map(this::getAddress).toList(),
            zone,
            CLIENT_TIMEOUT,
            CLIENT_TIMEOUT,
            ClientConfig.DEFAULT_PRODUCER_QUEUE_BYTES);
    Network network =
        networks.createNetwork(sharedRuntime, Objects.requireNonNull(identities.get(CLIENT_NAME)));
    return sharedRuntime.invokeAndWait(
        () -> new DefaultClient(config, sharedRuntime.getEventLoop(), network));
  }

  @Override
  public void close() throws IOException {
    try (networks;
        TemporaryDirectory _ = directory;
        LoopbackS3Server _ = s3Server) {
      sharedRuntime.close();
      List.copyOf(nodes.keySet()).forEach(this::killNode);
    }
  }

  private NettyRuntime startRuntime(NettyRuntime.Options loop) {
    return NettyRuntime.start(
        Logging.WARM_UP_THREAD_PREFIX, loop.withSmallBuffers(), failure::completeExceptionally);
  }

  /** A controller's code is compiled without a profile, so the class of its disk has no effect. */
  private RunningNode startController(NodeConfig config, NettyRuntime runtime, Network network) {
    var node =
        ControllerNode.start(
            new ControllerConfig(config, getDataDirectory(config)),
            runtime.getEventLoop(),
            network,
            new MemoryDisk());
    return new RunningNode(node, runtime, () -> {});
  }

  private RunningNode startTarget(NodeConfig config, NettyRuntime runtime, Network network) {
    StorageNode node =
        StorageNode.start(
            StorageConfig.createScaled(
                config, getDataDirectory(config), WAL_FILE_BYTES, StorageConfig.NO_SPILL_LIMIT),
            runtime.getEventLoop(),
            network,
            directory == null ? new MemoryDisk() : new LocalDisk());
    return new RunningNode(node, runtime, node::close);
  }

  private RunningNode startBroker(NodeConfig config, NettyRuntime runtime, Network network) {
    EventLoop loop = runtime.getEventLoop();
    BrokerTuning defaults = BrokerTuning.DEFAULT;
    BrokerTuning tuning =
        new BrokerTuning(
                defaults.entryBytes(),
                CHECKPOINT_BYTES,
                defaults.checkpointInterval(),
                defaults.uncommittedBytes(),
                defaults.maxLagEntries(),
                defaults.fetchBytes(),
                defaults.auditInterval())
            .withForwardingFrom(0);
    AccessPolicy policy =
        options.usesTls()
            ? AccessPolicy.create(Map.of(CLIENT_NAME, ClientRights.ALL))
            : AccessPolicy.UNRESTRICTED;
    S3ObjectStore s3 = s3Server == null ? null : new S3ObjectStore(s3Server.getConfig(), loop);
    ObjectStore store = s3 == null ? bucket.createStore(loop) : s3;
    var node =
        BrokerNode.start(
            new BrokerConfig(config, CACHE_BYTES, tuning), loop, network, store, policy);
    return new RunningNode(node, runtime, s3 == null ? () -> {} : s3::close);
  }

  private NodeConfig createConfig(String nodeId) {
    Map<String, Address> controllers = new HashMap<>();
    getNodeIds(Role.CONTROLLER).forEach(id -> controllers.put(id, getAddress(id)));
    String zone = nodeId.substring(nodeId.indexOf('-') + 1);
    Address address = getAddress(nodeId);
    return new NodeConfig(clusterId, nodeId, zone, address, address, controllers, FAILURE_TIMEOUT);
  }

  private Path getDataDirectory(NodeConfig config) {
    return (directory == null ? Path.of("/memory") : directory.getPath()).resolve(config.nodeId());
  }

  private Address getAddress(String nodeId) {
    return Objects.requireNonNull(addresses.get(nodeId));
  }
}
