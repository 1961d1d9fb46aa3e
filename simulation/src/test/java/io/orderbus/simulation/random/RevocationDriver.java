package io.orderbus.simulation.random;

import io.orderbus.client.RightsAdmin;
import io.orderbus.client.RightsAdmin.Certificate;
import io.orderbus.node.access.AccessPolicy;
import io.orderbus.node.access.ClientRights;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.RightsCommands.ReadRights;
import io.orderbus.protocol.metadata.RightsTable.Revocation;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.transport.Identity;
import io.orderbus.transport.Link;
import io.orderbus.transport.simulated.SimulatedEventLoop;
import io.orderbus.transport.simulated.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Revokes one client after another during the faults. Each uses every broker from that broker's own
 * machine, which no partition separates from it, and so does a Kafka endpoint. After a confirmed
 * revocation, no request of the client may succeed, and no lease without it may be valid.
 */
final class RevocationDriver {
  private static final Logger LOG = LoggerFactory.getLogger(RevocationDriver.class);
  private static final int MAX_CLIENT_COUNT = 100;

  /** The current one, and those that were revoked last. */
  private static final int PROBED_CLIENT_COUNT = 3;

  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(200);

  private final SimulatedCluster cluster;
  private final Sampler sampler;
  private final SimulatedEventLoop eventLoop;
  private final RightsAdmin admin;
  private final Map<ServerHost, Link> endpointLinks = new HashMap<>();
  private final List<Client> clients = new ArrayList<>();
  private int confirmedCount;
  private boolean stopped;

  RevocationDriver(SimulatedCluster cluster, Sampler sampler) {
    this.cluster = cluster;
    this.sampler = sampler;
    this.eventLoop =
        new SimulatedEventLoop(
            cluster.getSimulator(),
            error -> cluster.getViolations().report("a client to revoke failed", error));
    this.admin =
        cluster
            .startClient(sampler.drawElement(SimulatedCluster.ZONES))
            .getClient()
            .getRightsAdmin();
    eventLoop.scheduleRepeating(PROBE_INTERVAL.toNanos(), this::probeBrokers);
    startClient();
  }

  /** Makes {@code cluster}, whose servers have not started, check the rights of its clients. */
  static void prepareCluster(SimulatedCluster cluster) {
    Map<String, ClientRights> rightsByName = new HashMap<>(Map.of("", ClientRights.ALL));
    IntStream.range(0, MAX_CLIENT_COUNT)
        .forEach(index -> rightsByName.put(formatName(index), ClientRights.ALL));
    cluster.setAccessPolicy(AccessPolicy.create(rightsByName));
  }

  /**
   * Runs until a revocation that starts after this call is confirmed, or {@code timeout} has
   * passed.
   */
  void runUntilRevocation(Duration timeout) {
    int expectedCount = confirmedCount + 2;
    cluster.runUntil(() -> confirmedCount >= expectedCount, timeout);
    cluster.runFor(PROBE_INTERVAL.multipliedBy(2));
  }

  /** Call it after the faults are healed. A revocation must then be confirmed. */
  void finishRevocations() {
    int earlierCount = confirmedCount;
    cluster.waitUntil(
        "a confirmed revocation", Duration.ofSeconds(30), () -> confirmedCount > earlierCount);
    stopped = true;
    eventLoop.stop();
  }

  private static String formatName(int index) {
    return "revoked-" + index;
  }

  private void startClient() {
    var client = new Client(formatName(clients.size()));
    clients.add(client);
    if (clients.size() > PROBED_CLIENT_COUNT) {
      clients.get(clients.size() - PROBED_CLIENT_COUNT - 1).links.values().forEach(Link::close);
    }
    cluster.schedule(sampler.drawNanos(200, 1500), () -> revokeClient(client));
  }

  private void revokeClient(Client client) {
    if (stopped) {
      return;
    }
    var _ =
        admin
            .revokeCertificatesAsync(
                List.of(new Certificate(client.name, SimulatedNetwork.SERIAL_NUMBER)))
            .whenComplete(
                (confirmation, error) -> {
                  LOG.info(
                      "Revocation of {}: {}",
                      client.name,
                      error == null ? confirmation : error.toString());
                  if (error == null && confirmation.unconfirmedNodeIds().isEmpty()) {
                    confirmedCount++;
                    client.confirmedNanos = cluster.getTimeNanos();
                    client.checkRevocation();
                    eventLoop.execute(this::startClient);
                  } else {
                    cluster.schedule(PROBE_INTERVAL.toNanos(), () -> revokeClient(client));
                  }
                });
  }

  private void probeBrokers() {
    long sendNanos = cluster.getTimeNanos();
    List<Client> probed =
        List.copyOf(
            clients.subList(Math.max(0, clients.size() - PROBED_CLIENT_COUNT), clients.size()));
    StreamMetadata stream = cluster.getMetadata(sampler.drawElement(cluster.getStreams()));
    for (ServerHost broker : cluster.getServers(Role.BROKER)) {
      for (Client client : probed) {
        // The first needs no other node, and the second is forwarded to the owner.
        Command command =
            sampler.drawBoolean(0.5)
                ? new Command.LookupStream(stream.name(), "", /* allowsStale= */ true)
                : new Command.GetEndOffset(stream.streamId());
        client
            .links
            .computeIfAbsent(broker, _ -> createLink(broker, client.name))
            .call(
                command,
                TIMEOUT.toNanos(),
                result -> {
                  if (!(result instanceof Result.Failure)) {
                    client.recordUse(sendNanos, "%s executed %s".formatted(broker, command));
                  }
                });
      }
      endpointLinks
          .computeIfAbsent(broker, _ -> createLink(broker, ""))
          .call(
              new ReadRights(
                  /* knownFingerprint= */ 0, /* allowsStale= */ true, ReadRights.NO_VERSION),
              TIMEOUT.toNanos(),
              result -> handleLease(broker, sendNanos, result));
    }
  }

  private void handleLease(ServerHost broker, long sendNanos, Result result) {
    if (result instanceof Result.RightsRead read) {
      for (Client client : clients) {
        if (!read.rights()
            .revocations()
            .contains(new Revocation(client.name, SimulatedNetwork.SERIAL_NUMBER))) {
          client.recordUse(sendNanos + RightsAdmin.LEASE.toNanos(), broker + " granted a lease");
        }
      }
    }
  }

  private Link createLink(ServerHost broker, String clientName) {
    var identity = new Identity(cluster.getClusterId(), Role.CLIENT, clientName);
    return new Link(
        eventLoop,
        cluster.getNetwork().createNetwork(broker.getName(), eventLoop, identity, TIMEOUT),
        broker.getAddress(),
        _ -> {});
  }

  private final class Client {
    final String name;
    final Map<ServerHost, Link> links = new LinkedHashMap<>();
    long confirmedNanos = Long.MAX_VALUE;
    private long lastUseNanos = Long.MIN_VALUE;
    private String lastUse = "";

    Client(String name) {
      this.name = name;
    }

    /** The certificate has worked at {@code timeNanos} or later. */
    void recordUse(long timeNanos, String description) {
      if (timeNanos > lastUseNanos) {
        lastUseNanos = timeNanos;
        lastUse = description;
        checkRevocation();
      }
    }

    void checkRevocation() {
      cluster
          .getViolations()
          .check(
              lastUseNanos <= confirmedNanos,
              () -> "%s for %s after its revocation was confirmed".formatted(lastUse, name));
    }
  }
}
