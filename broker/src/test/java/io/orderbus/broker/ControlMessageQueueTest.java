package io.orderbus.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.message.ClientMessage.DetachProducer;
import io.orderbus.protocol.message.ClientMessage.ProducerHeartbeat;
import io.orderbus.protocol.message.Message;
import io.orderbus.transport.Connection;
import io.orderbus.transport.simulated.SimulatedEventLoop;
import io.orderbus.transport.simulated.Simulator;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ControlMessageQueueTest {
  private static final int INVALID_STREAM_ID = -1;

  private final Simulator simulator = new Simulator(1);
  private final SimulatedEventLoop eventLoop =
      new SimulatedEventLoop(
          simulator,
          error -> {
            throw new AssertionError(error);
          });
  private final ControlMessageQueue queue = new ControlMessageQueue(eventLoop, this::handleMessage);
  private final List<Message> handledMessages = new ArrayList<>();
  private final Map<Long, Integer> countsByIteration = new HashMap<>();
  private final List<Object> closeReasons = new ArrayList<>();
  private final Connection connection = createConnection();

  @Test
  void handlesBurstInOrderOverManyIterations() {
    List<Message> burst = createDetachments(1000);

    runIteration(() -> burst.forEach(message -> queue.submitMessage(connection, message)));

    assertThat(handledMessages).isEqualTo(burst);
    assertThat(countsByIteration.values())
        .allMatch(count -> count <= ControlMessageQueue.MESSAGES_PER_ITERATION);
  }

  @Test
  void burstDelaysNeitherOtherMessagesNorOtherConnections() {
    Message heartbeat = new ProducerHeartbeat(1, 1);
    Message otherDetachment = new DetachProducer(2, 1);

    runIteration(
        () -> {
          createDetachments(1000).forEach(message -> queue.submitMessage(connection, message));
          queue.submitMessage(connection, heartbeat);
          queue.submitMessage(createConnection(), otherDetachment);
        });

    assertThat(handledMessages.subList(0, ControlMessageQueue.MESSAGES_PER_ITERATION + 3))
        .contains(heartbeat, otherDetachment);
  }

  @Test
  void closesConnectionOfInvalidQueuedMessageAndDropsTheRest() {
    runIteration(
        () -> {
          createDetachments(200).forEach(message -> queue.submitMessage(connection, message));
          queue.submitMessage(connection, new DetachProducer(INVALID_STREAM_ID, 1));
          queue.submitMessage(connection, new DetachProducer(1, 1));
        });

    assertThat(handledMessages).hasSize(200);
    assertThat(closeReasons).containsExactly("invalid stream");
  }

  @Test
  void boundsTheQueueOfAConnection() {
    int messageCount = 2 * ControlMessageQueue.MAX_QUEUED_COUNT;

    runIteration(
        () -> {
          createDetachments(messageCount).forEach(each -> queue.submitMessage(connection, each));
          queue.removeConnection(connection);
        });

    assertThat(handledMessages).isEqualTo(createDetachments(ControlMessageQueue.MAX_QUEUED_COUNT));
  }

  @Test
  void boundsTheQueuesOfAllConnectionsTogether() {
    List<Message> burst = createDetachments(ControlMessageQueue.MAX_QUEUED_COUNT);
    List<Connection> connections = IntStream.range(0, 9).mapToObj(_ -> createConnection()).toList();

    for (int round = 1; round <= 2; round++) {
      runIteration(
          () -> {
            connections.forEach(
                each -> burst.forEach(message -> queue.submitMessage(each, message)));
            connections.forEach(queue::removeConnection);
          });

      assertThat(handledMessages.size()).isEqualTo(round * burst.size());
    }
  }

  private void runIteration(Runnable task) {
    eventLoop.execute(task);
    simulator.runFor(Duration.ofSeconds(1));
  }

  private void handleMessage(Connection source, Message message) {
    if (message instanceof DetachProducer detach && detach.streamId() == INVALID_STREAM_ID) {
      throw new MalformedDataException("invalid stream");
    }
    handledMessages.add(message);
    countsByIteration.merge(eventLoop.getIterationCount(), 1, Integer::sum);
  }

  private static List<Message> createDetachments(int count) {
    return IntStream.range(0, count)
        .<Message>mapToObj(epoch -> new DetachProducer(1, epoch))
        .toList();
  }

  private Connection createConnection() {
    return (Connection)
        Proxy.newProxyInstance(
            Connection.class.getClassLoader(),
            new Class<?>[] {Connection.class},
            (proxy, method, arguments) ->
                switch (method.getName()) {
                  case "hashCode" -> System.identityHashCode(proxy);
                  case "close" -> closeReasons.add(arguments[0]);
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }
}
