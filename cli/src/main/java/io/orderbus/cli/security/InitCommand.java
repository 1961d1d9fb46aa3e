package io.orderbus.cli.security;

import io.orderbus.archive.s3.S3Config;
import io.orderbus.cli.console.Output;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.server.config.ConfigFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Creates the files of a new cluster. */
@Command(
    name = "init",
    description = {
      "Create a new cluster's configuration, certificate authority, node certificates and the"
          + " client admin. Starts nothing.",
      "Copies AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY to cluster.yaml, unless they are temporary. Otherwise each broker uses its own AWS role, profile or variables."
    },
    sortOptions = false,
    footer = {
      "%nExample:",
      "  ./orderbus cluster init --directory venue \\",
      "    --zone a=10.0.1.2 --zone b=10.0.2.2 --zone c=10.0.3.2 \\",
      "    --bucket orders --region eu-west-2"
    })
public final class InitCommand implements Callable<Void> {
  /** {@code hasObjectStoreKeys} is whether the cluster file holds static keys. */
  record Result(
      String clusterId,
      String clusterFile,
      String bootstrap,
      String adminCredentials,
      List<String> nodeIds,
      boolean hasObjectStoreKeys) {}

  static final String CLUSTER_FILE = "cluster.yaml";
  static final String STANDBY_FILE = "standby.yaml";
  private static final String STANDBY_NODE_PREFIX = "standby-";

  @Mixin DeploymentOptions options;

  @Option(
      names = "--zone",
      paramLabel = "NAME=HOST[,HOST,HOST]",
      required = true,
      description =
          "A zone, with one host, or those of its controller, broker and storage target. Give three.")
  List<String> zones;

  @Option(
      names = "--bucket",
      paramLabel = "NAME",
      required = true,
      description = "An existing S3 bucket that no other cluster uses.")
  String bucket;

  @Option(names = "--region", paramLabel = "NAME", required = true, description = "Its region.")
  String region;

  @Option(
      names = "--endpoint",
      paramLabel = "URL",
      description = "An S3-compatible server. Default: AWS.")
  @Nullable URI endpoint;

  @Option(
      names = "--kms-key-id",
      paramLabel = "KEY",
      description = "Encrypt objects with this KMS key. Default: the bucket's own setting.")
  @Nullable String kmsKeyId;

  @Option(
      names = "--cluster-id",
      paramLabel = "ID",
      description = "An id that no earlier cluster had. Default: a random one.")
  @Nullable String givenClusterId;

  @Option(
      names = "--data-directory",
      paramLabel = "DIR",
      description = "The parent of the nodes' data directories. Default: ${DEFAULT-VALUE}.")
  Path dataDirectory = Path.of("/var/lib/orderbus");

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description =
          "The controllers' port. Brokers add 100, and targets 200. Default: ${DEFAULT-VALUE}.")
  int basePort = 7000;

  @Option(
      names = "--standby",
      description =
          "Add a standby of the cluster in DIR, as standby.yaml. It needs a bucket of its own.")
  boolean isStandby;

  @Mixin Output output;

  @Override
  public Void call() throws IOException, GeneralSecurityException {
    Instant expiry = options.computeExpiry();
    ClusterLayout layout =
        ClusterLayout.parse(zones, basePort, isStandby ? STANDBY_NODE_PREFIX : "");
    // A secret on the command line would be visible to other users. A temporary one would expire.
    boolean hasKeys =
        hasVariable("AWS_ACCESS_KEY_ID")
            && hasVariable("AWS_SECRET_ACCESS_KEY")
            && !hasVariable("AWS_SESSION_TOKEN");
    S3Config store =
        new S3Config(
            bucket,
            region,
            endpoint,
            hasKeys ? System.getenv("AWS_ACCESS_KEY_ID") : null,
            hasKeys ? System.getenv("AWS_SECRET_ACCESS_KEY") : null,
            kmsKeyId);
    Path clusterFile = options.directory.resolve(isStandby ? STANDBY_FILE : CLUSTER_FILE);
    List<Address> primary = isStandby ? readPrimaryAddresses(store) : List.of();
    DeploymentDirectory deployment = isStandby ? options.openDirectory() : createDeployment(expiry);
    String clusterId = deployment.getAuthorities().getClusterId();
    for (ClusterLayout.Node node : layout.nodes()) {
      List<String> hosts = List.of(ClusterLayout.toCertifiedHost(node.address().host()));
      deployment.issueCertificate(node.nodeId(), node.role(), hosts, expiry);
    }
    PrivateFiles.writeFile(
        clusterFile,
        layout.formatClusterFile(clusterId, dataDirectory.toAbsolutePath(), store, primary));
    Result result =
        new Result(
            clusterId,
            clusterFile.toString(),
            layout.formatBootstrap(),
            deployment.getCredentialsDirectory(DeploymentDirectory.ADMIN_NAME).toString(),
            layout.nodes().stream().map(ClusterLayout.Node::nodeId).toList(),
            hasKeys);
    output.printResult(result, formatNextSteps(result));
    return null;
  }

  private DeploymentDirectory createDeployment(Instant expiry)
      throws IOException, GeneralSecurityException {
    String clusterId =
        givenClusterId != null
            ? givenClusterId
            : "orderbus-%08x".formatted(new SecureRandom().nextInt());
    return DeploymentDirectory.create(options.directory, clusterId, expiry);
  }

  /** Returns the addresses of the primary's brokers, if it can have this standby. */
  private List<Address> readPrimaryAddresses(S3Config standbyStore) {
    Path primaryFile = options.directory.resolve(CLUSTER_FILE);
    if (givenClusterId != null) {
      throw new IllegalArgumentException(
          "a standby has its primary's cluster_id, so omit --cluster-id");
    }
    if (Files.exists(options.directory.resolve(STANDBY_FILE))) {
      throw new IllegalArgumentException(options.directory.resolve(STANDBY_FILE) + " exists");
    }
    S3Config primaryStore = ConfigFiles.readBucket(primaryFile).objectStore();
    if (primaryStore.bucket().equals(standbyStore.bucket())
        && Objects.equals(primaryStore.endpoint(), standbyStore.endpoint())) {
      throw new IllegalArgumentException(
          "--bucket %s is the primary's; a standby needs its own".formatted(bucket));
    }
    return ConfigFiles.readNodeIds(primaryFile, Role.BROKER).stream()
        .map(nodeId -> ConfigFiles.readBroker(primaryFile, nodeId).broker().node().advertise())
        .toList();
  }

  private String formatNextSteps(Result result) {
    String fileName = Path.of(result.clusterFile).getFileName().toString();
    return """
        Created %s %s in %s. Keep authority/ off the nodes, and back it up.
        %s
        Copy %s, rights.yaml and credentials/NODE to each node's host, and start it:
          ./orderbus ROLE --config %s --node NODE
        where NODE is one of: %s
        Then:
          export ORDERBUS_BOOTSTRAP=%s ORDERBUS_CREDENTIALS=%s
          ./orderbus cluster status"""
        .formatted(
            isStandby ? "a standby of cluster" : "cluster",
            result.clusterId,
            options.directory,
            describeKeys(fileName, result.hasObjectStoreKeys),
            fileName,
            fileName,
            String.join(", ", result.nodeIds),
            result.bootstrap,
            result.adminCredentials);
  }

  private static String describeKeys(String fileName, boolean hasKeys) {
    if (hasKeys) {
      return fileName
          + " holds your AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. To use roles instead, delete access_key and secret_key.";
    }
    return (hasVariable("AWS_SESSION_TOKEN")
            ? "Your AWS keys are temporary (AWS_SESSION_TOKEN is set), so they were not copied.\n"
            : "")
        + fileName
        + " holds no secret: each broker uses its own AWS role, profile or variables.";
  }

  private static boolean hasVariable(String name) {
    return !System.getenv().getOrDefault(name, "").isBlank();
  }
}
