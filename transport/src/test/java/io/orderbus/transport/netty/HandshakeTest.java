package io.orderbus.transport.netty;

import static io.orderbus.transport.netty.TestRuntime.BROKER;
import static io.orderbus.transport.netty.TestRuntime.CLIENT;
import static io.orderbus.transport.netty.TestRuntime.LONG_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.protocol.Address;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.Connection;
import io.orderbus.transport.Identity;
import io.orderbus.transport.Network;
import io.orderbus.transport.netty.RecordingHandler.Closed;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HandshakeTest extends LoopbackTestBase {
  @Test
  void exchangesIdentities() throws Exception {
    Connection connection = openConnection(server.listen(LONG_TIMEOUT, serverHandler));

    assertThat(connection.getPeer()).isEqualTo(BROKER);
    assertThat(serverHandler.takeOpened().getPeer()).isEqualTo(CLIENT);
  }

  @Test
  void resolvesHostName() throws Exception {
    Address address = server.listen(LONG_TIMEOUT, serverHandler);

    assertThat(openConnection(new Address("localhost", address.port())).getPeer())
        .isEqualTo(BROKER);
  }

  @Test
  void writesPinnedHandshakeAndKeepalive() throws Exception {
    try (RawPeer peer = RawPeer.connect(server.listen(LONG_TIMEOUT, serverHandler))) {
      peer.writeHex(RawPeer.CLIENT_HANDSHAKE);

      byte[] expected =
          RawPeer.parseHex(
              "4f425553 00030006 0000001c 00 00000005 76656e7565 01 00000009 62726f6b65722d6131"
                  + "00000005 02");
      assertThat(peer.readBytes(expected.length)).isEqualTo(expected);
    }
  }

  @Test
  void refusesAnotherCluster() throws Exception {
    Address address = server.listen(LONG_TIMEOUT, serverHandler);

    client.connect(new Identity("other", Role.BROKER, "b"), LONG_TIMEOUT, address, clientHandler);

    assertThat(clientHandler.takeClosed())
        .isEqualTo(
            new Closed(
                "cluster mismatch: local clusterId=\"other\", peer clusterId=\"venue\"", false));
    openConnection(address);
    assertThat(serverHandler.takeOpened().getPeer()).isEqualTo(CLIENT);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          4f425553 00000001             | wire version mismatch: local=3-6, peer=1
          48545450 2f312e31             | does not use the orderbus protocol: magic=0x48545450
          4f425553 00000003 00000401    | frame length=1025 is outside 5 to 1024
          4f425553 00000003 00000005 01 | unexpected frame type=1
          4f425553 00000003 00000005 00 | malformed Identity
          """)
  void refusesInvalidHandshakeInBothDirections(String hex, String expectedReason) throws Exception {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
      Address address = new Address("127.0.0.1", listener.getLocalPort());
      client.connect(CLIENT, LONG_TIMEOUT, address, clientHandler);
      try (RawPeer peer = new RawPeer(listener.accept())) {
        peer.writeHex(hex);
        assertThat(clientHandler.takeClosed().reason()).contains(expectedReason);
      }
    }
    try (RawPeer peer = RawPeer.connect(server.listen(LONG_TIMEOUT, serverHandler))) {
      peer.writeHex(hex);
      // The server's handshake states its version, and then the socket closes.
      assertThat(peer.readBytes(1000))
          .startsWith(RawPeer.parseHex("4f425553 00030006"))
          .hasSize(36);
    }
    assertThat(serverHandler.events).isEmpty();
  }

  @Test
  void timesOutWhenListenerNeverAnswers() throws Exception {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
      Address address = new Address("127.0.0.1", listener.getLocalPort());

      client.connect(CLIENT, Duration.ofMillis(100), address, clientHandler);

      assertThat(clientHandler.takeClosed()).isEqualTo(new Closed("no handshake for 100 ms", true));
    }
  }

  /** The hosts file gives the name 127.0.0.2, which refuses, 127.0.0.3 and 127.0.0.1. */
  @Test
  void triesEachAddressOfAHostNameAndKeepsTheOneThatAnswers() throws Exception {
    int port = server.listen(LONG_TIMEOUT, serverHandler).port();
    Address address = new Address("brokers.test", port);
    try (ServerSocket silentListener =
        new ServerSocket(port, 1, InetAddress.getByName("127.0.0.3"))) {
      client.connect(CLIENT, LONG_TIMEOUT, address, clientHandler);
      assertThat(clientHandler.takeClosed().reason()).containsIgnoringCase("connection refused");
      client.connect(CLIENT, Duration.ofMillis(100), address, clientHandler);
      assertThat(clientHandler.takeClosed().timedOut()).isTrue();

      assertThat(openConnection(address).getPeer()).isEqualTo(BROKER);
      assertThat(openConnection(address).getPeer()).isEqualTo(BROKER);
    }
  }

  @Test
  void refusesConnectionsAfterListenerIsCancelled() throws Exception {
    Address address = TestRuntime.findFreeAddress();
    Network network = server.createNetwork(BROKER, LONG_TIMEOUT);
    Cancellable listener =
        server.runtime.invokeAndWait(() -> network.listen(address, serverHandler));
    Connection established = openConnection(address);
    serverHandler.takeOpened();

    server.runOnLoop(listener::cancel);
    client.runOnLoop(() -> established.send(PING));
    assertThat(serverHandler.takeEvent(Message.class)).isEqualTo(PING);
    client.connect(CLIENT, LONG_TIMEOUT, address, clientHandler);

    Closed closed = clientHandler.takeClosed();
    assertThat(closed.reason()).containsIgnoringCase("connection refused").doesNotContain("(..)");
    assertThat(closed.timedOut()).isFalse();
  }

  @Test
  void reportsAddressInUse() {
    Address address = server.listen(LONG_TIMEOUT, serverHandler);
    Network network = client.createNetwork(BROKER, LONG_TIMEOUT);

    assertThatThrownBy(() -> client.runOnLoop(() -> network.listen(address, clientHandler)))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContainingAll("cannot listen on " + address, "in use");
  }

  @Test
  void reportsCloseOfConnectionThatNeverOpened() throws Exception {
    Address address = server.listen(LONG_TIMEOUT, serverHandler);
    Network network = client.createNetwork(CLIENT, LONG_TIMEOUT);

    client.runOnLoop(
        () -> {
          Connection connection = network.connect(address, clientHandler);
          assertThat(connection.isWritable()).isFalse();
          connection.send(PING);
          connection.close("cancelled");
          assertThat(clientHandler.events).isEmpty();
        });

    assertThat(clientHandler.takeClosed()).isEqualTo(new Closed("cancelled", false));
  }
}
