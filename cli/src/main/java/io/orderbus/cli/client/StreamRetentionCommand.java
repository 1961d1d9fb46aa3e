package io.orderbus.cli.client;

import io.orderbus.cli.console.ForceOption;
import io.orderbus.cli.console.Output;
import io.orderbus.client.Admin;
import io.orderbus.server.config.Units;
import io.orderbus.server.process.ExitCode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "set-retention",
    description = {
      "Set how long a stream keeps its records. The default is forever.",
      "Records that exist when a limit is first set count as new. A shorter limit needs --force."
    },
    footer = "%nExample:%n  ./orderbus stream set-retention orders 90d --force --local /tmp/bus")
final class StreamRetentionCommand implements Callable<Integer> {
  record Changed(String name, String retention) {}

  private static final String FOREVER = "forever";

  @Parameters(
      paramLabel = "NAME... DURATION|forever",
      hideParamSyntax = true,
      description = "The streams, and then the age at which a record expires: at least 1s.")
  List<String> arguments = new ArrayList<>();

  @Mixin ForceOption force;
  @Mixin ClusterOptions cluster;
  @Mixin Output output;

  static String formatRetention(Optional<Duration> maxAge) {
    return maxAge.map(Units::formatDuration).orElse(FOREVER);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (arguments.size() < 2) {
      throw new IllegalArgumentException("expected the parameters NAME... DURATION|forever");
    }
    String retention = arguments.getLast();
    // Otherwise "orders 30d 12h" would give orders a retention of 12h.
    for (String name : arguments.subList(1, arguments.size() - 1)) {
      if (name.matches("[0-9.]+\\p{Alpha}*")) {
        throw new IllegalArgumentException(
            "\"%s\" could be part of the duration: write a duration without spaces, and such a stream name first"
                .formatted(name));
      }
    }
    Optional<Duration> maxAge =
        retention.equalsIgnoreCase(FOREVER)
            ? Optional.empty()
            : Optional.of(Units.parseDuration(retention));
    return StreamActions.applyToEach(
        arguments.subList(0, arguments.size() - 1),
        cluster,
        output,
        (admin, streamName) -> setRetention(admin, streamName, maxAge));
  }

  private ExitCode setRetention(Admin admin, String streamName, Optional<Duration> maxAge) {
    String text = formatRetention(maxAge);
    if (maxAge.isEmpty()) {
      admin.clearRetention(streamName);
    } else {
      Optional<Duration> current = admin.describeStream(streamName).retention();
      if (current.isEmpty() || maxAge.get().compareTo(current.get()) < 0) {
        force.requireConfirmation(
            "The records of stream %s would be deleted at an age of %s. Its retention is %s."
                .formatted(streamName, text, formatRetention(current)));
        admin.setRetention(streamName, maxAge.get());
      } else {
        // Another operator may have raised the limit since it was read.
        admin.extendRetention(streamName, maxAge.get());
      }
    }
    output.printResult(
        new Changed(streamName, text),
        "the retention of stream %s is %s".formatted(streamName, text));
    return ExitCode.SUCCESS;
  }
}
