package io.orderbus.rig.system;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import io.orderbus.rig.bus.ClientSettings;
import io.orderbus.rig.system.Deployment.Server;
import io.orderbus.rig.system.ServerPlan.Kind;
import io.orderbus.rig.workload.Topology;
import io.orderbus.rig.workload.Zone;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Runs orderbus through its launcher and its documented configuration, with default settings. */
public final class OrderbusSystem implements SystemUnderTest {
  static final String CLUSTER_ID = "rig";

  private static final int PORT = 7000;
  private static final long MEBIBYTE = 1 << 20;
  private static final long MIN_WAL_MEBIBYTES = 64;
  private static final int MAX_CORES_WITHOUT_WARM_UP = 4;

  /**
   * The product's default for this machine. A restarted server sees only its share of the cores.
   */
  private boolean warmsUp = Runtime.getRuntime().availableProcessors() > MAX_CORES_WITHOUT_WARM_UP;

  private @Nullable RigCredentials credentials;

  @Override
  public String getName() {
    return "orderbus";
  }

  @Override
  public List<ServerPlan> planServers(Topology topology) {
    List<ServerPlan> servers = new ArrayList<>();
    for (Zone zone : Zone.values()) {
      servers.add(new ServerPlan("controller-" + zone, zone, Kind.COORDINATOR, true));
      for (int number = 1; number <= topology.storageTargetsPerZone(); number++) {
        servers.add(new ServerPlan("storage-" + zone + number, zone, Kind.STORAGE, true));
      }
      for (int number = 1; number <= topology.brokersPerZone(); number++) {
        servers.add(new ServerPlan("broker-" + zone + number, zone, Kind.BROKER, false));
      }
    }
    return servers;
  }

  @Override
  public void disableWarmUp() {
    warmsUp = false;
  }

  @Override
  public void enableTls(Deployment deployment) {
    credentials = new RigCredentials(deployment);
    credentials.issueCertificates(deployment);
  }

  public ClientSettings getClientSettings(Deployment deployment) {
    return new ClientSettings(
        getBootstrapAddresses(deployment),
        credentials == null ? null : credentials.getClientDirectory());
  }

  @Override
  public List<String> getClientJvmOptions(Deployment deployment) {
    return getClientSettings(deployment).toJvmOptions();
  }

  @Override
  public List<String> configureServer(Deployment deployment, Server server) {
    return configureServer(deployment, server, buildConfiguration(deployment, server));
  }

  /** The same for a server of the standby of {@code primary}. */
  public List<String> configureStandbyServer(
      Deployment standby, Server server, Deployment primary) {
    Map<String, Object> configuration = buildConfiguration(standby, server);
    if (server.plan().kind() == Kind.BROKER) {
      configuration.put(
          "primary",
          primary.getServers(Kind.BROKER).stream().map(OrderbusSystem::getEndpoint).toList());
    }
    return configureServer(standby, server, configuration);
  }

  private List<String> configureServer(
      Deployment deployment, Server server, Map<String, Object> configuration) {
    new YAMLMapper().writeValue(getConfigurationFile(deployment, server), configuration);
    return buildServerCommand(getProductHome(), deployment, server);
  }

  /** Returns the command that starts a configured {@code server} from the checkout {@code home}. */
  public List<String> buildServerCommand(Path home, Deployment deployment, Server server) {
    return buildCommand(
        home,
        getRoleName(server.plan().kind()),
        "--warm-up=" + warmsUp,
        "--config",
        getConfigurationFile(deployment, server).toString());
  }

  /** Returns the operator's command {@code orderbus ARGUMENTS} for this cluster. */
  public List<String> buildOperatorCommand(Deployment deployment, String... arguments) {
    List<String> command = new ArrayList<>(buildCommand(getProductHome(), arguments));
    command.add("--bootstrap=" + getBootstrapAddresses(deployment));
    if (credentials != null) {
      command.add("--credentials=" + credentials.getClientDirectory());
    }
    return command;
  }

  /** Returns the checkout whose servers start the run. */
  public static Path getProductHome() {
    return Path.of(System.getProperty("orderbus.home"));
  }

  private static Path getConfigurationFile(Deployment deployment, Server server) {
    return deployment.configurationDirectory().resolve(server.plan().name() + ".yaml");
  }

  static String getRoleName(Kind kind) {
    return switch (kind) {
      case BROKER -> "broker";
      case STORAGE -> "storage";
      case COORDINATOR -> "controller";
    };
  }

  static List<String> buildCommand(Path home, String... arguments) {
    String launcher = home.resolve("orderbus").toString();
    return Stream.concat(Stream.of("env", "ORDERBUS_SKIP_BUILD=1", launcher), Stream.of(arguments))
        .toList();
  }

  @Override
  public String getBootstrapAddresses(Deployment deployment) {
    return deployment.getServers(Kind.BROKER).stream()
        .map(OrderbusSystem::getEndpoint)
        .collect(joining(","));
  }

  @Override
  public ClusterAdmin connectAdmin(Deployment deployment) {
    int nodeCount =
        deployment.getServers(Kind.BROKER).size() + deployment.getServers(Kind.STORAGE).size();
    return new OrderbusAdmin(getClientSettings(deployment), nodeCount);
  }

  private Map<String, Object> buildConfiguration(Deployment deployment, Server server) {
    Map<String, Object> configuration = new LinkedHashMap<>();
    configuration.put("cluster_id", CLUSTER_ID);
    configuration.putAll(
        credentials == null ? Map.of("allow_plaintext", true) : credentials.getServerSettings());
    configuration.put("node_id", server.plan().name());
    configuration.put("zone", server.plan().zone().toString());
    configuration.put("listen", getEndpoint(server));
    configuration.put(
        "controllers",
        deployment.getServers(Kind.COORDINATOR).stream()
            .collect(toMap(controller -> controller.plan().name(), OrderbusSystem::getEndpoint)));
    if (server.plan().usesDisk()) {
      configuration.put("data_directory", server.dataDirectory().toString());
    }
    if (server.plan().kind() == Kind.STORAGE) {
      configuration.put("wal_size", getWalMebibytes(deployment) + "MiB");
    }
    if (server.plan().kind() == Kind.BROKER) {
      configuration.put(
          "object_store",
          Map.of(
              "endpoint", deployment.objectStoreEndpoint().toString(),
              "bucket", deployment.bucketName(),
              "region", "us-east-1",
              "access_key", "rig",
              "secret_key", "rig"));
    }
    return configuration;
  }

  /** Framing counts against this size too, so the WAL holds less payload than the limit allows. */
  private static long getWalMebibytes(Deployment deployment) {
    int targetsPerZone = deployment.getServers(Kind.STORAGE).size() / Zone.values().length;
    return Math.max(MIN_WAL_MEBIBYTES, deployment.walCapacityBytes() / targetsPerZone / MEBIBYTE);
  }

  private static String getEndpoint(Server server) {
    return server.address() + ":" + PORT;
  }
}
