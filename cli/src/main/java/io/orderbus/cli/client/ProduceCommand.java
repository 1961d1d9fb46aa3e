package io.orderbus.cli.client;

import io.orderbus.cli.console.Output;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.ProducerOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "produce",
    description = {
      "Append the records of standard input, by default one per line.",
      "Exit code 0 only if all are committed. Otherwise the committed records are a prefix of the"
          + " input, and the error says where it ends."
    },
    footer =
        "%nExample:%n  seq 3 | ./orderbus produce orders --producer gateway-1 --local /tmp/bus")
public final class ProduceCommand implements Callable<Integer> {
  @Spec CommandSpec command;

  @Parameters(paramLabel = "NAME", description = "The stream.")
  String streamName;

  @Option(
      names = "--producer",
      paramLabel = "ID",
      required = true,
      description = "The producer's name. Any other process that uses it is fenced.")
  String producerName;

  @Option(
      names = "--tag",
      paramLabel = "N",
      description = "Tag each record, for consume --tag. Default: its tag in JSON, or none.")
  @Nullable Long tag;

  @Option(names = "--format", paramLabel = "FORMAT", description = RecordFormat.DESCRIPTION)
  RecordFormat format = RecordFormat.LINES;

  @Option(
      names = "--session-timeout",
      paramLabel = "DURATION",
      description = "The cluster closes the producer if this process is silent for this long.")
  @Nullable Duration sessionTimeout;

  @Mixin ClusterOptions cluster;
  @Mixin Output output;

  @Override
  public Integer call() throws IOException {
    ProducerOptions options =
        sessionTimeout == null
            ? ProducerOptions.DEFAULT
            : ProducerOptions.DEFAULT.withSessionTimeout(sessionTimeout);
    RecordSource source = format.createSource(System.in);
    RecordPublisher.Report report;
    try (OrderbusClient client = cluster.createClient()) {
      report =
          new RecordPublisher(client.openProducer(streamName, producerName, options), source, tag)
              .publishRecords();
      if (report.hasFailedWrite()) {
        report =
            AuthenticationProbe.findFailure(client, streamName)
                .map(report::withAuthenticationFailure)
                .orElse(report);
      }
    }
    output.printResult(report, "");
    printSummary(report, source.getUnitName(), command.commandLine().getErr());
    return report.exitCode();
  }

  private void printSummary(RecordPublisher.Report report, String unitName, PrintWriter errors)
      throws IOException {
    if (report.error() != null) {
      errors.println("orderbus: " + report.error());
    }
    long lastRecord = report.committedRecordCount();
    errors.println(
        lastRecord == 0
            ? "committed: no " + unitName
            : "committed: %ss 1 to %d, last offset %d"
                .formatted(unitName, lastRecord, report.lastOffset()));
    if (!report.unknown().isEmpty()) {
      // A halting producer stops at its first failure, so the ranges are consecutive in one epoch.
      RecordPublisher.UnknownRange first = report.unknown().getFirst();
      lastRecord = report.unknown().getLast().lastRecord();
      errors.printf(
          "unknown: %ss %d to %d; query: ./orderbus outcome %s --producer %s --epoch %d"
              + " --sequence %d --count %d --first-record %d --stream-id %d %s%n",
          unitName,
          first.firstRecord(),
          lastRecord,
          streamName,
          producerName,
          first.epoch(),
          first.sequence(),
          lastRecord - first.firstRecord() + 1,
          first.firstRecord(),
          first.streamId(),
          cluster.formatArguments());
    }
    if (report.error() != null) {
      errors.printf("not committed: %s %d and all later %ss%n", unitName, lastRecord + 1, unitName);
    }
  }
}
