package io.orderbus.cli.client;

import io.orderbus.cli.console.Output;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.Quota;
import io.orderbus.server.config.Units;
import io.orderbus.server.process.CommandException;
import io.orderbus.server.process.ExitCode;
import java.io.IOException;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "quota",
    description = "Limit the rates at which a client appends and replays.",
    footer = "%nExample:%n  ./orderbus quota list --local /tmp/bus")
public final class QuotaCommand {
  private static final String NAME_DESCRIPTION = "The name in the client's certificate.";

  /** A rate is null without a limit. */
  record Summary(
      String client, @Nullable Long appendBytesPerSecond, @Nullable Long replayBytesPerSecond) {
    static Summary of(Quota quota) {
      return new Summary(
          quota.clientName(),
          toLimit(quota.appendBytesPerSecond()),
          toLimit(quota.replayBytesPerSecond()));
    }

    private static @Nullable Long toLimit(long bytesPerSecond) {
      return bytesPerSecond == Quota.NONE ? null : bytesPerSecond;
    }
  }

  record Removed(String client) {}

  @Command(
      name = "set",
      description = "Limit all clients with one name together, in the whole cluster.",
      footer =
          "%nExample:%n  ./orderbus quota set gateway-7 --append 2MB --replay 50MB --local /tmp/bus")
  void setQuota(
      @Parameters(paramLabel = "CLIENT", description = NAME_DESCRIPTION) String clientName,
      @Option(
              names = "--append",
              paramLabel = "SIZE",
              description = "What it may append in a second, or none. Default: unchanged.")
          @Nullable String appendRate,
      @Option(
              names = "--replay",
              paramLabel = "SIZE",
              description =
                  "What it may read in a second of records over 10 s old, or none. Default: unchanged.")
          @Nullable String replayRate,
      @Mixin ClusterOptions cluster,
      @Mixin Output output)
      throws IOException {
    if (appendRate == null && replayRate == null) {
      throw new CommandException(ExitCode.INVALID_INPUT, "give --append, --replay or both");
    }
    OptionalLong appendBytesPerSecond = parseRate(appendRate);
    OptionalLong replayBytesPerSecond = parseRate(replayRate);
    try (OrderbusClient client = cluster.createClient()) {
      output.printFields(
          Summary.of(
              client
                  .getClientAdmin()
                  .setQuota(clientName, appendBytesPerSecond, replayBytesPerSecond)));
    }
  }

  @Command(
      name = "list",
      description = "List the quotas.",
      footer = "%nExample:%n  ./orderbus quota list --local /tmp/bus")
  void listQuotas(@Mixin ClusterOptions cluster, @Mixin Output output) throws IOException {
    try (OrderbusClient client = cluster.createClient()) {
      output.printTable(client.getClientAdmin().listQuotas().stream().map(Summary::of).toList());
    }
  }

  @Command(
      name = "remove",
      description = "Remove both limits of a client.",
      footer = "%nExample:%n  ./orderbus quota remove gateway-7 --local /tmp/bus")
  void removeQuota(
      @Parameters(paramLabel = "CLIENT", description = NAME_DESCRIPTION) String clientName,
      @Mixin ClusterOptions cluster,
      @Mixin Output output)
      throws IOException {
    try (OrderbusClient client = cluster.createClient()) {
      if (!client.getClientAdmin().removeQuota(clientName)) {
        throw new CommandException(
            ExitCode.NOT_FOUND, "client %s has no quota".formatted(clientName));
      }
    }
    output.printResult(new Removed(clientName), "removed the quota of client " + clientName);
  }

  private static OptionalLong parseRate(@Nullable String text) {
    if (text == null) {
      return OptionalLong.empty();
    }
    if (text.equals("none")) {
      return OptionalLong.of(Quota.NONE);
    }
    long bytesPerSecond = Units.parseBytes(text.replaceFirst("/s$", ""));
    // The API takes 0 for no limit, which is the opposite of what this would mean.
    if (bytesPerSecond == 0) {
      throw new CommandException(
          ExitCode.INVALID_INPUT,
          "a quota cannot be 0: give none to remove the limit, or remove the client's rights to stop it");
    }
    return OptionalLong.of(bytesPerSecond);
  }
}
