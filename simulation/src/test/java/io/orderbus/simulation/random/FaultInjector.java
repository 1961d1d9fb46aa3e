package io.orderbus.simulation.random;

import io.orderbus.node.disk.SimulatedDisk;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.NetworkFaults;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.simulated.SimulatedEventLoop;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies one fault of a given kind. Cancelling the result heals it. */
final class FaultInjector {
  private static final Logger LOG = LoggerFactory.getLogger(FaultInjector.class);
  private static final long MIN_DISK_LATENCY_NANOS = 100_000;
  private static final long MAX_DISK_LATENCY_NANOS = 700_000;
  private static final int MAX_OWNER_RESTART_COUNT = 80;

  private final SimulatedCluster cluster;
  private final NetworkFaults network;
  private final Sampler sampler;
  private final List<Host> hosts;
  private final DiskDamage diskDamage;
  private final DirectoryFaults directoryFaults;
  private final BucketFaults bucketFaults;
  private final ClockFaults clockFaults;

  FaultInjector(SimulatedCluster cluster, Sampler sampler, List<Host> hosts) {
    this.cluster = cluster;
    this.network = cluster.getNetworkFaults();
    this.sampler = sampler;
    this.hosts = hosts;
    this.diskDamage = new DiskDamage(cluster, sampler);
    this.directoryFaults = new DirectoryFaults(cluster, sampler, diskDamage);
    this.bucketFaults = new BucketFaults(cluster, sampler);
    this.clockFaults = new ClockFaults(cluster, sampler);
  }

  /**
   * Returns the owner of a random stream, or any broker while a promotion has left that without
   * one.
   */
  ServerHost drawOwner() {
    String ownerId = cluster.getMetadata(sampler.drawElement(cluster.getStreams())).ownerId();
    return ownerId.isEmpty()
        ? sampler.drawElement(cluster.getServers(Role.BROKER))
        : cluster.getServer(ownerId);
  }

  ClockFaults getClockFaults() {
    return clockFaults;
  }

  DiskDamage getDiskDamage() {
    return diskDamage;
  }

  Cancellable injectFault(FaultKind kind, Host host) {
    LOG.info("Injecting {} at {}", kind, host);
    Predicate<Host> zone = other -> other.getZone().equals(host.getZone());
    return switch (kind) {
      case KILL -> {
        host.kill();
        yield host::start;
      }
      case PAUSE -> {
        host.setPaused(true);
        yield () -> host.setPaused(false);
      }
      case DRAIN -> drainHost(host);
      case POWER_LOSS -> powerOffHosts(host::equals);
      case ZONE_POWER_LOSS -> powerOffHosts(zone);
      case TOTAL_POWER_LOSS -> powerOffHosts(other -> other instanceof ServerHost);
      case HOST_CUT -> network.isolateHosts(host::equals);
      case ZONE_CUT -> network.isolateHosts(zone);
      case LINK_CUT -> cutLinks(host, sampler.drawElement(hosts)::equals);
      case ROLE_CUT -> cutLinks(host, drawRole());
      case FORWARDING_PATH -> breakForwardingPath();
      case CONTROLLER_CUT -> cutLinks(getBroker(host), peer -> peer.getRole() == Role.CONTROLLER);
      case BLOCKED_LISTEN_PORT -> network.blockListenPort(_ -> true, host::equals);
      case INBOUND_MTU -> network.dropLargePackets(_ -> true, getBroker(host)::equals);
      case RANDOM_CUT -> cutRandomRoutes();
      case PARTIAL_SEND_AND_KILL -> killAfterPartialSend(host);
      case KILL_DURING_SYNC -> killOwnerDuringSync(getBroker(host));
      case REUSED_ADDRESS -> new IdentityFaults(cluster, sampler, diskDamage).reuseAddress(host);
      case DUPLICATE_PROCESS ->
          new IdentityFaults(cluster, sampler, diskDamage).startDuplicate(host);
      case DELAY -> delayPackets(host);
      case HOST_BANDWIDTH -> network.limitUplink(host::equals, drawBandwidth());
      case ZONE_BANDWIDTH -> network.limitUplink(zone, drawBandwidth());
      case INBOUND_BANDWIDTH ->
          network.limitListenPort(_ -> true, getBroker(host)::equals, drawBandwidth());
      case RESET -> {
        network.resetConnections(host::equals, drawRole());
        yield Cancellable.NONE;
      }
      case SLOW_DISK -> slowDisk(getHostWithDisk(host).getDisk(), sampler.drawNanos(5, 1000));
      case FAILING_DISK -> breakDisk(getHostWithDisk(host), SimulatedDisk::setSyncFailing);
      case UNREADABLE_BLOCKS -> addUnreadableBlocks();
      case FULL_DISK -> fillDisk(getHostWithDisk(host));
      case ALL_DISKS_FULL -> {
        List<Cancellable> faults =
            cluster.getServers(getHostWithDisk(host).getRole()).stream()
                .map(this::fillDisk)
                .toList();
        yield () -> faults.forEach(Cancellable::cancel);
      }
      case HUNG_DISK -> breakDisk(getHostWithDisk(host), SimulatedDisk::setHung);
      case DAMAGED_DISK -> diskDamage.damageDisk();
      case WRONG_DIRECTORY -> directoryFaults.misconfigureHost(getHostWithDisk(host));
      case ROLLING_WRONG_DIRECTORY -> directoryFaults.misconfigureAllTargets();
      case OBJECT_STORE -> bucketFaults.breakObjectStore(sampler.drawElement(List.of(0.3, 1.0)));
      case OBJECT_STORE_CUT -> bucketFaults.partitionBroker(getBroker(host));
      case WRONG_BUCKET -> bucketFaults.misconfigureBroker(getBroker(host));
      case DELETED_BUCKET_MARKERS -> {
        bucketFaults.deleteMarkers();
        yield injectFault(FaultKind.KILL, getBroker(host));
      }
      case CLOCK_JUMP -> {
        clockFaults.shiftProcessClock(host);
        yield Cancellable.NONE;
      }
      case WRONG_CLOCK -> clockFaults.offsetMachineClock(host);
    };
  }

  /** Makes every request to the object store fail or time out. */
  Cancellable stopObjectStore() {
    LOG.info("Stopping the object store");
    return bucketFaults.breakObjectStore(/* probability= */ 1);
  }

  /** Restarts one stream's owner periodically. Each takeover uses some of the targets' reserves. */
  Cancellable restartOwnerRepeatedly() {
    StreamHistory stream = sampler.drawElement(cluster.getStreams());
    long intervalNanos = sampler.drawNanos(300, 1000);
    List<Cancellable> timers = new ArrayList<>();
    for (int count = 1; count <= MAX_OWNER_RESTART_COUNT; count++) {
      timers.add(
          cluster.schedule(
              count * intervalNanos,
              () -> {
                ServerHost owner = cluster.getOwner(stream);
                owner.kill();
                owner.start();
              }));
    }
    return () -> timers.forEach(Cancellable::cancel);
  }

  /** Starts each process that has exited, after all faults were healed. */
  void restartHosts() {
    hosts.forEach(Host::start);
    diskDamage.replaceUnusableDisks();
    for (Host host : hosts) {
      if (host instanceof ServerHost server) {
        cluster
            .getViolations()
            .check(
                host.isRunning(),
                () -> "%s does not start: %s".formatted(host, server.findExitCause()));
        server.setDiskErrorExpected(diskDamage.canDamage(server));
      }
    }
  }

  private Cancellable drainHost(Host host) {
    if (!(host instanceof ServerHost server)) {
      return Cancellable.NONE;
    }
    server.drain();
    SimulatedEventLoop drainingLoop = host.getEventLoop();
    return () -> {
      if (!drainingLoop.isStopped()) {
        host.kill();
      }
      host.start();
    };
  }

  /** The hosts return in a random order, and some of them later than others. */
  private Cancellable powerOffHosts(Predicate<Host> selector) {
    List<Host> selected = hosts.stream().filter(selector).toList();
    selected.forEach(Host::powerOff);
    return () ->
        selected.forEach(
            host ->
                cluster.schedule(
                    sampler.drawNanos(1, FaultSchedule.MAX_START_DELAY_MILLIS), host::start));
  }

  private Cancellable cutLinks(Host host, Predicate<Host> peers) {
    int direction = sampler.drawInt(0, 2);
    LOG.info(
        "Cutting {} {} {}",
        host,
        List.of("->", "<-", "<->").get(direction),
        hosts.stream().filter(peers).toList());
    return switch (direction) {
      case 0 -> network.cutOneWay(host::equals, peers);
      case 1 -> network.cutOneWay(peers, host::equals);
      default -> network.cutBothWays(host::equals, peers);
    };
  }

  private Cancellable breakForwardingPath() {
    List<ServerHost> targets = cluster.getServers(Role.STORAGE);
    Predicate<Host> forwarder = sampler.drawElement(targets)::equals;
    Predicate<Host> destinations =
        sampler.drawBoolean(0.5) ? targets::contains : sampler.drawElement(targets)::equals;
    return switch (sampler.drawInt(0, 3)) {
      case 0 -> network.cutOneWay(forwarder, destinations);
      // The copies then arrive after the owner's, and after a fence or a roll.
      case 1 ->
          network.addDelay(
              forwarder,
              destinations,
              () -> sampler.drawBoolean(0.1) ? sampler.drawNanos(1, 150) : 0);
      case 2 -> network.limitListenPort(forwarder, destinations, drawBandwidth());
      default -> {
        network.resetConnections(forwarder, destinations);
        yield Cancellable.NONE;
      }
    };
  }

  private Cancellable cutRandomRoutes() {
    double probability = sampler.drawElement(List.of(0.05, 0.15, 0.3));
    List<Cancellable> cuts = hosts.stream().map(host -> cutRandomPeers(host, probability)).toList();
    return () -> cuts.forEach(Cancellable::cancel);
  }

  private Cancellable cutRandomPeers(Host host, double probability) {
    List<Host> peers = hosts.stream().filter(_ -> sampler.drawBoolean(probability)).toList();
    LOG.info("Cutting {} -> {}", host, peers);
    return network.cutOneWay(host::equals, peers::contains);
  }

  private Cancellable killAfterPartialSend(Host host) {
    List<Cancellable> faults = new ArrayList<>(List.of(cutRandomPeers(host, 0.4)));
    Host target = sampler.drawElement(cluster.getServers(Role.STORAGE));
    faults.add(
        cluster.schedule(
            sampler.drawNanos(1, 100),
            () -> {
              faults.add(injectFault(FaultKind.KILL, host));
              faults.add(injectFault(FaultKind.PAUSE, target));
              if (sampler.drawBoolean(0.3)) {
                diskDamage.damageDisk().cancel();
              }
            }));
    return () -> faults.forEach(Cancellable::cancel);
  }

  private Cancellable killOwnerDuringSync(ServerHost staleBroker) {
    List<Cancellable> faults = new ArrayList<>();
    long maxLatencyNanos = sampler.drawNanos(10, 100);
    for (ServerHost target : cluster.getServers(Role.STORAGE)) {
      faults.add(slowDisk(target.getDisk(), maxLatencyNanos));
    }
    faults.add(network.cutOneWay(host -> host.getRole() == Role.CONTROLLER, staleBroker::equals));
    ServerHost owner = drawOwner();
    faults.add(
        cluster.schedule(
            sampler.drawNanos(10, 200), () -> faults.add(injectFault(FaultKind.KILL, owner))));
    return () -> faults.forEach(Cancellable::cancel);
  }

  /** Delays all packets a little, or a few of them by a retransmission timeout or more. */
  private Cancellable delayPackets(Host host) {
    double probability = sampler.drawElement(List.of(0.02, 0.2, 1.0));
    long maxNanos = sampler.drawNanos(2, 600);
    LongSupplier delay =
        () -> sampler.drawBoolean(probability) ? maxNanos * sampler.drawInt(50, 100) / 100 : 0;
    Predicate<Host> peers = sampler.drawBoolean(0.5) ? drawRole() : _ -> true;
    return sampler.drawBoolean(0.5)
        ? network.addDelay(host::equals, peers, delay)
        : network.addDelay(peers, host::equals, delay);
  }

  private int drawBandwidth() {
    int bytesPerSecond = sampler.drawLogUniform(20_000, 2_000_000);
    LOG.info("Limiting a link to bytesPerSecond={}", bytesPerSecond);
    return bytesPerSecond;
  }

  private Cancellable slowDisk(SimulatedDisk disk, long maxLatencyNanos) {
    disk.setLatency(MIN_DISK_LATENCY_NANOS, maxLatencyNanos);
    return () -> disk.setLatency(MIN_DISK_LATENCY_NANOS, MAX_DISK_LATENCY_NANOS);
  }

  private Cancellable breakDisk(ServerHost host, BiConsumer<SimulatedDisk, Boolean> setBroken) {
    LOG.info("Breaking the disk of {}", host);
    host.setDiskErrorExpected(true);
    setBroken.accept(host.getDisk(), true);
    return () -> {
      setBroken.accept(host.getDisk(), false);
      host.start();
    };
  }

  private Cancellable addUnreadableBlocks() {
    List<ServerHost> targets = cluster.getServers(Role.STORAGE);
    List<Cancellable> faults = new ArrayList<>();
    for (ServerHost target :
        sampler.drawBoolean(0.5) ? targets : List.of(sampler.drawElement(targets))) {
      faults.add(breakDisk(target, this::setBlocksUnreadable));
      if (target.isRunning() && sampler.drawBoolean(0.7)) {
        target.powerOff();
        target.start();
      }
    }
    return () -> faults.forEach(Cancellable::cancel);
  }

  private void setBlocksUnreadable(SimulatedDisk disk, boolean unreadable) {
    if (!unreadable) {
      disk.clearUnreadableBlocks();
      return;
    }
    for (Path file : disk.listFiles()) {
      if (file.getFileName().toString().matches("(wal|spill)-.*")) {
        for (int count = sampler.drawInt(0, 3); count > 0; count--) {
          disk.addRandomUnreadableBlock(file);
        }
      }
    }
  }

  private Cancellable fillDisk(ServerHost host) {
    return breakDisk(
        host,
        (disk, full) -> disk.setCapacityBytes(full ? disk.getUsedBytes() : Long.MAX_VALUE / 2));
  }

  private ServerHost getBroker(Host host) {
    return host instanceof ServerHost server && host.getRole() == Role.BROKER
        ? server
        : sampler.drawElement(cluster.getServers(Role.BROKER));
  }

  private ServerHost getHostWithDisk(Host host) {
    return host instanceof ServerHost server && host.getRole() != Role.BROKER
        ? server
        : sampler.drawElement(cluster.getServers(Role.STORAGE));
  }

  private Predicate<Host> drawRole() {
    Role role = sampler.drawElement(List.of(Role.values()));
    return host -> host.getRole() == role;
  }
}
