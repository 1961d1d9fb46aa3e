package io.orderbus.cli.client;

import io.orderbus.cli.console.Output;
import io.orderbus.client.AppendResult;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.WriteId;
import io.orderbus.server.process.ExitCode;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "outcome",
    description = {
      "Get the final outcome of a write.",
      "Unless the write is committed, this ends its producer epoch, so that it never will be."
          + " Exit code 0 if it is committed, and 3 if it is rejected."
    },
    footer = {
      "%nExample:",
      "  ./orderbus outcome orders --producer gateway-1 --epoch 2 --sequence 1 \\",
      "      --stream-id 1 --local /tmp/bus"
    })
public final class OutcomeCommand implements Callable<Integer> {
  record Result(String outcome, @Nullable Long offset) {}

  @Parameters(paramLabel = "NAME", description = "The stream.")
  String streamName;

  @Option(names = "--producer", paramLabel = "ID", required = true, description = "The producer.")
  String producerName;

  @Option(names = "--epoch", paramLabel = "N", required = true, description = "Its epoch.")
  long producerEpoch;

  @Option(
      names = "--sequence",
      paramLabel = "N",
      required = true,
      description = "The sequence of the record.")
  long sequence;

  @Option(
      names = "--stream-id",
      paramLabel = "N",
      required = true,
      description = "The stream's id at the time of the write. A re-created stream has another.")
  int streamId;

  @Mixin ClusterOptions cluster;
  @Mixin Output output;

  @Override
  public Integer call() throws IOException {
    WriteId writeId = new WriteId(streamName, streamId, producerName, producerEpoch, sequence);
    try (OrderbusClient client = cluster.createClient()) {
      if (client.getAppendOutcome(writeId) instanceof AppendResult.Committed(long offset)) {
        output.printResult(new Result("committed", offset), "committed at offset " + offset);
        return ExitCode.SUCCESS.getValue();
      }
      output.printResult(new Result("rejected", null), "rejected");
      return ExitCode.REJECTED.getValue();
    }
  }
}
