package io.orderbus.cli.client;

import io.orderbus.cli.console.Output;
import io.orderbus.client.Admin;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.OrderbusException;
import io.orderbus.protocol.Limits;
import io.orderbus.server.process.CommandException;
import io.orderbus.server.process.ExitCode;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;

/** Runs a command that takes several streams, with one client. */
final class StreamActions {
  /** Changes one stream, and prints the result. */
  interface Action {
    ExitCode applyToStream(Admin admin, String streamName) throws InterruptedException;
  }

  private StreamActions() {}

  /**
   * Applies {@code action} to each stream in order, and continues after a refusal.
   *
   * @return the exit code of the first stream that failed, or 0
   * @throws OrderbusException if the cluster is unavailable, which would fail every later stream
   */
  static int applyToEach(
      List<String> streamNames, ClusterOptions cluster, Output output, Action action)
      throws IOException, InterruptedException {
    streamNames.forEach(name -> Limits.checkName("stream name", name));
    ExitCode result = ExitCode.SUCCESS;
    try (OrderbusClient client = cluster.createClient()) {
      for (String streamName : new LinkedHashSet<>(streamNames)) {
        ExitCode exitCode = applyAndReport(action, client.getAdmin(), streamName, output);
        result = result == ExitCode.SUCCESS ? exitCode : result;
      }
    }
    return result.getValue();
  }

  private static ExitCode applyAndReport(
      Action action, Admin admin, String streamName, Output output) throws InterruptedException {
    try {
      return action.applyToStream(admin, streamName);
    } catch (CommandException e) {
      output.printError(e);
      return e.getExitCode();
    } catch (OrderbusException e) {
      if (e.getCode() == OrderbusException.Code.UNAVAILABLE) {
        throw e;
      }
      output.printError(e);
      return ExitCode.of(e);
    }
  }
}
