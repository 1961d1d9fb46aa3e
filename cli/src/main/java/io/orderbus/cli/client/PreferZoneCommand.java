package io.orderbus.cli.client;

import io.orderbus.cli.console.Output;
import io.orderbus.client.Admin;
import io.orderbus.server.process.ExitCode;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "prefer-zone",
    description = {
      "Keep a stream's owner in one zone, such as its matcher's, while that zone is healthy.",
      "The controllers move the stream at their next balancing."
    },
    footer = "%nExample:%n  ./orderbus stream prefer-zone orders --in b --local /tmp/bus")
final class PreferZoneCommand implements Callable<Integer> {
  /** Exactly one of these options is required. */
  static final class Preference {
    @Option(names = "--in", paramLabel = "ZONE", description = "A zone that has a broker.")
    @Nullable String zone;

    @Option(names = "--none", description = "Remove the preference.")
    boolean none;
  }

  @Parameters(paramLabel = "NAME", arity = "1..*", description = "The streams.")
  List<String> streamNames;

  @ArgGroup(multiplicity = "1")
  Preference preference;

  @Mixin ClusterOptions cluster;
  @Mixin Output output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    return StreamActions.applyToEach(streamNames, cluster, output, this::setPreference);
  }

  private ExitCode setPreference(Admin admin, String streamName) {
    admin.setPreferredZone(streamName, preference.zone == null ? "" : preference.zone);
    output.printFields(StreamCommand.Summary.of(admin.describeStream(streamName)));
    return ExitCode.SUCCESS;
  }
}
