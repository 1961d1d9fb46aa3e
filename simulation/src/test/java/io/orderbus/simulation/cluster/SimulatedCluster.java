package io.orderbus.simulation.cluster;

import io.orderbus.archive.InMemoryObjectStore;
import io.orderbus.controller.ControllerNode;
import io.orderbus.node.NodeConfig;
import io.orderbus.node.access.AccessPolicy;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.simulation.history.SyncObserver;
import io.orderbus.simulation.history.Violations;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.simulated.SimulatedEventLoop;
import io.orderbus.transport.simulated.SimulatedNetwork;
import io.orderbus.transport.simulated.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Three zones of production controllers, targets and brokers, with an object store and any number
 * of clients. Hosts are named {@code controller-a}, {@code target-a1}, {@code broker-a1} and {@code
 * client-a1}. The seed determines everything that happens.
 *
 * <p>Time passes only in {@link #runFor} and the methods that wait. They throw {@link
 * AssertionError} as soon as a client sees a violation, or an exception escapes an event loop.
 */
public final class SimulatedCluster {
  public static final List<String> ZONES = List.of("a", "b", "c");

  private static final Duration POLL_INTERVAL = Duration.ofMillis(1);
  private static final Duration SETUP_TIMEOUT = Duration.ofSeconds(10);

  private final ClusterConfig config;
  private final Simulator simulator;
  private final SimulatedNetwork network;
  private final NetworkFaults networkFaults;
  private final Violations violations;
  private final SimulatedEventLoop environmentLoop;
  private final InMemoryObjectStore objectStore;
  private final Map<String, Host> hosts = new LinkedHashMap<>();
  private final Map<String, ServerHost> duplicates = new HashMap<>();
  private final Map<String, StreamHistory> streams = new TreeMap<>();
  private final Map<Integer, StreamHistory> streamsById = new HashMap<>();
  private final List<RecordingProducer> producers = new ArrayList<>();
  private final List<RecordingReader> readers = new ArrayList<>();
  private final List<TracingReader> tracingReaders = new ArrayList<>();

  /** The hosts of this cluster, and of the other regions that share its network. */
  private final Map<String, Host> allHosts;

  private final String namePrefix;

  private List<Address> primaryAddresses = List.of();
  private List<SimulatedCluster> clientRegions = List.of(this);
  private String clusterId = ServerHost.CLUSTER_ID;
  private AccessPolicy accessPolicy = AccessPolicy.UNRESTRICTED;
  private Duration failureTimeout = NodeConfig.DEFAULT_FAILURE_TIMEOUT;
  private ClusterMetadata newestMetadata = new ClusterMetadata();

  /** Starts all servers, and waits until they have registered. */
  public SimulatedCluster(long seed, ClusterConfig config) {
    this(seed, config, _ -> {});
  }

  /** The same, after {@code initializer} has filled the disks or the object store. */
  public SimulatedCluster(long seed, ClusterConfig config, Consumer<SimulatedCluster> initializer) {
    this.config = config;
    allHosts = new LinkedHashMap<>();
    namePrefix = "";
    simulator = new Simulator(seed);
    network = new SimulatedNetwork(simulator);
    networkFaults = new NetworkFaults(this);
    violations = new Violations(simulator);
    environmentLoop =
        new SimulatedEventLoop(
            simulator, error -> violations.report("a scheduled task failed", error));
    objectStore = createObjectStore();
    network.addObserver(new SyncObserver(streamsById::get, name -> getHost(name).getZone()));
    SimulationLog.attachCluster(this);
    startServers(initializer);
  }

  private SimulatedCluster(SimulatedCluster primary, String namePrefix) {
    this.namePrefix = namePrefix;
    config = primary.config;
    allHosts = primary.allHosts;
    simulator = primary.simulator;
    network = primary.network;
    networkFaults = primary.networkFaults;
    violations = primary.violations;
    environmentLoop = primary.environmentLoop;
    objectStore = createObjectStore();
    clusterId = primary.clusterId;
    accessPolicy = primary.accessPolicy;
    primaryAddresses =
        primary.getServers(Role.BROKER).stream().map(ServerHost::getAddress).toList();
  }

  /**
   * Starts a standby of this cluster with its own bucket. It shares the time, the network and the
   * zones' names, and its hosts' names start with {@code namePrefix}.
   */
  public SimulatedCluster startStandby(String namePrefix) {
    return startStandby(namePrefix, _ -> {});
  }

  /** The same, after {@code initializer} has prepared its servers. */
  public SimulatedCluster startStandby(String namePrefix, Consumer<SimulatedCluster> initializer) {
    SimulatedCluster standby = new SimulatedCluster(this, namePrefix);
    standby.startServers(initializer);
    return standby;
  }

  List<Address> getPrimaryAddresses() {
    return primaryAddresses;
  }

  /** Sets the key {@code primary} of the brokers' later processes. */
  public void setPrimaryAddresses(List<Address> addresses) {
    primaryAddresses = addresses;
  }

  /** Returns whether {@code host} is in this cluster's region. */
  public boolean hasHost(Host host) {
    return host.cluster == this;
  }

  Collection<Host> getAllHosts() {
    return allHosts.values();
  }

  private void startServers(Consumer<SimulatedCluster> initializer) {
    for (String zone : ZONES) {
      addHost(new ServerHost(this, namePrefix + "controller-" + zone, zone, Role.CONTROLLER));
      IntStream.range(0, config.targetsPerZone()).forEach(_ -> addServer(Role.STORAGE, zone));
      IntStream.range(0, config.brokersPerZone()).forEach(_ -> addServer(Role.BROKER, zone));
    }
    initializer.accept(this);
    getHosts().forEach(Host::start);
    int nodeCount = hosts.size() - NodeConfig.CONTROLLER_COUNT;
    waitUntil(
        "all nodes register", SETUP_TIMEOUT, () -> getMetadata().getNodes().size() == nodeCount);
  }

  public String getClusterId() {
    return clusterId;
  }

  /** Sets the id. For the initializer, before the servers start. */
  public void setClusterId(String clusterId) {
    this.clusterId = clusterId;
  }

  AccessPolicy getAccessPolicy() {
    return accessPolicy;
  }

  /** Sets the content of the nodes' rights files. For the initializer, before they start. */
  public void setAccessPolicy(AccessPolicy accessPolicy) {
    this.accessPolicy = accessPolicy;
  }

  Duration getFailureTimeout() {
    return failureTimeout;
  }

  /** Sets the servers' timeout. For the initializer, before they start. */
  public void setFailureTimeout(Duration failureTimeout) {
    this.failureTimeout = failureTimeout;
  }

  public ClusterConfig getConfig() {
    return config;
  }

  public Simulator getSimulator() {
    return simulator;
  }

  public long getTimeNanos() {
    return simulator.getTimeNanos();
  }

  public SplittableRandom getRandom() {
    return simulator.getRandom();
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public NetworkFaults getNetworkFaults() {
    return networkFaults;
  }

  public InMemoryObjectStore getObjectStore() {
    return objectStore;
  }

  /** Returns a new, empty bucket, for {@link ServerHost#setObjectStoreRouter}. */
  public InMemoryObjectStore createObjectStore() {
    return new InMemoryObjectStore(environmentLoop, getRandom().split());
  }

  public Violations getViolations() {
    return violations;
  }

  public Host getHost(String name) {
    return Objects.requireNonNull(allHosts.get(name), name);
  }

  public ServerHost getServer(String name) {
    return (ServerHost) getHost(name);
  }

  public List<Host> getHosts() {
    return List.copyOf(hosts.values());
  }

  public List<ServerHost> getServers(Role role) {
    return hosts.values().stream()
        .filter(host -> host.getRole() == role)
        .map(ServerHost.class::cast)
        .toList();
  }

  /** Adds a broker or target, which does not run until it is started. */
  public ServerHost addServer(Role role, String zone) {
    return addHost(
        new ServerHost(
            this, createHostName(role == Role.STORAGE ? "target" : "broker", zone), zone, role));
  }

  /**
   * Starts a process of {@code role} with the node id of {@code original}, on a machine of its own.
   * The lists of hosts and servers omit it.
   */
  public ServerHost startDuplicate(Host original, Role role) {
    String name = namePrefix + "duplicate-" + (duplicates.size() + 1);
    ServerHost duplicate = new ServerHost(this, name, original.getZone(), role, original.getName());
    duplicates.put(name, duplicate);
    allHosts.put(name, duplicate);
    duplicate.start();
    return duplicate;
  }

  /** Makes {@link #startClient(String)} list the brokers of {@code peer} too. */
  public void addClientRegion(SimulatedCluster peer) {
    clientRegions = List.of(this, peer);
  }

  public ClientHost startClient(String zone) {
    return startClient(zone, clientRegions);
  }

  /**
   * Starts a client in this cluster's region, with the addresses of all brokers of {@code regions}.
   */
  public ClientHost startClient(String zone, List<SimulatedCluster> regions) {
    ClientHost client =
        addHost(new ClientHost(this, createHostName("client", zone), zone, regions));
    client.start();
    return client;
  }

  /** Creates a stream, and waits until its first takeover is complete. */
  public StreamHistory createStream(String name) {
    ClientHost admin = startClient(ZONES.getFirst());
    waitForResult(
        "stream creation", SETUP_TIMEOUT, admin.getClient().getAdmin().createStreamAsync(name));
    admin.kill();
    StreamHistory stream = new StreamHistory(name, simulator, violations);

    waitUntil(
        name + " is served",
        SETUP_TIMEOUT,
        () ->
            getMetadata().findStream(name).filter(StreamMetadata::isTakeoverComplete).isPresent());
    streams.put(name, stream);
    streamsById.put(getMetadata(stream).streamId(), stream);
    return stream;
  }

  /** Adds a stream of this standby's primary, whose history its readers then check. */
  public void addMirroredStream(StreamHistory stream) {
    streams.put(stream.getStreamName(), stream);
  }

  /** Excludes a stream that is about to be deleted, or to lose records, from the final checks. */
  public void expectEnd(StreamHistory stream) {
    streams.remove(stream.getStreamName());
    producers.removeIf(producer -> producer.getStream().equals(stream));
    readers.stream()
        .filter(reader -> reader.getStream().equals(stream))
        .forEach(RecordingReader::expectFailure);
    readers.removeIf(reader -> reader.getStream().equals(stream));
  }

  public List<ServerHost> getServers() {
    return hosts.values().stream()
        .filter(ServerHost.class::isInstance)
        .map(ServerHost.class::cast)
        .toList();
  }

  public List<StreamHistory> getStreams() {
    return List.copyOf(streams.values());
  }

  /** Returns the newest metadata that any controller has been seen to apply. */
  public ClusterMetadata getMetadata() {
    for (ServerHost controller : getServers(Role.CONTROLLER)) {
      if (controller.getNode() instanceof ControllerNode node
          && node.getMetadata().getVersion() > newestMetadata.getVersion()) {
        newestMetadata = node.getMetadata();
      }
    }
    return newestMetadata;
  }

  public StreamMetadata getMetadata(StreamHistory stream) {
    return getMetadata().findStream(stream.getStreamName()).orElseThrow();
  }

  public ServerHost getOwner(StreamHistory stream) {
    return getServer(getMetadata(stream).ownerId());
  }

  /** Returns a running controller that considers itself the leader. */
  public Optional<ServerHost> findLeader() {
    return getServers(Role.CONTROLLER).stream()
        .filter(host -> host.isRunning() && ((ControllerNode) host.getNode()).isLeader())
        .findFirst();
  }

  /** Runs {@code task} after {@code delayNanos}, outside of any host. */
  public Cancellable schedule(long delayNanos, Runnable task) {
    return environmentLoop.schedule(delayNanos, task);
  }

  public void runFor(Duration duration) {
    runUntil(() -> false, duration);
  }

  /** Tests {@code condition} once per millisecond. Returns false on a timeout. */
  public boolean runUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = getTimeNanos() + timeout.toNanos();
    while (true) {
      violations.throwFirstFailure();
      if (condition.getAsBoolean()) {
        return true;
      }
      if (getTimeNanos() >= deadlineNanos) {
        return false;
      }
      simulator.runFor(POLL_INTERVAL);
    }
  }

  /** Returns how long {@code condition} took to hold. A timeout is a violation. */
  public Duration waitUntil(String description, Duration timeout, BooleanSupplier condition) {
    long startNanos = getTimeNanos();
    violations.check(
        runUntil(condition, timeout),
        () -> "timeout after %d ms: %s".formatted(timeout.toMillis(), description));
    violations.throwFirstFailure();
    return Duration.ofNanos(getTimeNanos() - startNanos);
  }

  public <T> T waitForResult(String description, Duration timeout, CompletableFuture<T> future) {
    waitUntil(description, timeout, future::isDone);
    return future.join();
  }

  /** Stops the load, and runs {@link FinalCheck#verifyHistories}. Heal enough faults first. */
  public void verifyHistories() {
    new FinalCheck(this, producers, readers, tracingReaders).verifyHistories();
  }

  void addProducer(RecordingProducer producer) {
    producers.add(producer);
  }

  void addTracingReader(TracingReader reader) {
    tracingReaders.add(reader);
  }

  void addReader(RecordingReader reader) {
    readers.add(reader);
  }

  private <T extends Host> T addHost(T host) {
    hosts.put(host.getName(), host);
    allHosts.put(host.getName(), host);
    return host;
  }

  private String createHostName(String kind, String zone) {
    String prefix = namePrefix + kind + "-" + zone;
    return prefix + (hosts.keySet().stream().filter(name -> name.startsWith(prefix)).count() + 1);
  }
}
