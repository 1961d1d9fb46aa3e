package io.orderbus.cli.cluster;

import io.orderbus.cli.client.ClusterOptions;
import io.orderbus.cli.console.Output;
import io.orderbus.cli.console.WaitOption;
import io.orderbus.client.Admin;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.StreamDescription;
import io.orderbus.server.process.ExitCode;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "switchover",
    description = {
      "Make a standby cluster the primary, and its primary the standby. This loses nothing.",
      "Give only the standby's addresses. Clients that list both clusters continue by themselves."
    },
    footer = "%nExample:%n  ./orderbus cluster switchover --bootstrap 10.1.1.2:7100")
final class SwitchoverCommand implements Callable<Integer> {
  record Result(int streamCount, boolean complete) {}

  @Mixin WaitOption wait;
  @Mixin ClusterOptions cluster;
  @Mixin Output output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (OrderbusClient client = cluster.createClient()) {
      Admin admin = client.getAdmin();
      admin.switchOver();
      List<StreamDescription> streams =
          wait.pollUntilDone(output, admin::listStreams, PromoteCommand::findPendingWork);
      Optional<String> pendingWork = PromoteCommand.findPendingWork(streams);
      output.printResult(
          new Result(streams.size(), pendingWork.isEmpty()),
          pendingWork.orElse(
              "the cluster is the primary. The other one takes no appends, and follows as its standby once it reaches this one."));
      return (pendingWork.isPresent() ? ExitCode.IN_PROGRESS : ExitCode.SUCCESS).getValue();
    }
  }
}
