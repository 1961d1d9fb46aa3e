package io.orderbus.simulation.cluster;

import io.orderbus.transport.Cancellable;
import io.orderbus.transport.simulated.SimulatedNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** Cuts, delays and resets between hosts. Faults can overlap; cancel a fault to heal it. */
public final class NetworkFaults {
  private record Delay(BiPredicate<String, String> routes, LongSupplier delayNanos) {}

  private static final long LOCAL_DELAY_NANOS = 50_000;
  private static final long CROSS_ZONE_DELAY_NANOS = 400_000;

  private final SimulatedCluster cluster;
  private final SimulatedNetwork network;
  private final List<Delay> delays = new ArrayList<>();

  NetworkFaults(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.network = cluster.getNetwork();
    network.setDelayFunction(this::drawDelayNanos);
  }

  /** Silently drops the packets from {@code sources} to {@code destinations}. */
  public Cancellable cutOneWay(Predicate<Host> sources, Predicate<Host> destinations) {
    return network.cutRoutes(selectRoutes(sources, destinations));
  }

  /** Silently drops the packets between the two sets of hosts, in both directions. */
  public Cancellable cutBothWays(Predicate<Host> first, Predicate<Host> second) {
    return network.cutRoutes(selectRoutes(first, second).or(selectRoutes(second, first)));
  }

  /** Cuts {@code hosts} off from all others. They still reach the object store. */
  public Cancellable isolateHosts(Predicate<Host> hosts) {
    return cutBothWays(hosts, hosts.negate());
  }

  public Cancellable isolateZone(String zone) {
    return isolateHosts(host -> host.getZone().equals(zone));
  }

  /** Adds a delay to each packet. Like TCP, a delayed packet holds back the ones behind it. */
  public Cancellable addDelay(
      Predicate<Host> sources, Predicate<Host> destinations, LongSupplier delayNanos) {
    Delay delay = new Delay(selectRoutes(sources, destinations), delayNanos);
    delays.add(delay);
    return () -> delays.remove(delay);
  }

  /** Drops the large packets from {@code sources} to {@code destinations}. */
  public Cancellable dropLargePackets(Predicate<Host> sources, Predicate<Host> destinations) {
    return network.dropLargePackets(selectRoutes(sources, destinations));
  }

  /** Drops the packets of the connections that {@code sources} open to {@code destinations}. */
  public Cancellable blockListenPort(Predicate<Host> sources, Predicate<Host> destinations) {
    return network.blockListenPort(selectRoutes(sources, destinations));
  }

  /** Limits what {@code sources} send on each connection that they open to {@code destinations}. */
  public Cancellable limitListenPort(
      Predicate<Host> sources, Predicate<Host> destinations, long bytesPerSecond) {
    return network.limitListenPort(selectRoutes(sources, destinations), bytesPerSecond);
  }

  /** Limits what {@code hosts} together send to all others. */
  public Cancellable limitUplink(Predicate<Host> hosts, long bytesPerSecond) {
    return network.limitBandwidth(selectRoutes(hosts, hosts.negate()), bytesPerSecond);
  }

  /** Limits what {@code hosts} together receive from all others. */
  public Cancellable limitDownlink(Predicate<Host> hosts, long bytesPerSecond) {
    return network.limitBandwidth(selectRoutes(hosts.negate(), hosts), bytesPerSecond);
  }

  public void resetConnections(Predicate<Host> first, Predicate<Host> second) {
    network.resetConnections(selectRoutes(first, second));
  }

  public void healAll() {
    network.healAllRoutes();
    delays.clear();
  }

  private BiPredicate<String, String> selectRoutes(
      Predicate<Host> sources, Predicate<Host> destinations) {
    return (source, destination) ->
        sources.test(cluster.getHost(source)) && destinations.test(cluster.getHost(destination));
  }

  private long drawDelayNanos(String source, String destination) {
    boolean isLocal =
        cluster.getHost(source).getZone().equals(cluster.getHost(destination).getZone());
    long baseNanos = isLocal ? LOCAL_DELAY_NANOS : CROSS_ZONE_DELAY_NANOS;
    long delayNanos = baseNanos + cluster.getRandom().nextLong(baseNanos / 2);
    for (Delay delay : delays) {
      if (delay.routes().test(source, destination)) {
        delayNanos += delay.delayNanos().getAsLong();
      }
    }
    return delayNanos;
  }
}
