package io.orderbus.rig.environment;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * Times single UDP round trips between hosts, and single synced writes. It runs in the calling
 * process, whose exit releases its sockets and echo threads. Not thread-safe.
 */
public final class FloorProbe {
  private static final int DATAGRAM_BYTES = 200;
  private static final int REPLY_TIMEOUT_MILLIS = 1000;
  private static final int ECHO_PORT = 7;
  private static final int BLOCK_BYTES = 4096;
  private static final int BLOCK_COUNT = 256;

  private final Map<Host, DatagramSocket> socketsByHost = new HashMap<>();
  private final FileChannel file;
  private final ByteBuffer blocks =
      Arena.global().allocate(BLOCK_COUNT * BLOCK_BYTES, BLOCK_BYTES).asByteBuffer();
  private final long emulatedSyncNanos;
  private long requestCount;
  private int nextBlockIndex;

  /**
   * Creates {@code probeFile} at its full size, so that a timed write changes no metadata.
   *
   * @param emulatedSyncNanos the delay of each write; 0 on a real disk
   */
  public FloorProbe(List<Host> hosts, Path probeFile, long emulatedSyncNanos) throws IOException {
    this.emulatedSyncNanos = emulatedSyncNanos;
    for (Host host : hosts) {
      DatagramSocket echoSocket = openSocket(host, ECHO_PORT);
      Thread.ofPlatform().daemon().name(host.name()).start(() -> echoDatagrams(echoSocket));
      DatagramSocket socket = openSocket(host, 0);
      socket.setSoTimeout(REPLY_TIMEOUT_MILLIS);
      socketsByHost.put(host, socket);
    }
    byte[] randomBytes = new byte[blocks.capacity()];
    RandomGenerator.getDefault().nextBytes(randomBytes);
    file = FileChannel.open(probeFile, CREATE_NEW, WRITE, DSYNC, findDirectOption());
    file.write(blocks.put(0, randomBytes));
  }

  /** Returns the time of one round trip, or {@link Long#MAX_VALUE} if a datagram was lost. */
  public long measureRoundTripNanos(Host source, Host destination) throws IOException {
    DatagramSocket socket = Objects.requireNonNull(socketsByHost.get(source));
    ByteBuffer data = ByteBuffer.allocate(DATAGRAM_BYTES).putLong(0, ++requestCount);
    DatagramPacket packet =
        new DatagramPacket(
            data.array(),
            DATAGRAM_BYTES,
            new InetSocketAddress(destination.getAddress(), ECHO_PORT));
    long startNanos = System.nanoTime();
    socket.send(packet);
    try {
      do {
        socket.receive(packet);
      } while (data.getLong(0) != requestCount);
    } catch (SocketTimeoutException lost) {
      return Long.MAX_VALUE;
    }
    return System.nanoTime() - startNanos;
  }

  /** Returns the time of one 4 KiB overwrite with {@code O_DIRECT} and {@code O_DSYNC}. */
  public long measureSyncedWriteNanos() throws IOException {
    int position = nextBlockIndex * BLOCK_BYTES;
    nextBlockIndex = (nextBlockIndex + 1) % BLOCK_COUNT;
    ByteBuffer block = blocks.slice(position, BLOCK_BYTES);
    long startNanos = System.nanoTime();
    Polling.sleepUntil(startNanos + emulatedSyncNanos);
    file.write(block, position);
    return System.nanoTime() - startNanos;
  }

  /** Uses reflection, because javac's warning about this class cannot be suppressed. */
  private static OpenOption findDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new EnvironmentException("this JDK has no O_DIRECT option", e);
    }
  }

  /** A socket stays in the namespace of the thread that created it, so a new thread creates it. */
  private static DatagramSocket openSocket(Host host, int port) {
    return CompletableFuture.supplyAsync(
            () -> {
              SystemCalls.enterNetworkNamespace(host.namespaceFile());
              try {
                return new DatagramSocket(new InetSocketAddress(host.getAddress(), port));
              } catch (IOException e) {
                throw new EnvironmentException("cannot open a socket on host " + host.name(), e);
              }
            },
            task -> Thread.ofPlatform().start(task))
        .join();
  }

  private static void echoDatagrams(DatagramSocket socket) {
    DatagramPacket packet = new DatagramPacket(new byte[DATAGRAM_BYTES], DATAGRAM_BYTES);
    try {
      while (true) {
        socket.receive(packet);
        socket.send(packet);
      }
    } catch (IOException e) {
      throw new EnvironmentException("the echo socket of the floor probe failed", e);
    }
  }
}
