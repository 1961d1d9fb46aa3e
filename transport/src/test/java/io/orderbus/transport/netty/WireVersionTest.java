package io.orderbus.transport.netty;

import static io.orderbus.transport.netty.TestRuntime.BROKER;
import static io.orderbus.transport.netty.TestRuntime.CLIENT;
import static io.orderbus.transport.netty.TestRuntime.LONG_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.WireVersions;
import io.orderbus.protocol.health.AccessDigests;
import io.orderbus.protocol.health.ClusterReport;
import io.orderbus.protocol.health.NodeCondition;
import io.orderbus.protocol.health.Problem.Kind;
import io.orderbus.protocol.health.ReportedProblem;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.protocol.metadata.StreamAttribute;
import io.orderbus.protocol.metadata.StreamAttribute.AcceptedLoss;
import io.orderbus.protocol.metadata.StreamAttribute.MetadataLoss;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Connections between releases, as during a rolling upgrade. */
class WireVersionTest extends LoopbackTestBase {
  @ParameterizedTest
  @CsvSource({"3, 3, 3, 4, 3", "3, 4, 3, 3, 3", "3, 4, 3, 4, 4", "3, 4, 4, 5, 4", "4, 7, 3, 5, 5"})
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
  void acceptsVersion2OnlyFromAClient() throws Exception {
    connect(WireVersions.CURRENT, new WireVersions(2, 2));

    assertThat(serverHandler.takeOpened().getWireVersion()).isEqualTo(2);
    assertThat(clientHandler.takeClosed().reason())
        .isEqualTo(
            "wire version mismatch: broker broker-a1 has version=2, and a server needs version=3");
  }

  @Test
  void sendsNoLaterVariantToAClientOfVersion2() throws Exception {
    try (RawPeer peer = RawPeer.connect(server.listen(LONG_TIMEOUT, serverHandler))) {
      peer.writeHex(RawPeer.CLIENT_HANDSHAKE);
      Connection connection = serverHandler.takeOpened();
      var loss = new AcceptedLoss(1);
      server.runOnLoop(
          () ->
              connection.send(
                  createReport(Kind.DUPLICATE_NODE, List.of(loss, new MetadataLoss(true)))));

      assertThat(connection.getWireVersion()).isEqualTo(2);
      Message expected = createReport(Kind.NODE_NOT_REPORTING, List.of(loss));
      assertThat(
              Message.CODEC.decode(Unpooled.wrappedBuffer(peer.readFirstFrame(WireFormat.MESSAGE))))
          .isEqualTo(expected);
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

  private static Message createReport(Kind kind, List<StreamAttribute> attributes) {
    var stream = new StreamMetadata(1, "orders", 0, "", 0, List.of(), 0, 0, attributes, 1);
    var condition =
        NodeCondition.create(
            "a",
            /* full= */ false,
            List.of(ReportedProblem.ofNode(kind, "cause", "action")),
            AccessDigests.NONE);
    return new Message.Response(
        1,
        new Result.ClusterInspected(
            new ClusterReport(
                List.of(),
                new MetadataUpdate(0, 1, List.of(), List.of(stream)),
                List.of(condition))));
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
