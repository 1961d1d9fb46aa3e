package io.orderbus.benchmark.aeron;

import static java.util.stream.Collectors.joining;

import io.orderbus.benchmark.PeerSystem;
import io.orderbus.rig.bus.BusClient;
import io.orderbus.rig.environment.JavaCommand;
import io.orderbus.rig.system.Deployment;
import io.orderbus.rig.workload.Zone;
import java.util.ArrayList;
import java.util.List;

/** Aeron Cluster with a synced log. All streams share that log, and so its leader. */
public final class AeronSystem extends PeerSystem {
  private static final List<String> NODE_JVM_OPTIONS =
      List.of("-XX:+UseZGC", "-Xms1g", "-Xmx1g", "-XX:+ExitOnOutOfMemoryError");

  @Override
  public String getName() {
    return "aeron";
  }

  @Override
  public List<String> getClientJvmOptions(Deployment deployment) {
    List<String> options = new ArrayList<>(AeronSettings.JVM_OPTIONS);
    options.add(
        "-D" + AeronSettings.MEMORY_DIRECTORY_PROPERTY + "=" + deployment.memoryDirectory());
    return options;
  }

  @Override
  public List<String> configureServer(Deployment deployment, Deployment.Server server) {
    List<String> options = new ArrayList<>(NODE_JVM_OPTIONS);
    options.addAll(getClientJvmOptions(deployment));
    return JavaCommand.buildCommand(
        options,
        AeronNode.class,
        List.of(
            String.valueOf(server.plan().zone().ordinal()),
            getBootstrapAddresses(deployment),
            server.dataDirectory().toString()));
  }

  /** Returns the members' addresses without ports, by member id. */
  @Override
  public String getBootstrapAddresses(Deployment deployment) {
    return deployment.servers().stream().map(Deployment.Server::address).collect(joining(","));
  }

  @Override
  public ClusterAdmin connectAdmin(Deployment deployment) {
    return new AeronAdmin(deployment.servers());
  }

  @Override
  public BusClient connect(String bootstrap, Zone zone) {
    return new AeronClient(ClientRuntime.getInstance(List.of(bootstrap.split(","))), zone);
  }
}
