package io.orderbus.simulation.random;

import io.orderbus.client.Admin;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.OrderbusException.Code;
import io.orderbus.client.Producer;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.NodeMode;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.CommandSender;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.RecordingReader;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An operator who works through the faults: moves and deletes streams, and adds, drains, removes
 * and replaces nodes. It declares lost only the disks that {@link DiskDamage} may damage anyway.
 */
final class OperatorDriver {
  private static final Logger LOG = LoggerFactory.getLogger(OperatorDriver.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final String DELETED_STREAM_NAME = "deleted";
  private static final Duration DELAYED_RETENTION = Duration.ofDays(1);
  private static final int MAX_ADDED_SERVER_COUNT = 2;
  private static final Set<Code> EXPECTED_CODES =
      EnumSet.of(
          Code.UNAVAILABLE, Code.PRECONDITION_FAILED, Code.NODE_NOT_FOUND, Code.STREAM_NOT_FOUND);

  private final SimulatedCluster cluster;
  private final Sampler sampler;
  private final DiskDamage diskDamage;
  private final Admin admin;
  private final CommandSender delayedSender;
  private final RecordingProducer producer;
  private final RecordingReader reader;
  private final List<CompletableFuture<?>> requests = new ArrayList<>();
  private final List<ServerHost> addedServers = new ArrayList<>();
  private final long meanIntervalNanos;
  private boolean stopped;

  OperatorDriver(SimulatedCluster cluster, Sampler sampler, DiskDamage diskDamage) {
    this.cluster = cluster;
    this.sampler = sampler;
    this.diskDamage = diskDamage;
    StreamHistory stream = cluster.createStream(DELETED_STREAM_NAME);
    ClientHost client = cluster.startClient(sampler.drawElement(SimulatedCluster.ZONES));
    admin = client.getClient().getAdmin();
    delayedSender = new CommandSender(client, sampler.drawElement(cluster.getServers(Role.BROKER)));
    producer = client.openProducer(stream, "producer").startLoad(Duration.ofMillis(20), 1, 200);
    reader = client.openReader(stream, 0);
    // Before time passes, or else the workload could open clients of this stream too.
    cluster.expectEnd(stream);
    cluster.waitUntil("a first read", TIMEOUT, () -> reader.getNextOffset() > 0);
    meanIntervalNanos = sampler.drawNanos(50, 500);
    scheduleOperation();
  }

  /** Starts no more operations, and gives every node the controllers' addresses. */
  void stopOperations() {
    stopped = true;
    cluster.getServers().forEach(ServerHost::updateControllerAddresses);
    addedServers.forEach(Host::start);
  }

  /** Ends all drains, and completes the deletion. Call it after the faults are healed. */
  void finishOperations() {
    cluster.waitUntil(
        "the operator's requests end",
        TIMEOUT,
        () -> requests.stream().allMatch(CompletableFuture::isDone));
    // The controllers retry a request for up to 0.8 s after its client has given up.
    cluster.runFor(Duration.ofSeconds(1));
    if (cluster.getMetadata().findStream(DELETED_STREAM_NAME).isPresent()) {
      cluster.waitForResult("the deletion", TIMEOUT, admin.deleteStreamAsync(DELETED_STREAM_NAME));
    }
    cluster.waitUntil(
        "the deleted stream's clients end",
        TIMEOUT,
        () ->
            reader.findFailure().isPresent()
                && producer.getProducer().getState() == Producer.State.CLOSED);
    cluster.waitUntil(
        "every node registers",
        TIMEOUT,
        () ->
            cluster.getMetadata().getNodes().stream()
                    .filter(node -> node.status() != NodeStatus.DOWN)
                    .count()
                == getWorkers().size());
    for (ServerHost server : getWorkers()) {
      cluster.waitForResult(
          "the end of a drain", TIMEOUT, admin.undrainNodeAsync(server.getName()));
    }
  }

  private void scheduleOperation() {
    cluster.schedule(
        meanIntervalNanos * sampler.drawInt(0, 200) / 100,
        () -> {
          if (!stopped) {
            startOperation();
            scheduleOperation();
          }
        });
  }

  private void startOperation() {
    String streamName = sampler.drawElement(cluster.getStreams()).getStreamName();
    ServerHost server = sampler.drawElement(getWorkers());
    switch (sampler.drawInt(0, 15)) {
      case 0, 1, 2 -> {
        String brokerId = sampler.drawElement(cluster.getServers(Role.BROKER)).getName();
        addRequest(
            "move %s to %s".formatted(streamName, brokerId),
            admin.moveStreamAsync(streamName, brokerId));
      }
      case 3 -> unpinStream(streamName);
      case 4 -> deleteStream();
      case 5, 6 -> addRequest("drain " + server, admin.drainNodeAsync(server.getName()));
      case 7 -> addRequest("undrain " + server, admin.undrainNodeAsync(server.getName()));
      case 8, 9, 10 -> removeNodes();
      case 11 -> addServer(server.getRole(), server.getZone());
      case 12 -> declareLost();
      case 13 -> replaceController();
      default -> addRequest("status", admin.getClusterStatusAsync());
    }
  }

  private void unpinStream(String streamName) {
    int streamId = cluster.getMetadata().findStream(streamName).orElseThrow().streamId();
    Command delayed =
        new Command.SetRetention(
            cluster.getMetadata().getVersion(), streamId, DELAYED_RETENTION.toMillis());
    CompletableFuture<Void> request = admin.unpinStreamAsync(streamName);
    addRequest("unpin " + streamName, request);
    sendAfterConfirmation(request, delayed);
  }

  private void deleteStream() {
    Command delayed =
        new Command.CreateStreamInOrder(
            cluster.getMetadata().getVersion(), new Command.CreateStream(DELETED_STREAM_NAME, 1));
    CompletableFuture<Void> request = admin.deleteStreamAsync(DELETED_STREAM_NAME);
    addRequest("delete", request);
    sendAfterConfirmation(request, delayed);
  }

  /** Requires that {@code delayed}, which began before {@code request}, fails after it. */
  private void sendAfterConfirmation(CompletableFuture<Void> request, Command delayed) {
    requests.add(
        request
            .thenCompose(_ -> delayedSender.sendCommand(delayed))
            .thenAccept(
                result ->
                    cluster
                        .getViolations()
                        .check(
                            result instanceof Result.Failure,
                            () -> delayed + " took effect after a later command was confirmed")));
  }

  /** Stops the nodes that are drained, and tries to remove every node that is down. */
  private void removeNodes() {
    for (NodeMetadata node : cluster.getMetadata().getNodes()) {
      ServerHost server = cluster.getServer(node.info().nodeId());
      if (node.status() == NodeStatus.DOWN) {
        addRequest("remove " + server, admin.removeNodeAsync(server.getName()));
      } else if (node.mode() == NodeMode.DRAINED
          && cluster.getMetadata().getStreamsOn(server.getName()).isEmpty()) {
        server.kill();
      }
    }
  }

  private void addServer(Role role, String zone) {
    if (addedServers.size() < MAX_ADDED_SERVER_COUNT) {
      addedServers.add(cluster.addServer(role, zone));
      addedServers.getLast().start();
    }
  }

  private void declareLost() {
    String targetId = diskDamage.getHost(Role.STORAGE).getName();
    String controllerId = diskDamage.getHost(Role.CONTROLLER).getName();
    addRequest("declare %s lost".formatted(targetId), admin.declareTargetLostAsync(targetId));
    addRequest(
        "declare %s lost".formatted(controllerId),
        admin.declareControllerLostAsync(controllerId, /* acceptDataLoss= */ false));
  }

  /** The other nodes learn the new address one by one. */
  private void replaceController() {
    ServerHost controller = diskDamage.getHost(Role.CONTROLLER);
    LOG.info("Replacing {}", controller);
    controller.replaceMachine();
    controller.start();
    cluster
        .getServers()
        .forEach(
            server ->
                cluster.schedule(sampler.drawNanos(1, 500), server::updateControllerAddresses));
  }

  /** A refusal or a timeout is expected; any other failure is a violation. */
  private void addRequest(String description, CompletableFuture<?> request) {
    LOG.info("Operator: {}", description);
    requests.add(
        request.whenComplete(
            (_, error) -> {
              LOG.info(
                  "Operator: {}: {}", description, error == null ? "done" : error.getMessage());
              cluster
                  .getViolations()
                  .check(
                      error == null
                          || (error instanceof OrderbusException failure
                              && EXPECTED_CODES.contains(failure.getCode())),
                      () -> "%s failed: %s".formatted(description, error));
            }));
  }

  private List<ServerHost> getWorkers() {
    return cluster.getServers().stream()
        .filter(server -> server.getRole() != Role.CONTROLLER)
        .toList();
  }
}
