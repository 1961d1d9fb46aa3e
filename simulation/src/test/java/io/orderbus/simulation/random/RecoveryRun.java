package io.orderbus.simulation.random;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.InMemoryObjectStore.Fault;
import io.orderbus.client.Admin;
import io.orderbus.protocol.metadata.ClusterTerm.ClusterRole;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.standby.Regions;
import io.orderbus.transport.Cancellable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run of an operator's procedures on two clusters, in a random order: switchovers, promotions,
 * failbacks, accepted losses and starts on older metadata. A {@link RecoveryCheck} follows each.
 */
final class RecoveryRun {
  private static final Logger LOG = LoggerFactory.getLogger(RecoveryRun.class);

  /** A cluster dials its peer at least every 5 s. */
  private static final Duration MEETING_TIMEOUT = ofSeconds(8);

  private record Backup(SimulatedCluster cluster, Runnable restore) {}

  private final Sampler sampler;
  private final Regions regions;
  private final List<SimulatedCluster> clusters;
  private final RecoveryCheck check;
  private final List<Backup> backups = new ArrayList<>();

  private RecoveryRun(long seed) {
    sampler = new Sampler(new SplittableRandom(seed).split());
    regions = new Regions(new SimulatedCluster(seed, ClusterConfig.DEFAULT));
    clusters = List.of(regions.primary, regions.standby);
    check = new RecoveryCheck(regions);
  }

  /** Runs {@code seed}. The message of a failure has the command that replays it. */
  static RandomRun.Summary runSeed(long seed) {
    try {
      return new RecoveryRun(seed).run();
    } catch (IOException | RuntimeException | Error e) {
      throw new AssertionError(
          "seed %d failed %s%n  replay: ./scripts/simulate --log INFO --clusters recovery %d"
              .formatted(seed, e.getMessage(), seed),
          e);
    }
  }

  private RandomRun.Summary run() throws IOException {
    SimulatedCluster primary = check.verifySinglePrimary();
    for (int count = sampler.drawInt(3, 6); count > 0; count--) {
      clusters.forEach(
          cluster ->
              backups.add(new Backup(cluster, ControllerRollback.backUpControllers(cluster))));
      SimulatedCluster other = clusters.get(1 - clusters.indexOf(primary));
      restartServerSoon(sampler.drawElement(clusters));
      switch (sampler.drawInt(0, 7)) {
        case 0, 1 -> switchOver(other);
        case 2 -> promote(other, primary);
        case 3 -> requestPromotionWithLink(other, primary);
        case 4 -> acceptLoss(sampler.drawElement(clusters));
        default -> acceptOlderMetadata(sampler.drawElement(backups));
      }
      waitForTakeovers();
      primary = check.verifySinglePrimary();
    }
    return new RandomRun.Summary(
        /* traceHash= */ 0,
        primary.getTimeNanos(),
        check.getWriteCount(),
        primary.getMetadata().getStreams().stream().mapToInt(StreamMetadata::epoch).sum(),
        Set.of());
  }

  private void restartServerSoon(SimulatedCluster cluster) {
    ServerHost server = sampler.drawElement(cluster.getServers());
    cluster.schedule(
        sampler.drawNanos(1, 500),
        () -> {
          if (server.isRunning()) {
            server.kill();
            server.start();
          }
        });
  }

  /** Either command is refused if the histories have parted. */
  private void switchOver(SimulatedCluster cluster) {
    LOG.info("Switching over to {}", clusters.indexOf(cluster));
    if (cluster.getMetadata().getTerm().role() == ClusterRole.FENCED) {
      tryCommand(
          cluster, admin -> admin.listUnreplicatedRecordsAsync().thenCompose(admin::failBackAsync));
      cluster.runFor(ofSeconds(3));
    }
    tryCommand(cluster, Admin::switchOverAsync);
  }

  /** The old primary continues until the two meet, in half of the cases without controllers. */
  private void promote(SimulatedCluster cluster, SimulatedCluster oldPrimary) {
    LOG.info("Promoting {} without the link", clusters.indexOf(cluster));
    Cancellable cut = regions.cutLink();
    cluster.runFor(ofSeconds(3));
    check.tryAppend(oldPrimary);
    List<ServerHost> stopped = stopControllers(oldPrimary, sampler.drawBoolean(0.5) ? 2 : 0);
    regions.promoteCluster(cluster);
    cut.cancel();
    cluster.runFor(MEETING_TIMEOUT);
    assertThat(check.tryAppend(oldPrimary)).as("the old primary acknowledges a write").isFalse();
    stopped.forEach(ServerHost::start);
  }

  private void requestPromotionWithLink(SimulatedCluster cluster, SimulatedCluster primary) {
    LOG.info("Promoting {} with the link", clusters.indexOf(cluster));
    List<ServerHost> stopped = stopControllers(primary, sampler.drawInt(0, 3));
    cluster.runFor(Duration.ofNanos(sampler.drawNanos(10, 8000)));
    assertThat(tryCommand(cluster, Admin::promoteStandbyAsync))
        .as("a promotion succeeds beside a running primary")
        .isFalse();
    stopped.forEach(ServerHost::start);
  }

  private void acceptLoss(SimulatedCluster cluster) {
    LOG.info("Accepting a loss in {}", clusters.indexOf(cluster));
    stopDuringOutage(cluster);
    cluster.getServers(Role.STORAGE).forEach(ServerHost::replaceMachine);
    cluster.getServers().forEach(ServerHost::start);
    cluster.runFor(ofSeconds(5));
    tryCommand(cluster, admin -> admin.acceptDataLossAsync(RecoveryCheck.STREAM));
  }

  private void acceptOlderMetadata(Backup backup) throws IOException {
    SimulatedCluster cluster = backup.cluster;
    LOG.info("Starting {} on backup {}", clusters.indexOf(cluster), backups.indexOf(backup));
    // The backup lacks the segments of the next owners.
    cluster.getServers(Role.BROKER).forEach(ServerHost::kill);
    cluster.getServers(Role.BROKER).forEach(ServerHost::start);
    waitForTakeovers();
    stopDuringOutage(cluster);
    backup.restore.run();
    ControllerRollback.acceptOlderMetadata(cluster);
    cluster.getServers().forEach(ServerHost::start);
  }

  /** Stops all servers, after a write that the bucket lacks if the cluster is the primary. */
  private void stopDuringOutage(SimulatedCluster cluster) {
    cluster.runFor(ofSeconds(2));
    cluster.getObjectStore().setFault(Fault.FAIL, 1);
    check.tryAppend(cluster);
    cluster.getServers().forEach(ServerHost::kill);
    cluster.getObjectStore().setFault(Fault.FAIL, 0);
  }

  private static List<ServerHost> stopControllers(SimulatedCluster cluster, int count) {
    List<ServerHost> stopped = cluster.getServers(Role.CONTROLLER).subList(0, count);
    stopped.forEach(ServerHost::kill);
    return stopped;
  }

  private void waitForTakeovers() {
    regions.primary.runFor(ofSeconds(3));
    for (SimulatedCluster cluster : clusters) {
      cluster.waitUntil(
          "the takeovers of cluster " + clusters.indexOf(cluster),
          Regions.TIMEOUT,
          () ->
              cluster.getMetadata().getTerm().role() != ClusterRole.HANDING_OVER
                  && cluster.getMetadata().getStreams().stream()
                      .allMatch(stream -> stream.isTakeoverComplete() && !stream.isLossAccepted()));
    }
  }

  private boolean tryCommand(
      SimulatedCluster cluster, Function<Admin, CompletableFuture<?>> command) {
    ClientHost client = cluster.startClient("a", List.of(cluster));
    CompletableFuture<?> result = command.apply(client.getClient().getAdmin());
    cluster.waitUntil("an operator's command", Regions.TIMEOUT.multipliedBy(2), result::isDone);
    client.kill();
    LOG.info("The command has ended: {}", result);
    return !result.isCompletedExceptionally();
  }
}
