package io.orderbus.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.controller.state.Change;
import io.orderbus.controller.state.ClusterState;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.Result;
import io.orderbus.server.process.ExitCode;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code stream set-retention} against the controllers' state machine, behind one socket. */
class RetentionRaceTest {
  private final ClusterState state = new ClusterState();

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void keepsALongerLimitThatAnotherOperatorSetsAfterARead(int readCount) throws IOException {
    state.applyChange(new Change.Initialize(7));
    state.applyChange(new Change.AddStream(new Command.CreateStream("orders", 1)));
    setRetention(Duration.ofDays(1));
    AtomicInteger remainingReadCount = new AtomicInteger(readCount);

    int exitCode =
        ScriptedBroker.runCommand(
            "stream set-retention orders 30d",
            command -> {
              Result result = executeCommand(command);
              if (remainingReadCount.decrementAndGet() == 0) {
                setRetention(Duration.ofDays(365));
              }
              return result;
            });

    assertThat(state.getMetadata().findStream(1).orElseThrow().getRetention().maxAgeMillis())
        .isEqualTo(Duration.ofDays(365).toMillis());
    assertThat(exitCode).isEqualTo(ExitCode.REJECTED.getValue());
  }

  private Result executeCommand(Command command) {
    if (command instanceof Command.OperatorCommand change) {
      state.applyChange(new Change.ApplyCommandInOrder(change));
      return state.findResult(change).orElseThrow();
    }
    return new Result.ClusterDescribed("controller-a", state.getMetadata().createUpdate(0));
  }

  private void setRetention(Duration maxAge) {
    executeCommand(
        new Command.SetRetention(state.getMetadata().getVersion(), 1, maxAge.toMillis()));
  }
}
