package io.orderbus.transport.simulated;

import io.orderbus.protocol.Address;
import io.orderbus.protocol.WireVersions;
import io.orderbus.protocol.message.Message;
import io.orderbus.transport.AdaptiveTimeout;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.Connection;
import io.orderbus.transport.ConnectionHandler;
import io.orderbus.transport.Identity;
import io.orderbus.transport.Network;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.ToLongBiFunction;

/** The network between hosts, which are named by {@link Address#host}. */
public final class SimulatedNetwork {
  /** One process's use of the network. */
  record Endpoint(
      String host,
      SimulatedEventLoop eventLoop,
      Identity identity,
      WireVersions wireVersions,
      AdaptiveTimeout idleTimeout,
      AtomicLong sentBytes) {}

  record Listener(Endpoint endpoint, ConnectionHandler handler) {}

  /** Sees each message when it is sent. The message's buffers are valid only during the call. */
  @FunctionalInterface
  public interface MessageObserver {
    void handleSend(String sourceHost, String destinationHost, Message message);
  }

  /** Like {@link MessageObserver}, with the size of the encoded message. */
  @FunctionalInterface
  public interface TrafficObserver {
    void handleSend(String sourceHost, String destinationHost, Message message, int byteCount);
  }

  /** That of every process's certificate. */
  public static final String SERIAL_NUMBER = "1";

  private static final int SMALL_MTU_BYTES = 1400;

  private final Simulator simulator;
  private final Map<Address, Listener> listeners = new HashMap<>();
  private final Map<Address, String> hostsByAddress = new HashMap<>();
  private final Map<Address, Address> redirects = new HashMap<>();
  private final Set<SimulatedConnection> connections = new LinkedHashSet<>();
  private final List<BiPredicate<String, String>> cuts = new ArrayList<>();
  private final List<BiPredicate<String, String>> smallMtuRoutes = new ArrayList<>();
  private final List<BiPredicate<String, String>> blockedDials = new ArrayList<>();
  private final Map<BiPredicate<String, String>, Long> listenPortRates = new LinkedHashMap<>();
  private final List<BandwidthLimit> bandwidthLimits = new ArrayList<>();
  private final List<MessageObserver> observers = new ArrayList<>();
  private final List<TrafficObserver> trafficObservers = new ArrayList<>();
  private final Map<String, Integer> wireVersionsByHost = new HashMap<>();
  private ToLongBiFunction<String, String> delayFunction;
  private long connectionBytesPerSecond = Long.MAX_VALUE;
  private long frameCount;
  private int highWatermarkBytes = Connection.HIGH_WATERMARK_BYTES;

  public SimulatedNetwork(Simulator simulator) {
    this.simulator = simulator;
    this.delayFunction = (source, destination) -> simulator.getRandom().nextLong(400_000, 600_000);
  }

  /** Returns the network of a process on {@code host}. */
  public Network createNetwork(
      String host, SimulatedEventLoop eventLoop, Identity identity, Duration idleTimeout) {
    return createNetwork(host, eventLoop, identity, idleTimeout, WireVersions.CURRENT);
  }

  /** The same for a process that encodes and decodes only {@code wireVersions}. */
  public Network createNetwork(
      String host,
      SimulatedEventLoop eventLoop,
      Identity identity,
      Duration idleTimeout,
      WireVersions wireVersions) {
    Endpoint endpoint =
        new Endpoint(
            host,
            eventLoop,
            identity,
            wireVersions,
            new AdaptiveTimeout(idleTimeout.toNanos(), eventLoop::getTimeNanos),
            new AtomicLong());
    return new Network() {
      @Override
      public Connection connect(Address address, ConnectionHandler handler) {
        return SimulatedConnection.connect(
            SimulatedNetwork.this, endpoint, redirects.getOrDefault(address, address), handler);
      }

      @Override
      public Cancellable listen(Address address, ConnectionHandler handler) {
        Listener previous = listeners.get(address);
        if (previous != null && !previous.endpoint().eventLoop().isStopped()) {
          throw new UncheckedIOException(new BindException(address + " is in use"));
        }
        Listener listener = new Listener(endpoint, handler);
        listeners.put(address, listener);
        return () -> listeners.remove(address, listener);
      }

      @Override
      public WireVersions getWireVersions() {
        return wireVersions;
      }

      @Override
      public long getSentBytes() {
        return endpoint.sentBytes().get();
      }

      @Override
      public double getTimeoutFactor() {
        return endpoint.idleTimeout().getFactor();
      }
    };
  }

  /** Makes the peers of {@code host} see {@code version}. The encoding stays the current one. */
  public void setWireVersion(String host, int version) {
    wireVersionsByHost.put(host, version);
  }

  int getWireVersion(String host) {
    return wireVersionsByHost.getOrDefault(host, WireVersions.CURRENT.max());
  }

  /** Routes later connections to {@code address} to {@code host}, whichever host it names. */
  public void routeAddress(Address address, String host) {
    hostsByAddress.put(address, host);
  }

  /** Leads later connections to {@code address} to {@code destination}, until it is cancelled. */
  public Cancellable redirectAddress(Address address, Address destination) {
    redirects.put(address, destination);
    return () -> redirects.remove(address);
  }

  /** Sets the one-way delay in nanoseconds of each packet, by source and destination host. */
  public void setDelayFunction(ToLongBiFunction<String, String> function) {
    delayFunction = function;
  }

  /** Drops packets silently in one direction. Like TCP, open connections retransmit them. */
  public void cutRoute(String sourceHost, String destinationHost) {
    cuts.add(
        (source, destination) -> source.equals(sourceHost) && destination.equals(destinationHost));
  }

  /** Cuts every route whose source and destination host match, until the result is cancelled. */
  public Cancellable cutRoutes(BiPredicate<String, String> routes) {
    cuts.add(routes);
    return () -> cuts.remove(routes);
  }

  /**
   * Drops the packets of full size on {@code routes}, like a wrong MTU, until the result is
   * cancelled.
   */
  public Cancellable dropLargePackets(BiPredicate<String, String> routes) {
    smallMtuRoutes.add(routes);
    return () -> smallMtuRoutes.remove(routes);
  }

  /**
   * Drops the packets to the destination's listen port on {@code routes}, like a firewall, until
   * the result is cancelled. The connections that the destination has opened keep working.
   */
  public Cancellable blockListenPort(BiPredicate<String, String> routes) {
    blockedDials.add(routes);
    return () -> blockedDials.remove(routes);
  }

  /** Limits what each connection carries to a listen port, until the result is cancelled. */
  public Cancellable limitListenPort(BiPredicate<String, String> routes, long bytesPerSecond) {
    listenPortRates.put(routes, bytesPerSecond);
    return () -> listenPortRates.remove(routes);
  }

  /** Resets each connection whose local and remote host match. */
  public void resetConnections(BiPredicate<String, String> routes) {
    for (SimulatedConnection connection : List.copyOf(connections)) {
      if (connection.matchesRoute(routes)) {
        connection.reset("connection reset", /* timedOut= */ false);
      }
    }
  }

  /** Sets how many bytes in flight make a connection unwritable. */
  public void setHighWatermarkBytes(int byteCount) {
    highWatermarkBytes = byteCount;
  }

  /** Limits what each connection carries in each direction. */
  public void setConnectionThroughput(long bytesPerSecond) {
    connectionBytesPerSecond = bytesPerSecond;
  }

  /**
   * Limits what all connections together carry on {@code routes}, until the result is cancelled.
   */
  public Cancellable limitBandwidth(BiPredicate<String, String> routes, long bytesPerSecond) {
    BandwidthLimit limit = new BandwidthLimit(routes, bytesPerSecond);
    bandwidthLimits.add(limit);
    return () -> {
      bandwidthLimits.remove(limit);
      // The arrival times of queued frames are fixed, and would outlast the limit.
      List.copyOf(connections).stream()
          .filter(connection -> connection.matchesRoute(routes) && connection.isTransferring())
          .forEach(connection -> connection.reset("connection reset", /* timedOut= */ false));
    };
  }

  public void addObserver(MessageObserver observer) {
    observers.add(observer);
  }

  public void addTrafficObserver(TrafficObserver observer) {
    trafficObservers.add(observer);
  }

  /** Returns the number of messages and keepalives that all connections have sent. */
  public long getFrameCount() {
    return frameCount;
  }

  public void healAllRoutes() {
    cuts.clear();
    blockedDials.clear();
  }

  /**
   * Resets the connections of a killed process, and refuses new ones, as its kernel would. Without
   * this call, a stopped loop is a host without power: its peers time out.
   */
  public void closeSockets(SimulatedEventLoop eventLoop) {
    listeners.values().removeIf(listener -> listener.endpoint().eventLoop() == eventLoop);
    for (SimulatedConnection connection : List.copyOf(connections)) {
      if (connection.getEventLoop() == eventLoop) {
        connection.reset("connection reset", /* timedOut= */ false);
      }
    }
  }

  long computeTransferNanos(int byteCount) {
    return byteCount * 1_000_000_000L / connectionBytesPerSecond;
  }

  long reserveBandwidthNanos(SimulatedConnection sender, int byteCount) {
    long transferNanos = 0;
    for (BandwidthLimit limit : bandwidthLimits) {
      transferNanos = Math.max(transferNanos, limit.reserveTransferNanos(sender, byteCount));
    }
    return transferNanos;
  }

  int getHighWatermarkBytes() {
    return highWatermarkBytes;
  }

  Simulator getSimulator() {
    return simulator;
  }

  String resolveHost(Address address) {
    return hostsByAddress.getOrDefault(address, address.host());
  }

  /** Returns null if nothing listens at {@code address}. */
  Listener findListener(Address address) {
    return listeners.get(address);
  }

  long drawDelayNanos(String sourceHost, String destinationHost) {
    return delayFunction.applyAsLong(sourceHost, destinationHost);
  }

  boolean isCut(String sourceHost, String destinationHost) {
    for (BiPredicate<String, String> cut : cuts) {
      if (cut.test(sourceHost, destinationHost)) {
        return true;
      }
    }
    return false;
  }

  long computeListenPortNanos(String sourceHost, String destinationHost, int byteCount) {
    long nanos = 0;
    for (var limit : listenPortRates.entrySet()) {
      if (limit.getKey().test(sourceHost, destinationHost)) {
        nanos += byteCount * 1_000_000_000L / limit.getValue();
      }
    }
    return nanos;
  }

  boolean isListenPortBlocked(String sourceHost, String destinationHost) {
    return !blockedDials.isEmpty()
        && blockedDials.stream().anyMatch(route -> route.test(sourceHost, destinationHost));
  }

  boolean exceedsMtu(String sourceHost, String destinationHost, int frameBytes) {
    return frameBytes > SMALL_MTU_BYTES
        && smallMtuRoutes.stream().anyMatch(route -> route.test(sourceHost, destinationHost));
  }

  void notifyObservers(String sourceHost, String destinationHost, Message message) {
    observers.forEach(observer -> observer.handleSend(sourceHost, destinationHost, message));
  }

  void recordTraffic(String sourceHost, String destinationHost, Message message, int byteCount) {
    for (TrafficObserver observer : trafficObservers) {
      observer.handleSend(sourceHost, destinationHost, message, byteCount);
    }
  }

  void countFrame() {
    frameCount++;
  }

  void addConnection(SimulatedConnection connection) {
    connections.add(connection);
  }

  void removeConnection(SimulatedConnection connection) {
    connections.remove(connection);
  }
}
