package io.orderbus.transport.benchmark;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.message.ClientMessage.Append;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.Connection;
import io.orderbus.transport.ConnectionHandler;
import io.orderbus.transport.Identity;
import io.orderbus.transport.Network;
import io.orderbus.transport.netty.NettyRuntime;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Prints the loopback round trip of a 200-byte message between two runtimes, beside that of two
 * blocking sockets, which is the kernel's floor. The load is closed loop: it measures the cost of a
 * hop, not latency under load. Argument: a free port.
 */
public final class EchoBenchmark {
  private static final int PAYLOAD_BYTES = 200;
  private static final int ROUND_TRIP_COUNT = 100_000;

  private EchoBenchmark() {}

  public static void main(String[] arguments) throws IOException {
    Address address = new Address("127.0.0.1", Integer.parseInt(arguments[0]));
    printResult("blocking sockets", 1, measureBlockingSockets(address));
    printResult("runtime", 1, measureRuntime(address, 1, ROUND_TRIP_COUNT));
    printResult("runtime", 1_000, measureRuntime(address, 1_000, 100 * ROUND_TRIP_COUNT));
  }

  /** Ignores the first half of the samples, as warm-up. */
  private static void printResult(String name, int inFlightCount, long[] roundTripNanos) {
    long[] sorted =
        Arrays.stream(roundTripNanos).skip(roundTripNanos.length / 2).sorted().toArray();
    System.out.printf(
        "%s, %d in flight: p50 %d us, p99 %d us, %.0f messages/s%n",
        name,
        inFlightCount,
        sorted[sorted.length / 2] / 1_000,
        sorted[sorted.length / 100 * 99] / 1_000,
        inFlightCount * 1e9 / Arrays.stream(sorted).average().orElseThrow());
  }

  private static long[] measureRuntime(Address address, int inFlightCount, int messageCount) {
    CompletableFuture<long[]> result = new CompletableFuture<>();
    try (NettyRuntime server = NettyRuntime.start("server", result::completeExceptionally);
        NettyRuntime client = NettyRuntime.start("client", result::completeExceptionally)) {
      server.invokeAndWait(() -> createNetwork(server).listen(address, new Echo()));
      Sender sender = new Sender(inFlightCount, new long[messageCount], result);
      client.invokeAndWait(() -> createNetwork(client).connect(address, sender));
      return result.join();
    }
  }

  private static Network createNetwork(NettyRuntime runtime) {
    return runtime.createNetwork(new Identity("", Role.CLIENT, ""), TimeUnit.SECONDS.toNanos(10));
  }

  private static long[] measureBlockingSockets(Address address) throws IOException {
    InetSocketAddress socketAddress = new InetSocketAddress(address.host(), address.port());
    try (ServerSocketChannel listener = ServerSocketChannel.open().bind(socketAddress);
        SocketChannel client = SocketChannel.open(socketAddress);
        SocketChannel server = listener.accept()) {
      client.setOption(StandardSocketOptions.TCP_NODELAY, true);
      server.setOption(StandardSocketOptions.TCP_NODELAY, true);
      CompletableFuture<long[]> echo = CompletableFuture.supplyAsync(() -> echoPayloads(server));
      client.write(ByteBuffer.allocate(PAYLOAD_BYTES));
      long[] roundTripNanos = echoPayloads(client);
      echo.join();
      return roundTripNanos;
    }
  }

  private static long[] echoPayloads(SocketChannel socket) {
    ByteBuffer payload = ByteBuffer.allocateDirect(PAYLOAD_BYTES);
    long[] roundTripNanos = new long[ROUND_TRIP_COUNT];
    try {
      for (int index = 0; index < ROUND_TRIP_COUNT; index++) {
        long startNanos = System.nanoTime();
        if (socket.read(payload.clear()) != PAYLOAD_BYTES) {
          throw new IOException("short read of %d bytes".formatted(payload.position()));
        }
        socket.write(payload.flip());
        roundTripNanos[index] = System.nanoTime() - startNanos;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return roundTripNanos;
  }

  private static final class Echo implements ConnectionHandler {
    @Override
    public void handleOpen(Connection connection) {}

    @Override
    public void handleMessage(Connection connection, Message message) {
      connection.send(message);
    }

    @Override
    public void handleClose(Connection connection, String reason, boolean timedOut) {}
  }

  private static final class Sender implements ConnectionHandler {
    private final ByteBuf payload = Unpooled.directBuffer().writeZero(PAYLOAD_BYTES);
    private final int inFlightCount;
    private final long[] roundTripNanos;
    private final CompletableFuture<long[]> result;
    private int sentCount;
    private int receivedCount;

    Sender(int inFlightCount, long[] roundTripNanos, CompletableFuture<long[]> result) {
      this.inFlightCount = inFlightCount;
      this.roundTripNanos = roundTripNanos;
      this.result = result;
    }

    @Override
    public void handleOpen(Connection connection) {
      while (sentCount < inFlightCount) {
        sendNext(connection);
      }
    }

    @Override
    public void handleMessage(Connection connection, Message message) {
      ByteBuf echoed = ((Append) message).batches();
      if (echoed.readInt() != receivedCount) {
        throw new AssertionError("the echo is out of order: receivedCount=" + receivedCount);
      }
      roundTripNanos[receivedCount++] = System.nanoTime() - echoed.readLong();
      if (sentCount < roundTripNanos.length) {
        sendNext(connection);
      } else if (receivedCount == sentCount) {
        result.complete(roundTripNanos);
      }
    }

    @Override
    public void handleClose(Connection connection, String reason, boolean timedOut) {
      result.completeExceptionally(new IOException(reason));
    }

    private void sendNext(Connection connection) {
      payload.setInt(0, sentCount++).setLong(Integer.BYTES, System.nanoTime());
      connection.send(new Append(payload));
    }
  }
}
