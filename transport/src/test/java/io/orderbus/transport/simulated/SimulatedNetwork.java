package io.orderbus.transport.simulated;

import io.orderbus.protocol.Address;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.Connection;
import io.orderbus.transport.ConnectionHandler;
import io.orderbus.transport.Identity;
import io.orderbus.transport.Network;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongBiFunction;

/** The network between hosts, which are named by {@link Address#host}. */
public final class SimulatedNetwork {
  /** One process's use of the network. */
  record Endpoint(
      String host, SimulatedEventLoop eventLoop, Identity identity, Duration idleTimeout) {}

  record Listener(Endpoint endpoint, ConnectionHandler handler) {}

  private record Route(String sourceHost, String destinationHost) {}

  private final Simulator simulator;
  private final Map<Address, Listener> listeners = new HashMap<>();
  private final Set<Route> cutRoutes = new HashSet<>();
  private final Set<SimulatedConnection> connections = new LinkedHashSet<>();
  private ToLongBiFunction<String, String> delayFunction;

  public SimulatedNetwork(Simulator simulator) {
    this.simulator = simulator;
    this.delayFunction = (source, destination) -> simulator.getRandom().nextLong(400_000, 600_000);
  }

  /** Returns the network of a process on {@code host}. */
  public Network createNetwork(
      String host, SimulatedEventLoop eventLoop, Identity identity, Duration idleTimeout) {
    Endpoint endpoint = new Endpoint(host, eventLoop, identity, idleTimeout);
    return new Network() {
      @Override
      public Connection connect(Address address, ConnectionHandler handler) {
        return SimulatedConnection.connect(SimulatedNetwork.this, endpoint, address, handler);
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
    };
  }

  /** Sets the one-way delay in nanoseconds of each packet, by source and destination host. */
  public void setDelayFunction(ToLongBiFunction<String, String> function) {
    delayFunction = function;
  }

  /** Drops packets silently in one direction. Like TCP, open connections retransmit them. */
  public void cutRoute(String sourceHost, String destinationHost) {
    cutRoutes.add(new Route(sourceHost, destinationHost));
  }

  public void healRoute(String sourceHost, String destinationHost) {
    cutRoutes.remove(new Route(sourceHost, destinationHost));
  }

  public void healAllRoutes() {
    cutRoutes.clear();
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

  Simulator getSimulator() {
    return simulator;
  }

  /** Returns null if nothing listens at {@code address}. */
  Listener findListener(Address address) {
    return listeners.get(address);
  }

  long drawDelayNanos(String sourceHost, String destinationHost) {
    return delayFunction.applyAsLong(sourceHost, destinationHost);
  }

  boolean isCut(String sourceHost, String destinationHost) {
    return !cutRoutes.isEmpty() && cutRoutes.contains(new Route(sourceHost, destinationHost));
  }

  void addConnection(SimulatedConnection connection) {
    connections.add(connection);
  }

  void removeConnection(SimulatedConnection connection) {
    connections.remove(connection);
  }
}
