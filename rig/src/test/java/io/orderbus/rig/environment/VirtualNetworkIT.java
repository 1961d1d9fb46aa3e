package io.orderbus.rig.environment;

import static io.orderbus.rig.environment.HostSockets.openInHost;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SandboxExtension.class)
class VirtualNetworkIT {
  private static final int PORT = 7000;
  private static final int SILENCE_MILLIS = 1000;

  /** Three hosts with one UDP socket each. */
  private static final class Fixture {
    final VirtualNetwork network = new VirtualNetwork(SandboxExtension.getDirectory());
    final Endpoint first = new Endpoint(network.addHost("first"));
    final Endpoint second = new Endpoint(network.addHost("second"));
    final Endpoint third = new Endpoint(network.addHost("third"));

    void setFirstToSecond(LinkCondition condition) {
      network.setConditions(
          (source, destination) ->
              source.equals(first.host) && destination.equals(second.host)
                  ? condition
                  : LinkCondition.DIRECT);
    }
  }

  private static final class Endpoint {
    final Host host;
    final DatagramSocket socket;
    final InetSocketAddress address;

    Endpoint(Host host) {
      this.host = host;
      address = new InetSocketAddress(host.getAddress(), PORT);
      socket = openInHost(host, () -> new DatagramSocket(address));
    }

    void sendNumbers(Endpoint destination, int count) throws IOException {
      for (int number = 0; number < count; number++) {
        byte[] data = ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
        socket.send(new DatagramPacket(data, data.length, destination.address));
      }
    }

    int receiveNumber() throws IOException {
      DatagramPacket packet = new DatagramPacket(new byte[Integer.BYTES], Integer.BYTES);
      socket.receive(packet);
      return ByteBuffer.wrap(packet.getData()).getInt();
    }

    List<Integer> receiveUntilSilence() throws IOException {
      socket.setSoTimeout(SILENCE_MILLIS);
      List<Integer> numbers = new ArrayList<>();
      try {
        while (true) {
          numbers.add(receiveNumber());
        }
      } catch (SocketTimeoutException silence) {
        return numbers;
      }
    }

    Duration measureDelayTo(Endpoint destination) throws IOException {
      long startNanos = System.nanoTime();
      sendNumbers(destination, 1);
      destination.receiveNumber();
      return Duration.ofNanos(System.nanoTime() - startNanos);
    }
  }

  @Test
  void delaysOnlyTheConfiguredDirectionUntilItHeals() throws IOException {
    Fixture fixture = new Fixture();
    Duration delay = Duration.ofSeconds(2);
    fixture.setFirstToSecond(new LinkCondition(delay, 0));
    assertThat(fixture.first.measureDelayTo(fixture.second)).isGreaterThanOrEqualTo(delay);
    assertThat(fixture.second.measureDelayTo(fixture.first)).isLessThan(delay);
    assertThat(fixture.first.measureDelayTo(fixture.third)).isLessThan(delay);

    fixture.setFirstToSecond(LinkCondition.DIRECT);
    assertThat(fixture.first.measureDelayTo(fixture.second)).isLessThan(delay);
  }

  @Test
  void neverDeliversEarlyOrOutOfOrder() throws IOException {
    Fixture fixture = new Fixture();
    Duration delay = Duration.ofNanos(350_000);
    fixture.setFirstToSecond(new LinkCondition(delay, 0));
    for (int sample = 0; sample < 1000; sample++) {
      assertThat(fixture.first.measureDelayTo(fixture.second)).isGreaterThanOrEqualTo(delay);
    }
    fixture.first.sendNumbers(fixture.second, 200);
    assertThat(fixture.second.receiveUntilSilence()).hasSize(200).isSorted();
  }

  @Test
  void cutDropsOneDirectionOfOneLinkUntilItHeals() throws IOException {
    Fixture fixture = new Fixture();
    fixture.setFirstToSecond(LinkCondition.CUT);
    fixture.first.sendNumbers(fixture.second, 3);
    fixture.first.sendNumbers(fixture.third, 3);
    fixture.second.sendNumbers(fixture.first, 3);
    assertThat(fixture.second.receiveUntilSilence()).isEmpty();
    assertThat(fixture.third.receiveUntilSilence()).hasSize(3);
    assertThat(fixture.first.receiveUntilSilence()).hasSize(3);

    fixture.setFirstToSecond(LinkCondition.DIRECT);
    fixture.first.sendNumbers(fixture.second, 3);
    assertThat(fixture.second.receiveUntilSilence()).hasSize(3);
  }

  @Test
  void connectTimesOutAcrossACutAndToADisconnectedHost() {
    Fixture fixture = new Fixture();
    fixture.setFirstToSecond(LinkCondition.CUT);
    fixture.network.disconnectHost(fixture.third.host);
    for (Endpoint destination : List.of(fixture.second, fixture.third)) {
      assertThatThrownBy(() -> connect(fixture.first, destination))
          .hasCauseInstanceOf(SocketTimeoutException.class);
    }
  }

  @Test
  void lossDropsTheConfiguredFraction() throws IOException {
    Fixture fixture = new Fixture();
    fixture.setFirstToSecond(new LinkCondition(Duration.ZERO, 0.3));
    fixture.first.sendNumbers(fixture.second, 200);
    assertThat(fixture.second.receiveUntilSilence()).hasSizeBetween(120, 160);
  }

  @Test
  void tcpDataSurvivesDelayAndLoss() throws Exception {
    Fixture fixture = new Fixture();
    fixture.network.setConditions((_, _) -> new LinkCondition(ofMillis(1), 0.01));
    byte[] expected = new byte[32 << 20];
    new Random(1).nextBytes(expected);
    ServerSocket listener = openInHost(fixture.second.host, () -> new ServerSocket(PORT));
    Future<byte[]> received =
        Executors.newSingleThreadExecutor()
            .submit(() -> listener.accept().getInputStream().readAllBytes());
    try (Socket client = connect(fixture.first, fixture.second)) {
      client.getOutputStream().write(expected);
    }
    assertThat(received.get()).isEqualTo(expected);
    assertThat(fixture.network.getOverflowPacketCount()).isZero();
  }

  private static Socket connect(Endpoint source, Endpoint destination) {
    return openInHost(
        source.host,
        () -> {
          Socket socket = new Socket();
          socket.connect(destination.address, 2 * SILENCE_MILLIS);
          return socket;
        });
  }
}
