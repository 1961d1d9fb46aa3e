package io.orderbus.cli.local;

import io.orderbus.cli.bucket.BucketAdopter;
import io.orderbus.cli.console.Output;
import io.orderbus.client.ClusterStatus.Problem;
import io.orderbus.client.OrderbusClient;
import io.orderbus.server.config.ConfigFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The port of the local S3 server is part of the bucket's location, so a move needs an adoption.
 */
final class MovedBucket {
  private static final Pattern TOKEN = Pattern.compile("adopt-bucket .*--token ([0-9a-f-]+)");

  private MovedBucket() {}

  /** Adopts the bucket if {@code cluster} was moved. Returns what that still waits for. */
  static Optional<String> adoptIfMoved(
      ClusterDirectory cluster, OrderbusClient client, Output output) throws IOException {
    if (!Files.exists(cluster.getMoveMarkerFile())) {
      return Optional.empty();
    }
    List<Problem> problems = client.getAdmin().getClusterStatus().problems();
    Optional<String> token =
        problems.stream()
            .flatMap(problem -> TOKEN.matcher(problem.action()).results())
            .map(match -> match.group(1))
            .findFirst();
    if (token.isPresent()) {
      Path configFile = cluster.getNodes(LocalNode.Kind.BROKER).getFirst().getConfigFile();
      BucketAdopter.adoptBucket(ConfigFiles.readBucket(configFile), token.get(), output);
    } else if (problems.stream()
        .anyMatch(problem -> problem.kind().equals("object_store_failing"))) {
      return Optional.of("a broker has not checked the bucket at its new port");
    }
    Files.delete(cluster.getMoveMarkerFile());
    return Optional.empty();
  }
}
