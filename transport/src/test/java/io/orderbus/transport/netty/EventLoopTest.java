package io.orderbus.transport.netty;

import static io.orderbus.transport.netty.TestRuntime.BROKER;
import static io.orderbus.transport.netty.TestRuntime.LONG_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.orderbus.protocol.Address;
import io.orderbus.protocol.InvariantViolationError;
import io.orderbus.protocol.message.Message;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.Connection;
import io.orderbus.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EventLoopTest extends LoopbackTestBase {
  private static final long MILLISECOND_NANOS = 1_000_000;

  private final List<String> calls = new CopyOnWriteArrayList<>();

  @Test
  void runsTasksOfOneThreadInOrder() {
    List<Integer> executed = new ArrayList<>();

    IntStream.range(0, 100_000)
        .forEach(index -> server.eventLoop.execute(() -> executed.add(index)));
    server.runtime.close();

    assertThat(executed).isEqualTo(IntStream.range(0, 100_000).boxed().toList());
  }

  @Test
  void wakesUpForEveryTask() {
    for (int round = 0; round < 5_000; round++) {
      int expected = round;
      assertThat(server.runtime.invokeAndWait(() -> expected)).isEqualTo(expected);
    }
  }

  @Test
  void runsNestedDeferredTasksBeforeNextIteration() {
    EventLoop loop = server.eventLoop;

    loop.execute(
        () -> {
          loop.execute(() -> calls.add("next iteration"));
          loop.defer(() -> loop.defer(() -> calls.add("nested")));
          loop.defer(() -> calls.add("deferred"));
          calls.add("task");
        });

    await().until(() -> calls.size() == 4);
    assertThat(calls).containsExactly("task", "deferred", "nested", "next iteration");
  }

  @Test
  void readsInputBetweenRunsOfResubmittingTask() throws Exception {
    Connection connection = openConnection(server.listen(LONG_TIMEOUT, serverHandler));
    serverHandler.takeOpened();
    CompletableFuture<Object> eventBeforeSecondRun = new CompletableFuture<>();

    server.eventLoop.execute(
        () -> {
          client.runOnLoop(() -> connection.send(PING));
          client.runOnLoop(() -> {});
          client.runOnLoop(() -> {});
          client.waitForSocketThread();
          server.waitForSocketThread();
          server.eventLoop.execute(
              () -> eventBeforeSecondRun.complete(serverHandler.events.poll()));
        });

    assertThat(eventBeforeSecondRun.get()).isEqualTo(PING);
  }

  @Test
  void runsTimersInDeadlineOrderExceptCancelledOnes() {
    EventLoop loop = server.eventLoop;

    server.runOnLoop(
        () -> {
          List<Cancellable> timers = new ArrayList<>();
          loop.schedule(0, () -> timers.get(0).cancel());
          timers.add(loop.schedule(0, () -> calls.add("cancelled while due")));
          loop.schedule(0, () -> calls.add("first"));
          loop.schedule(20 * MILLISECOND_NANOS, () -> calls.add("second"));
        });

    await().until(() -> calls.contains("second"));
    assertThat(calls).containsExactly("first", "second");
  }

  @Test
  void skipsMissedRunsOfRepeatingTimer() {
    List<Long> runTimesNanos = new CopyOnWriteArrayList<>();

    server.runOnLoop(
        () -> {
          server.eventLoop.scheduleRepeating(
              5 * MILLISECOND_NANOS, () -> runTimesNanos.add(server.eventLoop.getTimeNanos()));
          new CompletableFuture<>().completeOnTimeout(0, 100, TimeUnit.MILLISECONDS).join();
        });

    await().until(() -> runTimesNanos.size() >= 3);
    assertThat(runTimesNanos.get(2) - runTimesNanos.get(0))
        .isGreaterThanOrEqualTo(10 * MILLISECOND_NANOS);
  }

  @Test
  void stopsWithoutWritingAfterTaskThrows() throws Exception {
    Connection connection = openConnection(server.listen(LONG_TIMEOUT, serverHandler));
    serverHandler.takeOpened();
    Error error = new InvariantViolationError("planted");

    client.eventLoop.execute(
        () -> {
          connection.send(PING);
          client.eventLoop.defer(() -> calls.add("deferred"));
          throw error;
        });

    assertThat(client.fatalErrors.take()).isSameAs(error);
    assertThat(serverHandler.takeClosed().timedOut()).isFalse();
    assertThatThrownBy(() -> client.runOnLoop(() -> calls.add("later")))
        .hasMessage("the event loop has stopped");
    assertThat(calls).isEmpty();
    assertThat(clientHandler.events).isEmpty();
  }

  @Test
  void writesQueuedOutputAndFreesPortWhenClosed() throws Exception {
    Address address = server.listen(LONG_TIMEOUT, serverHandler);
    openConnection(address);
    Connection connection = serverHandler.takeOpened();

    server.eventLoop.execute(() -> connection.send(PING));
    server.runtime.close();

    assertThat(clientHandler.takeEvent(Message.class)).isEqualTo(PING);
    assertThat(clientHandler.takeClosed().timedOut()).isFalse();
    client.runOnLoop(
        () -> client.createNetwork(BROKER, LONG_TIMEOUT).listen(address, serverHandler));
  }

  @Test
  void rejectsSendFromAnotherThread() throws Exception {
    Connection connection = openConnection(server.listen(LONG_TIMEOUT, serverHandler));

    assertThatThrownBy(() -> connection.send(PING)).hasMessageContaining("outside the event loop");
  }
}
