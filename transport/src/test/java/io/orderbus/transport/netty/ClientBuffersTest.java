package io.orderbus.transport.netty;

import static io.orderbus.transport.netty.LoopbackTestBase.createAppend;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.orderbus.protocol.Address;
import io.orderbus.protocol.message.Message;
import io.orderbus.transport.Connection;
import io.orderbus.transport.netty.RecordingHandler.Closed;
import io.orderbus.transport.netty.RecordingHandler.Writable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** With small buffers, all clients of a server together may hold 128 MiB. */
class ClientBuffersTest {
  private static final String OTHER_HANDSHAKE =
      "4f425553 00000003 0000000f 00 00000000 00 00000001 62";

  private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
  private final NettyRuntime server =
      NettyRuntime.start("test", NettyRuntime.Options.DEFAULT.withSmallBuffers(), fatalErrors::add);
  private final Address address = TestRuntime.findFreeAddress();
  private final RecordingHandler handler = new RecordingHandler();
  private final List<RawPeer> peers = new ArrayList<>();

  @BeforeEach
  void startListener() {
    long timeoutNanos = TestRuntime.LONG_TIMEOUT.toNanos();
    server.invokeAndWait(
        () -> server.createNetwork(TestRuntime.BROKER, timeoutNanos).listen(address, handler));
  }

  @AfterEach
  void closeSockets() throws IOException {
    for (RawPeer peer : peers) {
      peer.close();
    }
    server.close();
    assertThat(fatalErrors).isEmpty();
  }

  @Test
  void evictsTheClientThatReadsNothingOnManyConnections() throws Exception {
    Connection other = openConnection(OTHER_HANDSHAKE);
    List<Connection> flood = openConnections(20);

    sendMessage(other, createAppend(12 << 20));
    Message message = createAppend(8 << 20);
    flood.forEach(connection -> sendMessage(connection, message));

    for (int count = 0; count < 6; count++) {
      assertThat(handler.takeClosed().reason()).contains("this client holds the most");
    }
    assertThat(peers.get(0).readFirstFrame(WireFormat.MESSAGE)).hasSizeGreaterThan(12 << 20);
  }

  @Test
  void evictsTheClientThatCompletesNoFrame() throws Exception {
    openConnections(300);

    for (RawPeer peer : peers) {
      peer.writeHex("00100000 01");
    }

    await().until(() -> handler.events.stream().filter(Closed.class::isInstance).count() == 44);
  }

  @Test
  void pausesTheSenderOfAClientAboveItsShareUntilThatReads() throws Exception {
    Connection other = openConnection(OTHER_HANDSHAKE);
    List<Connection> flood = openConnections(2);
    Message message = createAppend(100 << 10);
    sendMessage(flood.get(0), createAppend(70 << 20));

    // Within one iteration, the message counts although the kernel has taken it.
    assertThat(
            server.invokeAndWait(
                () -> {
                  other.send(message);
                  flood.get(1).send(message);
                  return List.of(other.isWritable(), flood.get(1).isWritable());
                }))
        .containsExactly(true, false);

    peers.get(2).readBytes(100 << 10);
    handler.takeEvent(Writable.class);
    await().until(() -> server.invokeAndWait(flood.get(1)::isWritable));
  }

  private void sendMessage(Connection connection, Message message) {
    server.invokeAndWait(
        () -> {
          connection.send(message);
          return true;
        });
  }

  private List<Connection> openConnections(int count) throws Exception {
    List<Connection> connections = new ArrayList<>();
    while (connections.size() < count) {
      connections.add(openConnection(RawPeer.CLIENT_HANDSHAKE));
    }
    return connections;
  }

  private Connection openConnection(String handshake) throws Exception {
    RawPeer peer = RawPeer.connect(address);
    peers.add(peer);
    peer.writeHex(handshake);
    return handler.takeOpened();
  }
}
