package io.orderbus.simulation.random;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.metadata.StreamAttribute.Mirror;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.RecordingReader;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.simulation.scenario.Operator;
import io.orderbus.simulation.standby.Regions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run of a primary and its standby, with overlapping faults in both and on the link between
 * them. The standby's readers check each record against the primary's history.
 */
final class StandbyRun {
  private static final Logger LOG = LoggerFactory.getLogger(StandbyRun.class);
  private static final double RETENTION_PROBABILITY = 0.3;
  private static final double PROMOTION_PROBABILITY = 0.4;

  private final Sampler sampler;
  private final SimulatedCluster primary;
  private final Workload workload;
  private final Regions regions;
  private final Optional<RetentionWorkload> retention;
  private final List<RecordingReader> standbyReaders = new ArrayList<>();

  private StandbyRun(long seed) {
    sampler = new Sampler(new SplittableRandom(seed).split());
    primary = new SimulatedCluster(seed, sampler.drawClusterConfig());
    LOG.info("seed={}, {}", seed, primary.getConfig());
    primary.getNetwork().setHighWatermarkBytes(sampler.drawLogUniform(16 << 10, 256 << 10));
    workload = new Workload(primary, sampler);
    retention =
        sampler.drawBoolean(RETENTION_PROBABILITY)
            ? Optional.of(new RetentionWorkload(primary, sampler, workload.getClients()))
            : Optional.empty();
    retention.ifPresent(RetentionWorkload::start);
    primary.runFor(Duration.ofNanos(sampler.drawNanos(10, 6000)));
    regions = new Regions(primary);
  }

  /** Runs {@code seed}. The message of a failure has the command that replays it. */
  static RandomRun.Summary runSeed(long seed) {
    try {
      return new StandbyRun(seed).run();
    } catch (RuntimeException | Error e) {
      throw new AssertionError(
          "seed %d failed %s%n  replay: ./scripts/simulate --log INFO --clusters 2 %d"
              .formatted(seed, e.getMessage(), seed),
          e);
    }
  }

  private RandomRun.Summary run() {
    SimulatedCluster standby = regions.standby;
    for (StreamHistory stream : primary.getStreams()) {
      regions.waitForMirror(stream.getStreamName());
      standby.addMirroredStream(stream);
    }
    var faults = new RegionFaults(regions, sampler);
    openStandbyReaders();
    faults.replaceLinkFault();
    primary.runFor(Duration.ofSeconds(sampler.drawInt(3, 9)));

    faults.healLink();
    Optional<PromotionCheck> promotion = Optional.empty();
    if (sampler.drawBoolean(PROMOTION_PROBABILITY)) {
      promotion = Optional.of(new PromotionCheck(regions, sampler, standbyReaders));
      primary.runFor(Duration.ofSeconds(sampler.drawInt(3, 6)));
    }
    workload.stopProducerChanges();
    faults.healClusters();
    primary.runFor(Duration.ofSeconds(5));
    workload.stopRequests();
    primary.verifyHistories();
    faults.correctAllClocks();
    promotion.ifPresentOrElse(PromotionCheck::verifyPromotion, this::verifyStandby);
    promotion.ifPresent(check -> check.verifyFence(faults));
    if (promotion.isPresent()) {
      // Those checks follow one history.
      retention.ifPresent(RetentionWorkload::stopExpiryChecks);
      new FailbackCheck(regions, sampler).verifyFailback(faults);
    }
    return new RandomRun.Summary(
        /* traceHash= */ 0,
        primary.getTimeNanos(),
        primary.getStreams().stream().mapToLong(StreamHistory::getKnownEndOffset).sum(),
        standby.getMetadata().getStreams().stream().mapToInt(StreamMetadata::epoch).sum(),
        Set.of());
  }

  private void openStandbyReaders() {
    ClientHost client = regions.standby.startClient(sampler.drawElement(SimulatedCluster.ZONES));
    primary.getStreams().forEach(stream -> standbyReaders.add(client.openReader(stream, 0)));
  }

  private void verifyStandby() {
    Operator operator = new Operator(regions.standby, SimulatedCluster.ZONES.getFirst());
    openStandbyReaders();
    for (StreamHistory stream : primary.getStreams()) {
      BooleanSupplier isOffloaded =
          () -> regions.standby.getMetadata(stream).offloadedOffset() == stream.getKnownEndOffset();
      primary.waitUntil(
          "the standby offloads all of " + stream.getStreamName(),
          Regions.TIMEOUT,
          () -> isOffloaded.getAsBoolean() || hasExpired(stream));
      if (hasExpired(stream)) {
        assertThat(primary.getMetadata(stream).getRetainedStart().offset())
            .isGreaterThan(regions.standby.getMetadata(stream).offloadedOffset());
        operator.waitForProblem("standby_stopped");
        operator.execute(admin -> admin.skipExpiredRecordsAsync(stream.getStreamName()));
      }
      regions.verifyMirror(stream.getStreamName(), stream.getKnownEndOffset());
    }
    for (RecordingReader reader : standbyReaders) {
      primary.waitUntil(reader + " reaches the end", Regions.TIMEOUT, reader::isAtEnd);
    }
    operator.waitForStatus(
        "no problem of replication",
        status ->
            status.problems().stream().noneMatch(problem -> problem.kind().startsWith("standby_")));
  }

  private boolean hasExpired(StreamHistory stream) {
    return regions.standby.getMetadata(stream).findAttribute(Mirror.class).orElseThrow().phase()
        == Mirror.Phase.EXPIRED;
  }
}
