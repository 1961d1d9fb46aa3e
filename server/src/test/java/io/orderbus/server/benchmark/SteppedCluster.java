package io.orderbus.server.benchmark;

import io.netty.util.concurrent.MockTicker;
import io.netty.util.concurrent.Ticker;
import io.orderbus.archive.ObjectStore;
import io.orderbus.broker.BrokerConfig;
import io.orderbus.broker.BrokerNode;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.internal.ClientConfig;
import io.orderbus.client.internal.DefaultClient;
import io.orderbus.client.internal.warmup.LoopbackNetworks;
import io.orderbus.controller.ControllerConfig;
import io.orderbus.controller.ControllerNode;
import io.orderbus.node.NodeConfig;
import io.orderbus.node.access.AccessPolicy;
import io.orderbus.node.access.ClientRights;
import io.orderbus.node.disk.LocalDisk;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.server.warmup.MemoryBucket;
import io.orderbus.server.warmup.MemoryDisk;
import io.orderbus.storage.StorageConfig;
import io.orderbus.storage.StorageNode;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.Identity;
import io.orderbus.transport.Network;
import io.orderbus.transport.netty.SteppedLoop;
import io.orderbus.transport.netty.SteppedLoop.Usage;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * The venue's servers and clients in one JVM, with TLS on loopback. In a round, the clock advances
 * by one period, and each loop runs one iteration. Only one loop runs at a time.
 */
final class SteppedCluster {
  static final List<String> ZONES = List.of("a", "b", "c");

  private static final String CLUSTER_ID = "benchmark";
  private static final int CLIENTS_PER_ZONE = 5;
  private static final int SERVERS_PER_ZONE = 2;
  private static final long WAL_BYTES = 512 << 20;
  private static final long CACHE_BYTES = 128 << 20;
  private static final Duration FAILURE_TIMEOUT = Duration.ofSeconds(2);
  private static final long START_STEP_NANOS = 10_000_000;
  private static final Duration CLIENT_TIMEOUT = Duration.ofSeconds(20);

  private final MockTicker clock = Ticker.newMockTicker();
  private final MemoryBucket bucket = new MemoryBucket();
  private final ExecutorService uploadThread = Executors.newSingleThreadExecutor();
  private final Map<Identity, String> zones = new LinkedHashMap<>();
  private final Map<Identity, Address> addresses = new LinkedHashMap<>();
  private final Map<Identity, SteppedLoop> loops = new LinkedHashMap<>();
  private final Map<Identity, List<Usage>> usages = new HashMap<>();
  private final Map<String, List<OrderbusClient>> clientsByZone = new HashMap<>();
  private final Duration period;

  /** Starts all members. The targets' files are in {@code directory}. */
  SteppedCluster(Duration period, Path directory) throws InterruptedException {
    this.period = period;
    addMembers(Role.CLIENT, CLIENTS_PER_ZONE);
    addMembers(Role.BROKER, SERVERS_PER_ZONE);
    addMembers(Role.STORAGE, SERVERS_PER_ZONE);
    addMembers(Role.CONTROLLER, 1);
    LoopbackNetworks networks = LoopbackNetworks.create(List.copyOf(zones.keySet()), true);
    zones.keySet().forEach(member -> addresses.put(member, networks.reserveAddress()));
    for (Identity member : zones.keySet()) {
      SteppedLoop loop = new SteppedLoop(member.nodeId(), clock);
      Network network = networks.createNetwork(loop.getRuntime(), member);
      EventLoop eventLoop = loop.getRuntime().getEventLoop();
      networks.releaseAddress(addresses.get(member));
      loop.getRuntime().invokeAndWait(() -> startMember(member, eventLoop, network, directory));
      loop.startStepping();
      loops.put(member, loop);
    }
    // The controllers assign a stream only to the brokers that have registered.
    for (long nanos = 0; nanos < 3 * FAILURE_TIMEOUT.toNanos(); nanos += START_STEP_NANOS) {
      clock.advance(START_STEP_NANOS, TimeUnit.NANOSECONDS);
      TimeUnit.NANOSECONDS.sleep(START_STEP_NANOS);
      runRound();
    }
  }

  List<OrderbusClient> getClients(String zone) {
    return clientsByZone.get(zone);
  }

  void runRound() throws InterruptedException {
    clock.advance(period.toNanos(), TimeUnit.NANOSECONDS);
    for (Map.Entry<Identity, SteppedLoop> loop : loops.entrySet()) {
      usages
          .computeIfAbsent(loop.getKey(), _ -> new ArrayList<>())
          .add(loop.getValue().runIteration());
    }
  }

  /** Runs rounds until all {@code futures} are complete, and returns their results. */
  <T> List<T> awaitResults(List<CompletableFuture<T>> futures) throws InterruptedException {
    while (!futures.stream().allMatch(CompletableFuture::isDone)) {
      runRound();
    }
    return futures.stream().map(CompletableFuture::join).toList();
  }

  /** Returns what each iteration of each loop has used since the previous call. */
  Map<Identity, List<Usage>> takeUsages() {
    Map<Identity, List<Usage>> taken = Map.copyOf(usages);
    usages.clear();
    return taken;
  }

  private void addMembers(Role role, int countPerZone) {
    for (String zone : ZONES) {
      for (int index = 1; index <= countPerZone; index++) {
        zones.put(new Identity(CLUSTER_ID, role, role.formatName() + "-" + zone + index), zone);
      }
    }
  }

  private Object startMember(Identity member, EventLoop loop, Network network, Path directory) {
    Address address = addresses.get(member);
    String zone = zones.get(member);
    Map<String, Address> controllers = getAddresses(Role.CONTROLLER);
    NodeConfig config =
        new NodeConfig(
            CLUSTER_ID, member.nodeId(), zone, address, address, controllers, FAILURE_TIMEOUT);
    Path data = directory.resolve(member.nodeId());
    return switch (member.role()) {
      case CONTROLLER ->
          ControllerNode.start(new ControllerConfig(config, data), loop, network, new MemoryDisk());
      case STORAGE ->
          StorageNode.start(
              new StorageConfig(
                  config, data, WAL_BYTES, data.resolve("spill"), StorageConfig.NO_SPILL_LIMIT),
              loop,
              network,
              new LocalDisk());
      case BROKER -> startBroker(new BrokerConfig(config, CACHE_BYTES), loop, network);
      default -> startClient(zone, loop, network);
    };
  }

  private BrokerNode startBroker(BrokerConfig config, EventLoop loop, Network network) {
    loop.reserveMemory(config.getExpectedBufferBytes());
    Map<String, ClientRights> rights = new HashMap<>();
    getAddresses(Role.CLIENT).keySet().forEach(name -> rights.put(name, ClientRights.ALL));
    return BrokerNode.start(config, loop, network, createStore(loop), AccessPolicy.create(rights));
  }

  /** As in production, the work of a request is not on the broker's loop. */
  private ObjectStore createStore(EventLoop loop) {
    ObjectStore store = bucket.createStore(loop);
    return (ObjectStore)
        Proxy.newProxyInstance(
            ObjectStore.class.getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (_, method, arguments) -> {
              if (method.getReturnType() != void.class) {
                return method.invoke(store, arguments);
              }
              uploadThread.submit(() -> method.invoke(store, arguments));
              return null;
            });
  }

  private OrderbusClient startClient(String zone, EventLoop loop, Network network) {
    ClientConfig config =
        new ClientConfig(
            List.copyOf(getAddresses(Role.BROKER).values()),
            zone,
            CLIENT_TIMEOUT,
            CLIENT_TIMEOUT,
            ClientConfig.DEFAULT_PRODUCER_QUEUE_BYTES);
    OrderbusClient client = new DefaultClient(config, loop, network);
    clientsByZone.computeIfAbsent(zone, _ -> new ArrayList<>()).add(client);
    return client;
  }

  private Map<String, Address> getAddresses(Role role) {
    Map<String, Address> selected = new LinkedHashMap<>();
    addresses.forEach(
        (member, address) -> {
          if (member.role() == role) {
            selected.put(member.nodeId(), address);
          }
        });
    return selected;
  }
}
