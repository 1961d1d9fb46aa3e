package io.orderbus.transport.netty;

import static io.orderbus.transport.netty.TestRuntime.BROKER;
import static io.orderbus.transport.netty.TestRuntime.CLIENT;
import static io.orderbus.transport.netty.TestRuntime.LONG_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.WireVersions;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.Result;
import io.orderbus.transport.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Connections between releases, as during a rolling upgrade. */
class WireVersionTest extends LoopbackTestBase {
  @ParameterizedTest
  @CsvSource({"4, 4, 4, 5, 4", "4, 5, 4, 4, 4", "4, 5, 4, 5, 5", "4, 5, 5, 6, 5", "5, 8, 4, 6, 6"})
  void usesHighestCommonVersionAtBothEnds(
      int clientMin, int clientMax, int serverMin, int serverMax, int expected) throws Exception {
    connect(new WireVersions(clientMin, clientMax), new WireVersions(serverMin, serverMax));

    Connection connection = clientHandler.takeOpened();
    assertThat(connection.getWireVersion()).isEqualTo(expected);
    assertThat(serverHandler.takeOpened().getWireVersion()).isEqualTo(expected);
    client.runOnLoop(() -> connection.send(PING));
    assertThat(serverHandler.takeEvent(Message.class)).isEqualTo(PING);
  }

  @Test
  void refusesRangesWithoutCommonVersion() throws Exception {
    connect(new WireVersions(1, 2), new WireVersions(3, 4));

    assertThat(clientHandler.takeClosed().reason())
        .isEqualTo("wire version mismatch: local=1-2, peer=3-4");
    assertThat(serverHandler.events).isEmpty();
  }

  @Test
  void acceptsVersion3OnlyFromAClient() throws Exception {
    connect(WireVersions.CURRENT, new WireVersions(3, 3));

    assertThat(serverHandler.takeOpened().getWireVersion()).isEqualTo(3);
    assertThat(clientHandler.takeClosed().reason())
        .isEqualTo(
            "wire version mismatch: broker broker-a1 has version=3, and a server needs version=4");
  }

  @Test
  void acceptsALargerFrameFromAServer() throws Exception {
    connect(WireVersions.CURRENT, WireVersions.CURRENT);
    clientHandler.takeOpened();
    Connection connection = serverHandler.takeOpened();
    Message response =
        new Message.Response(
            1, new Result.EntriesRead(Unpooled.wrappedBuffer(new byte[Limits.MAX_FRAME_BYTES])));

    server.runOnLoop(() -> connection.send(response));

    assertThat(clientHandler.takeEvent(Message.Response.class).requestId()).isEqualTo(1);
  }

  private void connect(WireVersions clientVersions, WireVersions serverVersions) {
    Address address = TestRuntime.findFreeAddress();
    long timeoutNanos = LONG_TIMEOUT.toNanos();
    server.runOnLoop(
        () ->
            server
                .runtime
                .createNetwork(serverVersions, BROKER, timeoutNanos)
                .listen(address, serverHandler));
    client.runOnLoop(
        () ->
            client
                .runtime
                .createNetwork(clientVersions, CLIENT, timeoutNanos)
                .connect(address, clientHandler));
  }
}
