package io.orderbus.broker.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.Limits;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.ClientMessage.AttachProducer;
import io.orderbus.protocol.message.ClientMessage.Subscribe;
import io.orderbus.protocol.message.ClientMessage.Unsubscribe;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.Connection;
import io.orderbus.transport.Identity;
import io.orderbus.transport.simulated.SimulatedEventLoop;
import io.orderbus.transport.simulated.Simulator;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The broker knows no stream, so it keeps each request. */
class SessionHeapTest {
  private static final List<Long> TAGS =
      LongStream.range(0, Limits.MAX_FILTER_TAGS).boxed().toList();

  private final List<String> closedNames = new ArrayList<>();
  private final ClientRegistry registry =
      new ClientRegistry(
          new SimulatedEventLoop(
              new Simulator(1),
              error -> {
                throw new AssertionError(error);
              }),
          () -> 0,
          _ -> {});

  @Test
  void closesConnectionsOfTheClientThatHoldsTheMost() {
    subscribe(openConnection("matcher"), Limits.MAX_SUBSCRIPTIONS);
    ClientConnection gateway = openConnection("gateway");
    for (int epoch = 1; epoch <= Limits.MAX_PRODUCER_SESSIONS; epoch++) {
      gateway.handleMessage(new AttachProducer(1, 0, "gateway", epoch, 0));
    }

    for (int count = 0; count < 40; count++) {
      subscribe(openConnection("flood"), Limits.MAX_SUBSCRIPTIONS / 4);
    }

    assertThat(closedNames).containsOnly("flood").hasSizeBetween(20, 30);
  }

  @Test
  void countsNothingThatHasEnded() {
    for (int count = 0; count < 10; count++) {
      ClientConnection closed = openConnection("matcher");
      subscribe(closed, Limits.MAX_SUBSCRIPTIONS);
      subscribe(closed, Limits.MAX_SUBSCRIPTIONS);
      registry.removeConnection(closed);
      ClientConnection idle = openConnection("matcher");
      subscribe(idle, Limits.MAX_SUBSCRIPTIONS);
      for (int id = 0; id < Limits.MAX_SUBSCRIPTIONS; id++) {
        idle.handleMessage(new Unsubscribe(id));
      }
    }

    assertThat(closedNames).isEmpty();
  }

  private static void subscribe(ClientConnection connection, int subscriptionCount) {
    for (int id = 0; id < subscriptionCount; id++) {
      connection.handleMessage(
          new Subscribe(id, 1, 0, 0, 0, TAGS, false, LogPosition.UNKNOWN_INDEX));
    }
  }

  private ClientConnection openConnection(String clientName) {
    var connection =
        new Connection() {
          @Override
          public Identity getPeer() {
            return new Identity("", Role.CLIENT, clientName);
          }

          @Override
          public void send(Message message) {}

          @Override
          public boolean isWritable() {
            return true;
          }

          @Override
          public void close(String reason) {
            closedNames.add(clientName);
          }
        };
    return registry.addConnection(connection, _ -> Optional.empty(), () -> true);
  }
}
