package io.orderbus.rig.system;

import io.orderbus.rig.workload.Topology;
import java.util.List;
import java.util.Optional;

/** The server side of one implementation of the bus. Implementations have no state. */
public interface SystemUnderTest {
  /** The values of {@code --system}. */
  List<String> NAMES = List.of("orderbus");

  /** Returns the system called {@code name}, which must be one of {@link #NAMES}. */
  static SystemUnderTest createSystem(String name) {
    return switch (name) {
      case "orderbus" -> new OrderbusSystem();
      default -> throw new IllegalArgumentException("name=" + name + " is not one of " + NAMES);
    };
  }

  /** Returns the processes that {@code topology} needs, coordinators included. */
  List<ServerPlan> planServers(Topology topology);

  /** Writes the configuration of {@code server}, and returns its command for every start. */
  List<String> configureServer(Deployment deployment, Deployment.Server server);

  /** Returns the {@code HOST:PORT,...} that clients connect to. */
  String getBootstrapAddresses(Deployment deployment);

  /** Returns an admin connection. The servers need not be up yet. */
  ClusterAdmin connectAdmin(Deployment deployment);

  /** Requests that wait for about a second at most. Not thread-safe. */
  interface ClusterAdmin extends AutoCloseable {
    /** Returns whether the stream now exists. Idempotent. */
    boolean tryCreateStream(String streamName);

    /** Returns the current state, or nothing while the cluster does not answer. */
    Optional<ClusterState> tryGetState();

    @Override
    void close();
  }
}
