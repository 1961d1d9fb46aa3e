package io.orderbus.simulation.cluster;

import io.orderbus.archive.InMemoryObjectStore;
import io.orderbus.archive.ObjectStore;
import io.orderbus.broker.BrokerConfig;
import io.orderbus.broker.BrokerNode;
import io.orderbus.controller.ControllerConfig;
import io.orderbus.controller.ControllerNode;
import io.orderbus.node.Node;
import io.orderbus.node.NodeConfig;
import io.orderbus.node.disk.SimulatedDisk;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.InvariantViolationError;
import io.orderbus.protocol.ReleaseTooOldError;
import io.orderbus.protocol.WireVersions;
import io.orderbus.protocol.health.AccessDigests;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.storage.StorageConfig;
import io.orderbus.storage.StorageNode;
import io.orderbus.transport.Identity;
import io.orderbus.transport.Network;
import io.orderbus.transport.simulated.SimulatedEventLoop;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The machine of a broker, storage target or controller. Its disk outlives its processes. */
public final class ServerHost extends Host {
  public static final Path DATA_DIRECTORY = Path.of("/data");
  public static final Path SPILL_DIRECTORY =
      DATA_DIRECTORY.resolve(StorageConfig.DEFAULT_SPILL_DIRECTORY);

  private static final Logger LOG = LoggerFactory.getLogger(ServerHost.class);
  public static final String CLUSTER_ID = "simulation";
  private static final int FIRST_PORT = 7000;

  private final String nodeId;
  private final SimulatedDisk disk;
  private String configuredZone;
  private Node node;
  private InMemoryObjectStore.Client objectStoreClient;
  private UnaryOperator<ObjectStore> objectStoreRouter = UnaryOperator.identity();
  private boolean objectStorePartitioned;
  private Path dataDirectory = DATA_DIRECTORY;
  private Path spillDirectory = SPILL_DIRECTORY;
  private boolean diskErrorExpected;
  private Address address;
  private UncheckedIOException exitCause;

  ServerHost(SimulatedCluster cluster, String name, String zone, Role role) {
    this(cluster, name, zone, role, name);
  }

  ServerHost(SimulatedCluster cluster, String name, String zone, Role role, String nodeId) {
    super(cluster, name, zone, role);
    this.nodeId = nodeId;
    configuredZone = zone;
    address = new Address(name, FIRST_PORT);
    disk = new SimulatedDisk(cluster.getRandom().nextLong());
  }

  public Address getAddress() {
    return address;
  }

  /** Sets the address of the next process, which may have another server's host name. */
  public void setAddress(Address newAddress) {
    address = newAddress;
    cluster.getNetwork().routeAddress(newAddress, getName());
  }

  /** Returns the disk. Kill the process before you erase or restore it. */
  public SimulatedDisk getDisk() {
    return disk;
  }

  /** Sets the {@code zone} of the next process. The machine does not move. */
  public void setConfiguredZone(String zone) {
    configuredZone = zone;
  }

  /** Returns the node of the current or last process. */
  public Node getNode() {
    return node;
  }

  /** Gives a broker's later processes the store that {@code router} returns for the cluster's. */
  public void setObjectStoreRouter(UnaryOperator<ObjectStore> router) {
    objectStoreRouter = router;
  }

  /** Returns how the current process of a broker reaches the object store. */
  public InMemoryObjectStore.Client getObjectStoreClient() {
    return objectStoreClient;
  }

  /** Sets the directories of the next process. A controller has no spill directory. */
  public void setDirectories(Path data, Path spill) {
    dataDirectory = data;
    spillDirectory = spill;
  }

  /** While set, every object store request of this broker hangs, also after a restart. */
  public void setObjectStorePartitioned(boolean partitioned) {
    objectStorePartitioned = partitioned;
    objectStoreClient.setPartitioned(partitioned);
  }

  /** While set, the process may exit with an I/O error. Otherwise any exit is a violation. */
  public void setDiskErrorExpected(boolean expected) {
    diskErrorExpected = expected;
  }

  /** Returns the expected I/O error that ended the last process, if one did. */
  public Optional<UncheckedIOException> findExitCause() {
    return Optional.ofNullable(exitCause);
  }

  /** Kills the process, and gives the next one an empty disk and another address. */
  public void replaceMachine() {
    kill();
    disk.erase();
    address = new Address(address.host(), address.port() + 1);
  }

  /** Gives the running process the controllers' current addresses, like an edit of its file. */
  public void updateControllerAddresses() {
    if (isRunning()) {
      getEventLoop().execute(() -> node.setControllerAddresses(getControllerAddresses()));
    }
  }

  /** Stops the process like SIGTERM: it exits once it has drained. */
  public void drain() {
    LOG.info("Draining {}", this);
    SimulatedEventLoop eventLoop = getEventLoop();
    eventLoop.execute(() -> node.drain(() -> eventLoop.execute(this::kill)));
  }

  @Override
  public void kill() {
    super.kill();
    disk.killProcess();
  }

  @Override
  public void powerOff() {
    super.powerOff();
    disk.losePower();
  }

  @Override
  void startProcess() {
    exitCause = null;
    try {
      node = startNode();
      if (!cluster.getAccessPolicy().isUnrestricted()) {
        node.getProblems()
            .setAccessDigests(() -> new AccessDigests("", "", node.getStoredRights().version()));
      }
    } catch (RuntimeException | InvariantViolationError | ReleaseTooOldError e) {
      handleFatalError(e);
    }
  }

  @Override
  void handleFatalError(Throwable error) {
    if (diskErrorExpected && error instanceof UncheckedIOException diskError) {
      LOG.info("{} exits: {}", this, error.getMessage());
      exitCause = diskError;
    } else if (error instanceof ReleaseTooOldError
        && !getWireVersions().equals(WireVersions.CURRENT)) {
      // An operator follows the error message.
      LOG.info("{} exits: {}", this, error.getMessage());
      setWireVersions(WireVersions.CURRENT);
      kill();
      start();
      return;
    } else {
      super.handleFatalError(error);
    }
    kill();
  }

  /** Returns the configuration of the next process. */
  public NodeConfig createNodeConfig() {
    return new NodeConfig(
        cluster.getClusterId(),
        nodeId,
        configuredZone,
        getAddress(),
        getAddress(),
        getControllerAddresses(),
        cluster.getFailureTimeout());
  }

  private Node startNode() {
    NodeConfig config = createNodeConfig();
    Network network =
        createNetwork(
            new Identity(cluster.getClusterId(), getRole(), nodeId), config.getIdleTimeout());
    ClusterConfig sizes = cluster.getConfig();
    return switch (getRole()) {
      case BROKER -> {
        objectStoreClient = cluster.getObjectStore().connect(getEventLoop());
        objectStoreClient.setPartitioned(objectStorePartitioned);
        BrokerNode broker =
            BrokerNode.start(
                new BrokerConfig(
                    config, sizes.cacheBytes(), sizes.tuning(), cluster.getPrimaryAddresses()),
                getEventLoop(),
                network,
                objectStoreRouter.apply(objectStoreClient),
                cluster.getAccessPolicy());
        MissedTickCheck.startChecks(broker, getEventLoop(), cluster.getSimulator());
        yield broker;
      }
      case STORAGE -> StorageNode.start(createStorageConfig(config), getEventLoop(), network, disk);
      case CONTROLLER ->
          ControllerNode.start(
              new ControllerConfig(config, dataDirectory), getEventLoop(), network, disk);
      case CLIENT -> throw new IllegalStateException(getName() + " is not a server");
    };
  }

  private StorageConfig createStorageConfig(NodeConfig config) {
    ClusterConfig sizes = cluster.getConfig();
    StorageConfig scaled =
        StorageConfig.createScaled(
            config, dataDirectory, sizes.walFileBytes(), sizes.spillLimitBytes());
    return new StorageConfig(
        config,
        dataDirectory,
        (long) sizes.walFileCount() * sizes.walFileBytes(),
        spillDirectory,
        scaled.spillLimitBytes(),
        scaled.walFileBytes());
  }

  private Map<String, Address> getControllerAddresses() {
    return cluster.getServers(Role.CONTROLLER).stream()
        .collect(Collectors.toMap(Host::getName, ServerHost::getAddress));
  }
}
