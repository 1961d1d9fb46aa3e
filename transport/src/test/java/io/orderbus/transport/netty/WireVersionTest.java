package io.orderbus.transport.netty;

import static io.orderbus.transport.netty.TestRuntime.BROKER;
import static io.orderbus.transport.netty.TestRuntime.CLIENT;
import static io.orderbus.transport.netty.TestRuntime.LONG_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.WireVersions;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.transport.Connection;
import io.orderbus.transport.Network;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Connections between releases, as during a rolling upgrade. */
class WireVersionTest extends LoopbackTestBase {
  private Network serverNetwork;
  private Network clientNetwork;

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
    await()
        .untilAsserted(
            () ->
                assertThat(server.runtime.invokeAndWait(serverNetwork::listVersionMismatches))
                    .containsExactly(
                        "a peer on 127.0.0.1: wire version mismatch: local=3-4, peer=1-2"));
  }

  @Test
  void acceptsVersion3OnlyFromAClient() throws Exception {
    connect(WireVersions.CURRENT, new WireVersions(3, 3));

    assertThat(serverHandler.takeOpened().getWireVersion()).isEqualTo(3);
    assertThat(clientHandler.takeClosed().reason())
        .isEqualTo(
            "wire version mismatch: broker broker-a1 has version=3, and a server needs version=4");
    assertThat(client.runtime.invokeAndWait(clientNetwork::listVersionMismatches))
        .singleElement()
        .asString()
        .contains("broker broker-a1 has version=3");
  }

  @Test
  void encodesForAClientOfVersion3AndClosesOnALaterVariant() throws Exception {
    try (RawPeer peer = RawPeer.connect(server.listen(LONG_TIMEOUT, serverHandler))) {
      peer.writeHex(RawPeer.CLIENT_HANDSHAKE);
      Connection connection = serverHandler.takeOpened();

      server.runOnLoop(() -> connection.send(createDescription(4)));

      ByteBuf frame = Unpooled.wrappedBuffer(peer.readFirstFrame(WireFormat.MESSAGE));
      assertThat(Message.CODEC.forVersion(3).decode(frame)).isEqualTo(createDescription(3));
      assertThat(connection.supports(Result.UpgradeFinalized.class)).isFalse();

      server.runOnLoop(
          () -> connection.send(new Message.Response(2, new Result.UpgradeFinalized(4))));

      assertThat(serverHandler.takeClosed().reason())
          .isEqualTo("UpgradeFinalized does not exist in schema version=3");
    }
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

  private static Message createDescription(int featureLevel) {
    return new Message.Response(
        1,
        new Result.ClusterDescribed(
            "a", new MetadataUpdate(0, 1, List.of(), List.of(), featureLevel)));
  }

  private void connect(WireVersions clientVersions, WireVersions serverVersions) {
    Address address = TestRuntime.findFreeAddress();
    long timeoutNanos = LONG_TIMEOUT.toNanos();
    server.runOnLoop(
        () -> {
          serverNetwork = server.runtime.createNetwork(serverVersions, BROKER, timeoutNanos);
          serverNetwork.listen(address, serverHandler);
        });
    client.runOnLoop(
        () -> {
          clientNetwork = client.runtime.createNetwork(clientVersions, CLIENT, timeoutNanos);
          clientNetwork.connect(address, clientHandler);
        });
  }
}
