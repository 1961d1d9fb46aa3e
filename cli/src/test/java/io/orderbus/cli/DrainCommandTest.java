package io.orderbus.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.controller.state.Change;
import io.orderbus.controller.state.ClusterState;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.health.ClusterReport;
import io.orderbus.protocol.health.ControllerReport;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.server.process.ExitCode;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DrainCommandTest {
  private boolean hasLeader = true;

  @Test
  void keepsWaitingWhileTheStatusListsNoNode() throws IOException {
    int exitCode =
        ScriptedBroker.runCommand("node drain storage-a --wait 0s", this::executeCommand);

    assertThat(exitCode).isEqualTo(ExitCode.IN_PROGRESS.getValue());
  }

  /** After the drain has started, it answers like a restarted broker without controllers. */
  private Result executeCommand(Command command) {
    if (command instanceof Command.InspectCluster) {
      List<ControllerReport> controllers =
          Stream.of("a", "b", "c")
              .map(
                  zone ->
                      ControllerReport.createUnreachable(
                          "controller-" + zone, new Address(zone, 1)))
              .toList();
      return new Result.ClusterInspected(
          new ClusterReport(controllers, new ClusterMetadata().createUpdate(0), List.of()));
    }
    if (command instanceof Command.SetNodeMode) {
      hasLeader = false;
      return new Result.Done();
    }
    var state = new ClusterState();
    state.applyChange(new Change.Initialize(7));
    return hasLeader
        ? new Result.ClusterDescribed("controller-a", state.getMetadata().createUpdate(0))
        : Result.Failure.createUnavailable("no leader");
  }
}
