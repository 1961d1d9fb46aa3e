package io.orderbus.transport.netty;

import static io.orderbus.transport.netty.LoopbackTestBase.PING;
import static io.orderbus.transport.netty.LoopbackTestBase.createAppend;
import static io.orderbus.transport.netty.SequenceHandler.waitUntil;
import static io.orderbus.transport.netty.TestRuntime.CLIENT;
import static io.orderbus.transport.netty.TestRuntime.LONG_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.orderbus.protocol.Address;
import io.orderbus.protocol.message.Message;
import io.orderbus.transport.Connection;
import io.orderbus.transport.netty.RecordingHandler.Closed;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** Connections whose sockets change their threads all the time. */
@ParameterizedClass
@MethodSource("getDrivers")
@Timeout(60)
class SocketMoveTest {
  private final RecordingHandler serverHandler = new RecordingHandler();
  private final RecordingHandler clientHandler = new RecordingHandler();

  @Parameter SocketDriver driver;
  @AutoClose TestRuntime server;
  @AutoClose TestRuntime client;

  static List<SocketDriver> getDrivers() {
    return Stream.of(SocketDriver.getDefault(), SocketDriver.NIO).distinct().toList();
  }

  @BeforeEach
  void startRuntimes() {
    server = TestRuntime.createRotating(driver);
    client = TestRuntime.createRotating(driver);
  }

  @Test
  void keepsEveryMessageInOrderInBothDirections() throws Exception {
    SequenceHandler acceptor = new SequenceHandler(true);
    SequenceHandler dialer = new SequenceHandler(true);
    client.connect(CLIENT, LONG_TIMEOUT, server.listen(LONG_TIMEOUT, acceptor), dialer);

    waitUntil(() -> Math.min(server.getMoveCount(), client.getMoveCount()) >= 30, dialer, acceptor);

    SequenceHandler.waitForDelivery(dialer, acceptor);
  }

  @Test
  void deliversMessageAndCloseReasonThatWereSentDuringMove() throws Exception {
    Connection connection = openConnection();

    client.runDuringMove(
        () -> {
          connection.send(PING);
          connection.close("done");
        });

    assertThat(serverHandler.takeEvent(Message.class)).isEqualTo(PING);
    assertThat(serverHandler.takeClosed()).isEqualTo(new Closed("done", false));
  }

  @Test
  void closesSocketThatIsAbortedDuringMove() throws Exception {
    Connection connection = openConnection();

    client.runDuringMove(() -> ((NettyConnection) connection).abort("aborted"));

    assertThat(serverHandler.takeClosed().timedOut()).isFalse();
  }

  @Test
  void writesOutputAndClosesSocketWhenRuntimeClosesDuringMove() throws Exception {
    Connection connection = openConnection();

    client.runDuringMove(
        () -> {
          connection.send(PING);
          client.runtime.close();
        });

    assertThat(serverHandler.takeEvent(Message.class)).isEqualTo(PING);
    assertThat(serverHandler.takeClosed().timedOut()).isFalse();
  }

  @Test
  void timesOutPeerWhileMoveWaitsForItToRead() throws Exception {
    try (RawPeer peer = RawPeer.connect(server.listen(Duration.ofSeconds(1), serverHandler))) {
      peer.writeHex(RawPeer.CLIENT_HANDSHAKE);
      Connection connection = serverHandler.takeOpened();
      Message message = createAppend(8 << 20);

      server.runOnLoop(() -> Stream.of(message, message, message).forEach(connection::send));

      assertThat(serverHandler.takeClosed())
          .isEqualTo(new Closed("nothing received for 1000 ms", true));
    }
  }

  @Test
  void measuresOnlyTheSocketsWithEnoughTraffic() throws Exception {
    List<Integer> loadCounts = new CopyOnWriteArrayList<>();
    SocketPlacement placement =
        new SocketPlacement() {
          @Override
          public double getMinBytesPerSecond() {
            return new SocketBalancer().getMinBytesPerSecond();
          }

          @Override
          public int[] assignThreads(List<Load> loads, int threadCount) {
            loadCounts.add(loads.size());
            return new int[loads.size()];
          }
        };
    try (TestRuntime measured = new TestRuntime(driver, 1, placement)) {
      Address address = measured.listen(LONG_TIMEOUT, serverHandler);
      client.connect(CLIENT, LONG_TIMEOUT, address, new RecordingHandler());
      client.connect(CLIENT, LONG_TIMEOUT, address, clientHandler);
      Connection busy = clientHandler.takeOpened();

      client.runOnLoop(() -> busy.send(createAppend(1 << 20)));

      await().until(() -> loadCounts.contains(1) && loadCounts.get(loadCounts.size() - 1) == 0);
      assertThat(loadCounts).doesNotContain(2);
    }
  }

  private Connection openConnection() throws InterruptedException {
    client.connect(CLIENT, LONG_TIMEOUT, server.listen(LONG_TIMEOUT, serverHandler), clientHandler);
    serverHandler.takeOpened();
    return clientHandler.takeOpened();
  }
}
