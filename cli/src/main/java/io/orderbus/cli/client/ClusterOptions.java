package io.orderbus.cli.client;

import io.orderbus.cli.local.ClusterDirectory;
import io.orderbus.client.ClientBuilder;
import io.orderbus.client.OrderbusClient;
import io.orderbus.server.process.CommandException;
import io.orderbus.server.process.ExitCode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select a cluster. */
public final class ClusterOptions {
  private static final String BOOTSTRAP_VARIABLE = "ORDERBUS_BOOTSTRAP";
  private static final String CREDENTIALS_VARIABLE = "ORDERBUS_CREDENTIALS";

  @Option(names = "--local", paramLabel = "DIR", description = "The directory of a local cluster.")
  @Nullable Path localDirectory;

  @Option(
      names = "--bootstrap",
      paramLabel = "HOST:PORT,...",
      description = "Brokers of any other cluster. Default: $" + BOOTSTRAP_VARIABLE + ".")
  @Nullable String bootstrap;

  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      description = "The client's certificate directory. Default: $" + CREDENTIALS_VARIABLE + ".")
  @Nullable Path credentialsDirectory;

  @Option(names = "--zone", paramLabel = "ZONE", description = "Prefer this zone's brokers.")
  String zone = "";

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "10s",
      description = "Limit on each request or write. Default: ${DEFAULT-VALUE}.")
  Duration timeout;

  public OrderbusClient createClient() throws IOException {
    return createClient(resolveBootstrap());
  }

  /** Returns a client of the cluster at {@code addresses}, with the other options of this one. */
  OrderbusClient createClient(String addresses) {
    ClientBuilder builder = OrderbusClient.builder();
    findCredentials().ifPresent(builder::credentials);
    return builder
        .bootstrap(addresses)
        .zone(zone)
        .requestTimeout(timeout)
        .writeTimeout(timeout)
        .build();
  }

  /** Returns the shell words that select the same cluster. */
  String formatArguments() throws IOException {
    return localDirectory != null
        ? "--local " + quoteForShell(localDirectory.toString())
        : "--bootstrap "
            + quoteForShell(resolveBootstrap())
            + findCredentials()
                .map(path -> " --credentials " + quoteForShell(path.toString()))
                .orElse("");
  }

  /** The variable does not apply to a local cluster, which has no TLS. */
  public Optional<Path> findCredentials() {
    return credentialsDirectory != null || localDirectory != null
        ? Optional.ofNullable(credentialsDirectory)
        : Optional.ofNullable(System.getenv(CREDENTIALS_VARIABLE))
            .filter(path -> !path.isEmpty())
            .map(Path::of);
  }

  private String resolveBootstrap() throws IOException {
    if (localDirectory != null) {
      if (bootstrap != null) {
        throw new CommandException(ExitCode.INVALID_INPUT, "give --local or --bootstrap, not both");
      }
      return ClusterDirectory.open(localDirectory).getRunningBootstrap();
    }
    String addresses = bootstrap != null ? bootstrap : System.getenv(BOOTSTRAP_VARIABLE);
    if (addresses == null) {
      throw new CommandException(
          ExitCode.INVALID_INPUT,
          "give --local DIR or --bootstrap HOST:PORT,..., or set " + BOOTSTRAP_VARIABLE);
    }
    return addresses;
  }

  private static String quoteForShell(String word) {
    return word.matches("[\\w./:,-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
  }
}
