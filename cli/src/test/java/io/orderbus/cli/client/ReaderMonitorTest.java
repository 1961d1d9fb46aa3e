package io.orderbus.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.client.StreamReader.State;
import io.orderbus.server.process.CommandException;
import io.orderbus.server.process.ExitCode;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ReaderMonitorTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final StringWriter errors = new StringWriter();
  private long endOffset = 7;

  private ReaderMonitor createMonitor(Duration idleTimeout, Duration disconnectTimeout) {
    return new ReaderMonitor(
        new PrintWriter(errors, true),
        idleTimeout,
        disconnectTimeout,
        Optional::empty,
        () -> endOffset,
        0);
  }

  private static void pollNothing(ReaderMonitor monitor, State state, int second) {
    monitor.handlePoll(0, state, 7, Duration.ofSeconds(second).toNanos());
  }

  private static void assertExit(
      ReaderMonitor monitor, State state, int second, ExitCode expected) {
    assertThatThrownBy(() -> pollNothing(monitor, state, second))
        .hasMessageContaining("offset 7")
        .isInstanceOfSatisfying(
            CommandException.class, error -> assertThat(error.getExitCode()).isEqualTo(expected));
  }

  @Test
  void tellsAnIdleStreamFromAnOutageAtTheIdleTimeout() {
    assertExit(createMonitor(TIMEOUT, null), State.CAUGHT_UP, 6, ExitCode.IDLE);
    assertExit(createMonitor(TIMEOUT, null), State.DISCONNECTED, 6, ExitCode.UNAVAILABLE);
  }

  @Test
  void doesNotReportABusyStreamAsIdleAfterAPause() {
    ReaderMonitor monitor = createMonitor(TIMEOUT, null);
    endOffset = 9;

    pollNothing(monitor, State.CAUGHT_UP, 6);
    monitor.handlePoll(2, State.CAUGHT_UP, 9, Duration.ofSeconds(6).toNanos());
    endOffset = 10;
    monitor.handlePoll(0, State.CAUGHT_UP, 9, Duration.ofSeconds(12).toNanos());

    // The records that a tag filter skips keep the stream's end ahead of the reader.
    endOffset = 20;
    assertThatThrownBy(
            () -> monitor.handlePoll(0, State.CAUGHT_UP, 10, Duration.ofSeconds(12).toNanos()))
        .hasMessageContaining("idle at offset 10");
  }

  @Test
  void doesNotReportAFailoverAtTheIdleTimeoutAsAnOutage() {
    ReaderMonitor monitor = createMonitor(TIMEOUT, null);
    pollNothing(monitor, State.CAUGHT_UP, 5);

    pollNothing(monitor, State.DISCONNECTED, 6);

    assertExit(monitor, State.CAUGHT_UP, 7, ExitCode.IDLE);
  }

  @Test
  void waitsWhileTheBrokerFiltersOlderRecords() {
    ReaderMonitor monitor = createMonitor(TIMEOUT, TIMEOUT);
    pollNothing(monitor, State.BEHIND, 60);
    assertExit(monitor, State.CAUGHT_UP, 61, ExitCode.IDLE);
  }

  @Test
  void appliesBothTimeoutsToAReaderThatIsBehindWithoutProgress() {
    for (ReaderMonitor monitor :
        List.of(createMonitor(TIMEOUT, null), createMonitor(null, TIMEOUT))) {
      pollNothing(monitor, State.BEHIND, 1);
      assertExit(monitor, State.BEHIND, 7, ExitCode.UNAVAILABLE);
    }
  }

  @Test
  void countsBothTimeoutsFromTheEndOfAWaitForTheQuota() {
    ReaderMonitor monitor = createMonitor(TIMEOUT, TIMEOUT);
    pollNothing(monitor, State.BEHIND, 1);

    monitor.handleQuotaWait(7, Duration.ofSeconds(60).toNanos());

    pollNothing(monitor, State.BEHIND, 61);
    assertThat(errors.toString()).isEmpty();
    assertExit(monitor, State.BEHIND, 66, ExitCode.UNAVAILABLE);
  }

  @Test
  void countsTheDisconnectTimeoutFromTheLastConnection() {
    ReaderMonitor monitor = createMonitor(null, TIMEOUT);
    pollNothing(monitor, State.CAUGHT_UP, 100);
    pollNothing(monitor, State.DISCONNECTED, 105);
    assertExit(monitor, State.DISCONNECTED, 106, ExitCode.UNAVAILABLE);
  }

  @Test
  void reportsEachLongOutageOnce() {
    ReaderMonitor monitor = createMonitor(null, null);
    pollNothing(monitor, State.DISCONNECTED, 1);
    pollNothing(monitor, State.CAUGHT_UP, 2);
    pollNothing(monitor, State.DISCONNECTED, 5);
    pollNothing(monitor, State.DISCONNECTED, 6);
    pollNothing(monitor, State.CAUGHT_UP, 7);

    assertThat(errors.toString().lines())
        .containsExactly(
            "orderbus: disconnected at offset 7; retrying", "orderbus: reconnected at offset 7");
  }
}
