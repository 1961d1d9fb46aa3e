package io.orderbus.cli.local;

import io.orderbus.cli.console.Output;
import io.orderbus.client.ClusterDescription;
import io.orderbus.client.NodeDescription;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.StreamDescription;
import io.orderbus.protocol.Address;
import io.orderbus.server.process.CommandException;
import io.orderbus.server.process.ExitCode;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Starts the nodes that are not running, and waits until the cluster is writable. */
final class ClusterStarter {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration PORT_RELEASE_TIMEOUT = Duration.ofSeconds(3);
  private static final int LOG_TAIL_BYTES = 2048;

  private final ClusterDirectory cluster;
  private final List<LocalNode> startedNodes;

  private ClusterStarter(ClusterDirectory cluster, List<LocalNode> startedNodes) {
    this.cluster = cluster;
    this.startedNodes = startedNodes;
  }

  /**
   * Returns the running cluster, which has new ports if it was stopped and its ports were taken.
   */
  static ClusterDirectory startCluster(ClusterDirectory cluster, Duration timeout, Output output)
      throws IOException, InterruptedException {
    List<LocalNode> stoppedNodes = new ArrayList<>();
    for (LocalNode node : cluster.getNodes()) {
      if (node.findProcess().isEmpty()) {
        stoppedNodes.add(node);
      }
    }
    Optional<String> takenAddress = findTakenAddress(stoppedNodes);
    if (takenAddress.isPresent()) {
      if (stoppedNodes.size() == ClusterDirectory.NODE_COUNT) {
        return startCluster(cluster.moveToFreePorts(), timeout, output);
      }
      throw new CommandException(
          ExitCode.FAILURE,
          "another process uses %s; stop and start the cluster to move it"
              .formatted(takenAddress.get()));
    }
    for (LocalNode node : stoppedNodes) {
      NodeLauncher.launchNode(node);
    }
    new ClusterStarter(cluster, stoppedNodes).waitUntilWritable(timeout, output);
    return cluster;
  }

  /** Allows for a killed process that is still closing its sockets. */
  private static Optional<String> findTakenAddress(List<LocalNode> nodes)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + PORT_RELEASE_TIMEOUT.toNanos();
    for (LocalNode node : nodes) {
      for (Address address :
          Stream.concat(Stream.of(node.address()), node.findHttpAddress().stream()).toList()) {
        while (!Ports.isFree(address.port())) {
          if (System.nanoTime() - deadlineNanos >= 0) {
            return Optional.of("%s, an address of %s".formatted(address, node.name()));
          }
          Thread.sleep(POLL_INTERVAL);
        }
      }
    }
    return Optional.empty();
  }

  private void waitUntilWritable(Duration timeout, Output output)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    try (OrderbusClient client =
        OrderbusClient.builder()
            .bootstrap(cluster.formatBootstrap())
            .requestTimeout(REQUEST_TIMEOUT)
            .build()) {
      while (true) {
        Thread.sleep(POLL_INTERVAL);
        checkNodesRunning();
        Optional<String> problem = findProblem(client, output);
        if (problem.isEmpty()) {
          return;
        }
        output.printProgress("waiting: " + problem.get());
        if (System.nanoTime() - deadlineNanos >= 0) {
          throw new CommandException(
              ExitCode.UNAVAILABLE,
              "the cluster is not writable after %ds, and its nodes keep running: %s"
                  .formatted(timeout.toSeconds(), problem.get()));
        }
      }
    }
  }

  private void checkNodesRunning() throws IOException, InterruptedException {
    for (LocalNode node : startedNodes) {
      if (node.findProcess().isEmpty()) {
        // A process that is in exec(2) briefly looks like a zombie.
        Thread.sleep(POLL_INTERVAL);
        if (node.findProcess().isEmpty()) {
          throw new CommandException(
              ExitCode.FAILURE,
              "%s exited, and the other nodes keep running. The end of %s:%n%s"
                  .formatted(node.name(), node.getLogFile(), readLogTail(node)));
        }
      }
    }
  }

  private Optional<String> findProblem(OrderbusClient client, Output output) throws IOException {
    for (LocalNode node : startedNodes) {
      if (!isListening(node)) {
        return Optional.of(node.name() + " is not listening; see " + node.getLogFile());
      }
    }
    try {
      ClusterDescription description = client.getAdmin().describeCluster();
      for (LocalNode node : startedNodes) {
        boolean registers =
            node.kind() == LocalNode.Kind.BROKER || node.kind() == LocalNode.Kind.STORAGE;
        if (registers && !isRegistered(description, node)) {
          return Optional.of(node.name() + " has not registered; see " + node.getLogFile());
        }
      }
      // The end offset needs a committed barrier, which proves that the stream takes writes.
      for (StreamDescription stream : description.streams()) {
        client.getEndOffset(stream.name());
      }
      return MovedBucket.adoptIfMoved(cluster, client, output);
    } catch (OrderbusException e) {
      return Optional.of(CommandException.formatMessage(e));
    }
  }

  private static boolean isRegistered(ClusterDescription description, LocalNode node) {
    return description.nodes().stream()
        .anyMatch(
            registered ->
                registered.nodeId().equals(node.name())
                    && registered.status() != NodeDescription.Status.DOWN);
  }

  private static boolean isListening(LocalNode node) {
    try (Socket socket = new Socket()) {
      socket.connect(
          new InetSocketAddress(node.address().host(), node.address().port()),
          (int) REQUEST_TIMEOUT.toMillis());
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private static String readLogTail(LocalNode node) throws IOException {
    try (RandomAccessFile log = new RandomAccessFile(node.getLogFile().toFile(), "r")) {
      byte[] tail = new byte[(int) Math.min(log.length(), LOG_TAIL_BYTES)];
      log.seek(log.length() - tail.length);
      log.readFully(tail);
      return new String(tail, StandardCharsets.UTF_8).strip();
    }
  }
}
