package io.orderbus.client.internal;

import io.orderbus.protocol.Address;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.Network;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * A link to each bootstrap address and to each broker that a route names. Those to the bootstrap
 * addresses and to each route's preferred brokers are kept connected, so that a failover does not
 * wait for a handshake. The others dial only once the preferred brokers have not sufficed.
 */
final class BrokerPool {
  /** A broker that is unreachable, and that no route has named for this long, is forgotten. */
  private static final long EXPIRY_NANOS = TimeUnit.MINUTES.toNanos(1);

  private static final long LOOKUP_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A failover ends within this time, and must not compete with handshakes for all brokers. */
  private static final long FALLBACK_DIAL_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop eventLoop;
  private final Network network;
  private final List<Address> bootstrap;
  private final SessionTable sessions;
  private final Map<Address, BrokerLink> links = new LinkedHashMap<>();
  private final Map<Address, Long> lastRoutedNanos = new HashMap<>();
  private final Map<Address, Cancellable> lookupTimers = new HashMap<>();

  /** The addresses of the links that a route has named. */
  private final Set<Address> routedAddresses = new HashSet<>();

  private boolean isClosed;

  BrokerPool(EventLoop eventLoop, Network network, List<Address> bootstrap, SessionTable sessions) {
    this.eventLoop = eventLoop;
    this.network = network;
    this.bootstrap = bootstrap;
    this.sessions = sessions;
    bootstrap.forEach(address -> getOrCreateLink(address).connect());
    bootstrap.forEach(name -> linkAllAddresses(name, new HashSet<>()));
  }

  /** Returns all links, those of the bootstrap addresses first. */
  List<BrokerLink> getBrokers() {
    return List.copyOf(links.values());
  }

  /**
   * Returns the links of {@code route} in its order, and then all others: any broker serves any
   * stream, and a stale route may omit the only one that can.
   */
  List<BrokerLink> rankBrokers(List<NodeInfo> route) {
    Set<BrokerLink> ranked = new LinkedHashSet<>();
    for (NodeInfo broker : route) {
      BrokerLink link = getOrCreateLink(broker.address());
      routedAddresses.add(broker.address());
      // Two nodes can have registered one address. The better one is more likely to run.
      if (ranked.add(link)) {
        link.setExpectedNodeId(broker.nodeId());
      }
    }
    closeExpiredLinks(address -> true);
    ranked.addAll(links.values());
    return connectPreferred(List.copyOf(ranked));
  }

  /**
   * Returns the links of the reader brokers of a {@code route} that {@link #rankBrokers} has seen.
   */
  List<BrokerLink> listReaderBrokers(Result.StreamRoute route) {
    return route.brokers().stream()
        .filter(broker -> route.readerBrokerIds().contains(broker.nodeId()))
        .map(broker -> getOrCreateLink(broker.address()))
        .toList();
  }

  /** Connects the preferred links of {@code ranked}, and returns that list. */
  static List<BrokerLink> connectPreferred(List<BrokerLink> ranked) {
    getPreferred(ranked).forEach(BrokerLink::connect);
    return ranked;
  }

  /**
   * Activates the links that a session or request needs after {@code waitNanos} without success.
   */
  static void activateCandidates(List<BrokerLink> ranked, long waitNanos, long nowNanos) {
    List<BrokerLink> preferred = getPreferred(ranked);
    preferred.forEach(BrokerLink::activate);
    if (waitNanos >= FALLBACK_DIAL_DELAY_NANOS
        || preferred.stream().noneMatch(link -> link.isConnected() || link.isStarting(nowNanos))) {
      ranked.forEach(BrokerLink::activate);
    }
  }

  boolean hasActiveLink() {
    for (BrokerLink link : links.values()) {
      if (link.hasActiveLink()) {
        return true;
      }
    }
    return false;
  }

  void handleTick(long nowNanos) {
    for (BrokerLink link : links.values()) {
      link.handleTick(nowNanos);
    }
  }

  void close() {
    isClosed = true;
    lookupTimers.values().forEach(Cancellable::cancel);
    links.values().forEach(BrokerLink::close);
    links.clear();
  }

  /**
   * The link to a name stays with one broker, which names no others while it is cut off. A name can
   * gain addresses, so the lookup repeats. The JVM caches its result.
   *
   * @param seenAddresses all addresses that {@code name} has had
   */
  private void linkAllAddresses(Address name, Set<Address> seenAddresses) {
    network.listAddresses(
        name,
        addresses -> {
          if (isClosed || addresses.contains(name)) {
            return;
          }
          seenAddresses.addAll(addresses);
          if (seenAddresses.size() > 1) {
            addresses.forEach(address -> getOrCreateLink(address).connect());
            // Only a newer route shows that a routed broker is gone, and not just unreachable.
            closeExpiredLinks(address -> !routedAddresses.contains(address));
          }
          lookupTimers.put(
              name,
              eventLoop.schedule(LOOKUP_DELAY_NANOS, () -> linkAllAddresses(name, seenAddresses)));
        });
  }

  private static List<BrokerLink> getPreferred(List<BrokerLink> ranked) {
    return ranked.subList(0, Math.min(BrokerSelector.PREFERRED_BROKER_COUNT, ranked.size()));
  }

  private BrokerLink getOrCreateLink(Address address) {
    lastRoutedNanos.put(address, eventLoop.getTimeNanos());
    return links.computeIfAbsent(
        address, unused -> new BrokerLink(eventLoop, network, address, sessions));
  }

  private void closeExpiredLinks(Predicate<Address> filter) {
    long nowNanos = eventLoop.getTimeNanos();
    for (BrokerLink link : getBrokers()) {
      Address address = link.getAddress();
      if (!link.isConnected()
          && filter.test(address)
          && !bootstrap.contains(address)
          && nowNanos - lastRoutedNanos.getOrDefault(address, nowNanos) > EXPIRY_NANOS) {
        link.close();
        links.remove(address);
        lastRoutedNanos.remove(address);
        routedAddresses.remove(address);
      }
    }
  }
}
