package io.orderbus.benchmark.aeron;

import io.aeron.Aeron;
import io.aeron.driver.MediaDriver;
import io.aeron.driver.ThreadingMode;
import io.orderbus.benchmark.Threads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import org.agrona.SystemUtil;
import org.jspecify.annotations.Nullable;

/**
 * The media driver of a client process, and the thread that polls its cluster sessions. As usual
 * with Aeron, the clients of a host share the driver. It lasts until the process exits.
 * Thread-safe.
 */
final class ClientRuntime {
  private static @Nullable ClientRuntime instance;

  final List<String> memberAddresses;
  final String localAddress;
  final Aeron aeron;
  final List<ClusterSession> sessions = new CopyOnWriteArrayList<>();

  private ClientRuntime(List<String> memberAddresses) throws IOException {
    this.memberAddresses = memberAddresses;
    try (DatagramSocket socket = new DatagramSocket()) {
      socket.connect(new InetSocketAddress(memberAddresses.getFirst(), AeronSettings.INGRESS_PORT));
      localAddress = socket.getLocalAddress().getHostAddress();
    }
    Path memoryDirectory = Path.of(System.getProperty(AeronSettings.MEMORY_DIRECTORY_PROPERTY));
    String directory =
        Files.createTempDirectory(memoryDirectory, "client-").resolve("driver").toString();
    MediaDriver.launch(
        new MediaDriver.Context()
            .aeronDirectoryName(directory)
            .threadingMode(ThreadingMode.SHARED_NETWORK));
    aeron = Aeron.connect(new Aeron.Context().aeronDirectoryName(directory));
  }

  static synchronized ClientRuntime getInstance(List<String> memberAddresses) {
    if (instance == null) {
      AeronSettings.loadProperties();
      try {
        instance = new ClientRuntime(memberAddresses);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      Threads.startLoop("cluster-sessions", instance::pollSessions);
    }
    return instance;
  }

  private void pollSessions() {
    long intervalNanos = SystemUtil.getDurationInNanos("orderbus.benchmark.batch.interval", 0);
    while (true) {
      sessions.forEach(ClusterSession::pollWork);
      LockSupport.parkNanos(intervalNanos);
    }
  }
}
