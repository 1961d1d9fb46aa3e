package io.orderbus.transport.netty;

import static io.orderbus.transport.netty.TestRuntime.BROKER;
import static io.orderbus.transport.netty.TestRuntime.CLIENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.protocol.Address;
import io.orderbus.protocol.message.Message;
import io.orderbus.transport.Connection;
import io.orderbus.transport.netty.RecordingHandler.Closed;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class IdleTimeoutTest extends LoopbackTestBase {
  private static final Duration IDLE_TIMEOUT = Duration.ofMillis(400);

  @Test
  void abortsSilentPeerNoSoonerThanTimeout() throws Exception {
    try (RawPeer peer = RawPeer.connect(server.listen(IDLE_TIMEOUT, serverHandler))) {
      long startNanos = System.nanoTime();
      peer.writeHex(RawPeer.CLIENT_HANDSHAKE);
      serverHandler.takeOpened();

      assertThat(serverHandler.takeClosed())
          .isEqualTo(new Closed("nothing received for 400 ms", true));
      assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(IDLE_TIMEOUT.toNanos());
    }
  }

  @Test
  void keepsIdleConnectionOpenAcrossPauseOfOwnLoop() throws Exception {
    // Both ends share one loop, so that blocking it pauses both.
    server.connect(CLIENT, IDLE_TIMEOUT, server.listen(IDLE_TIMEOUT, serverHandler), clientHandler);
    Connection connection = clientHandler.takeOpened();
    serverHandler.takeOpened();
    long waitMillis = 2 * IDLE_TIMEOUT.toMillis();

    server.runOnLoop(
        () ->
            new CompletableFuture<>()
                .completeOnTimeout(0, waitMillis, TimeUnit.MILLISECONDS)
                .join());

    assertThat(serverHandler.events.poll(waitMillis, TimeUnit.MILLISECONDS)).isNull();
    server.runOnLoop(() -> connection.send(PING));
    assertThat(serverHandler.takeEvent(Message.class)).isEqualTo(PING);
  }

  @Test
  void countsNoSilenceWhileOwnSocketThreadIsPaused() throws Exception {
    Address address = server.listen(TestRuntime.LONG_TIMEOUT, serverHandler);
    client.connect(CLIENT, IDLE_TIMEOUT, address, clientHandler);
    Connection connection = clientHandler.takeOpened();
    serverHandler.takeOpened();

    client.pauseSocketThread(IDLE_TIMEOUT.multipliedBy(2));

    assertThat(clientHandler.events.poll(3 * IDLE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS))
        .isNull();
    client.runOnLoop(() -> connection.send(PING));
    assertThat(serverHandler.takeEvent(Message.class)).isEqualTo(PING);
  }

  @Test
  void keepsManyIdleConnectionsOpenWhileOthersClose() throws Exception {
    Address address = server.listen(IDLE_TIMEOUT, serverHandler);
    List<Connection> connections = new ArrayList<>();
    for (int count = 0; count < 40; count++) {
      server.connect(CLIENT, IDLE_TIMEOUT, address, clientHandler);
      connections.add(clientHandler.takeOpened());
    }

    for (Connection connection : connections.subList(0, 20)) {
      server.runOnLoop(() -> connection.close("done"));
      assertThat(clientHandler.takeClosed().reason()).isEqualTo("done");
    }

    assertThat(clientHandler.events.poll(2 * IDLE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS))
        .isNull();
  }

  @Test
  void toleratesSilentPeerUntilStandbyEnds() throws Exception {
    client.connect(BROKER, IDLE_TIMEOUT, server.listen(IDLE_TIMEOUT, serverHandler), clientHandler);
    Connection connection = clientHandler.takeOpened();
    serverHandler.takeOpened();
    long waitMillis = 2 * IDLE_TIMEOUT.toMillis();

    client.runOnLoop(() -> connection.setStandby(true));
    assertThat(serverHandler.events.poll(waitMillis, TimeUnit.MILLISECONDS)).isNull();
    CompletableFuture<Void> pause = new CompletableFuture<>();
    try {
      server.eventLoop.execute(pause::join);
      assertThat(clientHandler.events.poll(waitMillis, TimeUnit.MILLISECONDS)).isNull();

      client.runOnLoop(() -> connection.setStandby(false));
      assertThat(clientHandler.takeClosed())
          .isEqualTo(new Closed("nothing received for 400 ms", true));
    } finally {
      pause.complete(null);
    }
  }

  @Test
  void toleratesSilentClientInStandby() throws Exception {
    try (RawPeer peer = RawPeer.connect(server.listen(IDLE_TIMEOUT, serverHandler))) {
      peer.writeHex(RawPeer.CLIENT_HANDSHAKE + "00000005 04");
      serverHandler.takeOpened();

      long waitMillis = 2 * IDLE_TIMEOUT.toMillis();
      assertThat(serverHandler.events.poll(waitMillis, TimeUnit.MILLISECONDS)).isNull();
    }
  }

  @Test
  void rejectsTimeoutThatKeepalivesCannotMeet() {
    assertThatThrownBy(() -> server.createNetwork(BROKER, Duration.ofMillis(99)))
        .hasMessage("idleTimeoutNanos=99000000 is below the minimum of 100000000");
  }
}
