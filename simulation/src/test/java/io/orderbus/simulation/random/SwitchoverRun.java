package io.orderbus.simulation.random;

import io.orderbus.protocol.metadata.ClusterTerm.ClusterRole;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.simulation.standby.Regions;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run of two clusters that request switchovers again and again, during overlapping faults. All
 * clients list both, and their history must satisfy the checks of a single cluster.
 */
final class SwitchoverRun {
  private static final Logger LOG = LoggerFactory.getLogger(SwitchoverRun.class);
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final double EXPIRING_STREAM_PROBABILITY = 0.4;

  private final Sampler sampler;
  private final SimulatedCluster first;
  private final Regions regions;
  private final List<SimulatedCluster> clusters;
  private Optional<ExpiringStream> expiringStream = Optional.empty();
  private boolean stopped;

  private SwitchoverRun(long seed) {
    sampler = new Sampler(new SplittableRandom(seed).split());
    first = new SimulatedCluster(seed, sampler.drawClusterConfig());
    LOG.info("seed={}, {}", seed, first.getConfig());
    regions = new Regions(first);
    clusters = List.of(first, regions.standby);
    first.addClientRegion(regions.standby);
  }

  /** Runs {@code seed}. The message of a failure has the command that replays it. */
  static RandomRun.Summary runSeed(long seed) {
    try {
      return new SwitchoverRun(seed).run();
    } catch (RuntimeException | Error e) {
      throw new AssertionError(
          "seed %d failed %s%n  replay: ./scripts/simulate --log INFO --clusters switchover %d"
              .formatted(seed, e.getMessage(), seed),
          e);
    }
  }

  private RandomRun.Summary run() {
    var workload = new Workload(first, sampler);
    for (StreamHistory stream : first.getStreams()) {
      regions.waitForMirror(stream.getStreamName());
      regions.standby.addMirroredStream(stream);
    }
    first.runFor(Duration.ofNanos(sampler.drawNanos(10, 2000)));
    var faults = new RegionFaults(regions, sampler);
    faults.replaceLinkFault();
    for (SimulatedCluster cluster : clusters) {
      requestSwitchovers(
          cluster.startClient(sampler.drawElement(SimulatedCluster.ZONES), List.of(cluster)));
    }
    if (sampler.drawBoolean(EXPIRING_STREAM_PROBABILITY)) {
      expiringStream = Optional.of(new ExpiringStream(regions, sampler));
    }
    checkRoles();
    first.runFor(Duration.ofSeconds(sampler.drawInt(5, 12)));

    faults.healLink();
    faults.healClusters();
    workload.stopProducerChanges();
    first.runFor(Duration.ofSeconds(sampler.drawInt(2, 5)));
    stopped = true;
    expiringStream.ifPresent(ExpiringStream::stopChanges);
    workload.stopRequests();
    first.verifyHistories();
    faults.correctAllClocks();
    for (StreamHistory stream : first.getStreams()) {
      regions.verifyMirror(stream.getStreamName(), stream.getKnownEndOffset());
    }
    return new RandomRun.Summary(
        /* traceHash= */ 0,
        first.getTimeNanos(),
        first.getStreams().stream().mapToLong(StreamHistory::getKnownEndOffset).sum(),
        first.getMetadata().getStreams().stream().mapToInt(StreamMetadata::epoch).sum(),
        Set.of());
  }

  private void requestSwitchovers(ClientHost client) {
    if (!stopped) {
      var _ = client.getClient().getAdmin().switchOverAsync();
      client
          .getEventLoop()
          .schedule(sampler.drawNanos(100, 3000), () -> requestSwitchovers(client));
    }
  }

  private void checkRoles() {
    List<ClusterRole> roles =
        clusters.stream().map(cluster -> cluster.getMetadata().getTerm().role()).toList();
    first
        .getViolations()
        .check(
            !roles.contains(ClusterRole.FENCED)
                && !roles.stream().allMatch(ClusterRole.PRIMARY::equals),
            () -> "the clusters have roles=" + roles);
    expiringStream.ifPresent(ExpiringStream::checkStarts);
    first.schedule(CHECK_INTERVAL_NANOS, this::checkRoles);
  }
}
