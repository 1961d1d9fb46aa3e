package io.orderbus.rig.system;

import io.orderbus.rig.workload.Topology;
import io.orderbus.rig.workload.Workload;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;

/**
 * The server side of one implementation of the bus. An instance serves one run, and is found by
 * {@link ServiceLoader}.
 */
public interface SystemUnderTest {
  /**
   * Throws {@link IllegalArgumentException} unless the class path has a system called {@code name}.
   */
  static SystemUnderTest createSystem(String name) {
    return ServiceLoader.load(SystemUnderTest.class).stream()
        .map(ServiceLoader.Provider::get)
        .filter(system -> system.getName().equals(name))
        .findAny()
        .orElseThrow(() -> new IllegalArgumentException("unknown system \"" + name + "\""));
  }

  /** Returns the value of {@code --system}. */
  String getName();

  /** Throws {@link IllegalArgumentException} if the system cannot run {@code workload}. */
  default void checkWorkload(Workload workload) {}

  /** Makes all servers and clients that are configured later use mutual TLS. */
  default void enableTls(Deployment deployment) {
    throw new UnsupportedOperationException(getName() + " runs only without TLS");
  }

  /** Makes the servers that are configured later start without their warm-up, if they have one. */
  default void disableWarmUp() {}

  /** Returns the JVM options that the client library needs. */
  default List<String> getClientJvmOptions(Deployment deployment) {
    return List.of();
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

    /** Returns whether all these streams now exist. Idempotent. */
    default boolean tryCreateStreams(List<String> streamNames) {
      return streamNames.stream().allMatch(this::tryCreateStream);
    }

    /** Returns the current state, or nothing while the cluster does not answer. */
    Optional<ClusterState> tryGetState();

    @Override
    void close();
  }
}
