package io.orderbus.benchmark.kafka;

import static java.util.stream.Collectors.joining;

import io.orderbus.benchmark.PeerSystem;
import io.orderbus.rig.bus.BusClient;
import io.orderbus.rig.environment.EnvironmentException;
import io.orderbus.rig.environment.JavaCommand;
import io.orderbus.rig.system.Deployment;
import io.orderbus.rig.system.Deployment.Server;
import io.orderbus.rig.workload.Zone;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;

/** Kafka with three replicas, each of which syncs every append. */
public final class KafkaSystem extends PeerSystem {
  private static final int CLIENT_PORT = 9092;
  private static final int REPLICATION_PORT = 9093;
  private static final int CONTROLLER_PORT = 9094;
  private static final List<String> NODE_JVM_OPTIONS =
      List.of("-XX:+UseZGC", "-Xms4g", "-Xmx4g", "-XX:+ExitOnOutOfMemoryError");

  @Override
  public String getName() {
    return "kafka";
  }

  @Override
  public List<String> configureServer(Deployment deployment, Server server) {
    Path file = deployment.configurationDirectory().resolve(server.plan().name() + ".properties");
    try (InputStream defaults = KafkaSystem.class.getResourceAsStream("server.properties");
        OutputStream output = Files.newOutputStream(file)) {
      Properties properties = new Properties();
      properties.load(defaults);
      properties.put("node.id", String.valueOf(server.plan().zone().ordinal()));
      properties.put("log.dirs", server.dataDirectory().toString());
      properties.put(
          "listeners",
          "CLIENT://%1$s:%2$s,REPLICATION://%1$s:%3$s,CONTROLLER://%1$s:%4$s"
              .formatted(server.address(), CLIENT_PORT, REPLICATION_PORT, CONTROLLER_PORT));
      properties.put(
          "controller.quorum.voters",
          deployment.servers().stream()
              .map(
                  voter ->
                      voter.plan().zone().ordinal() + "@" + voter.address() + ":" + CONTROLLER_PORT)
              .collect(joining(",")));
      properties.store(output, null);
    } catch (IOException e) {
      throw new EnvironmentException("cannot write " + file, e);
    }
    return JavaCommand.buildCommand(NODE_JVM_OPTIONS, KafkaNode.class, List.of(file.toString()));
  }

  @Override
  public String getBootstrapAddresses(Deployment deployment) {
    return deployment.servers().stream()
        .map(server -> server.address() + ":" + CLIENT_PORT)
        .collect(joining(","));
  }

  @Override
  public ClusterAdmin connectAdmin(Deployment deployment) {
    return new KafkaAdmin(getBootstrapAddresses(deployment));
  }

  @Override
  public BusClient connect(String bootstrap, Zone zone) {
    return new KafkaClient(bootstrap);
  }
}
