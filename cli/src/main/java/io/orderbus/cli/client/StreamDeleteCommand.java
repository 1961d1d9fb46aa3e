package io.orderbus.cli.client;

import io.orderbus.cli.console.ForceOption;
import io.orderbus.cli.console.Output;
import io.orderbus.client.Admin;
import io.orderbus.client.StreamDescription;
import io.orderbus.server.process.ExitCode;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "delete",
    description = {
      "Delete streams and their whole history.",
      "Their producers close, and their readers fail."
    },
    footer = "%nExample:%n  ./orderbus stream delete orders --force --local /tmp/bus")
final class StreamDeleteCommand implements Callable<Integer> {
  record Deleted(String name, int streamId) {}

  @Parameters(paramLabel = "NAME", arity = "1..*", description = "The streams.")
  List<String> streamNames;

  @Mixin ForceOption force;
  @Mixin ClusterOptions cluster;
  @Mixin Output output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    return StreamActions.applyToEach(streamNames, cluster, output, this::deleteStream);
  }

  private ExitCode deleteStream(Admin admin, String streamName) {
    StreamDescription stream = admin.describeStream(streamName);
    force.requireConfirmation(
        "Every record of stream %s would be deleted, in the object store too."
            .formatted(streamName));
    admin.deleteStream(streamName);
    output.printResult(new Deleted(streamName, stream.streamId()), "deleted stream " + streamName);
    return ExitCode.SUCCESS;
  }
}
