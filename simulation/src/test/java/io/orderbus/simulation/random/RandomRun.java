package io.orderbus.simulation.random;

import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.SpaceLevel;
import io.orderbus.protocol.message.TargetMessage.SpaceLow;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.RecordingReader;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.simulation.scenario.PayloadCorruption;
import io.orderbus.storage.StorageConfig;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run: overlapping faults of any severity, recovery, one lasting fault within the promise,
 * sometimes long faults, and the final checks. The cluster checks safety throughout; this class
 * checks liveness.
 */
final class RandomRun {
  /**
   * What a run did.
   *
   * @param traceHash covers the time, route and type of every message
   */
  record Summary(
      long traceHash,
      long simulatedNanos,
      long recordCount,
      int epochCount,
      Set<RarePath> rarePaths) {}

  private static final Logger LOG = LoggerFactory.getLogger(RandomRun.class);
  private static final double OPERATOR_PROBABILITY = 0.35;
  private static final Duration RESUME_TIMEOUT = Duration.ofSeconds(5);

  /** Covers an object store timeout, the retry after it, a checkpoint and the trim. */
  private static final Duration OFFLOAD_TIMEOUT = Duration.ofSeconds(20);

  /** The faults that affect at most one server, one zone or the object store. */
  private static final Set<FaultKind> PROMISED_FAULT_KINDS =
      EnumSet.complementOf(
          EnumSet.of(
              FaultKind.TOTAL_POWER_LOSS,
              FaultKind.RANDOM_CUT,
              FaultKind.PARTIAL_SEND_AND_KILL,
              FaultKind.KILL_DURING_SYNC,
              FaultKind.RESET,
              FaultKind.ALL_DISKS_FULL,
              FaultKind.UNREADABLE_BLOCKS,
              FaultKind.ROLLING_WRONG_DIRECTORY,
              FaultKind.CLOCK_JUMP));

  /** The faults that stop offload for longer than a small spill limit covers. */
  private static final Set<FaultKind> OFFLOAD_FAULT_KINDS =
      EnumSet.of(FaultKind.OBJECT_STORE, FaultKind.OBJECT_STORE_CUT, FaultKind.WRONG_BUCKET);

  private static final List<FaultKind> ISOLATING_FAULT_KINDS =
      List.of(
          FaultKind.HOST_CUT, FaultKind.ZONE_CUT, FaultKind.CONTROLLER_CUT, FaultKind.RANDOM_CUT);

  private static final double REPAIRED_FAULT_PROBABILITY = 0.15;
  private static final double RIGHTS_PROBABILITY = 0.3;
  private static final double RETENTION_PROBABILITY = 0.25;
  private static final double IDLE_FAULT_PROBABILITY = 0.25;
  private static final double LONG_FAULT_PROBABILITY = 0.15;
  private static final double CONTROLLER_ROLLBACK_PROBABILITY = 0.15;

  /** Exceeds each stall that {@link StatusCheck} permits. */
  private static final Duration LONG_FAULT_DURATION = Duration.ofSeconds(25);

  private final Sampler sampler;
  private final SimulatedCluster cluster;
  private final Workload workload;
  private final List<Host> hosts;
  private final FaultInjector injector;
  private final StatusCheck statusCheck;
  private final Set<RarePath> rarePaths = EnumSet.noneOf(RarePath.class);
  private final Set<String> targetsAtSpillLimit = new HashSet<>();
  private final int sendQueueBytes;
  private final StartLevel level;
  private final Sampler rightsSampler;
  private final boolean checksRights;
  private long traceHash;

  /** Whether a target has been at its spill limit since the previous recovery. */
  private boolean reachedSpillLimit;

  private Cancellable expiryChecks = Cancellable.NONE;

  private RandomRun(long seed, StartLevel level) {
    this.level = level;
    sampler = new Sampler(new SplittableRandom(seed).split());
    // A generator of its own leaves the other runs' draws unchanged.
    rightsSampler = new Sampler(new SplittableRandom(~seed).split());
    checksRights = level == StartLevel.CURRENT && rightsSampler.drawBoolean(RIGHTS_PROBABILITY);
    cluster =
        new SimulatedCluster(
            seed,
            sampler.drawClusterConfig(),
            level == StartLevel.CURRENT
                ? (checksRights ? RevocationDriver::prepareCluster : _ -> {})
                : created -> UpgradeDriver.prepareCluster(created, level.featureLevel));
    LOG.info("seed={}, {}", seed, cluster.getConfig());
    cluster.getNetwork().addObserver(this::recordMessage);
    sendQueueBytes = sampler.drawLogUniform(1 << 10, 256 << 10);
    cluster.getNetwork().setHighWatermarkBytes(sendQueueBytes);
    workload = new Workload(cluster, sampler);
    if (sampler.drawBoolean(RETENTION_PROBABILITY)) {
      RetentionWorkload retention = new RetentionWorkload(cluster, sampler, workload.getClients());
      retention.start();
      expiryChecks = retention::stopExpiryChecks;
    }
    hosts = cluster.getHosts().stream().filter(Host::isRunning).toList();
    injector = new FaultInjector(cluster, sampler, hosts);
    statusCheck = new StatusCheck(cluster, sampler);
    cluster.getNetwork().addObserver(new TimestampCheck(cluster, injector.getClockFaults()));
  }

  /** Runs {@code seed}. The message of a failure has the command that replays it. */
  static Summary runSeed(long seed) {
    return runSeed(seed, StartLevel.CURRENT);
  }

  /** A cluster that starts at an earlier {@code level} is finalized. */
  static Summary runSeed(long seed, StartLevel level) {
    try {
      return new RandomRun(seed, level).run();
    } catch (RuntimeException | Error e) {
      throw new AssertionError(
          "seed %d failed %s%n  replay: ./scripts/simulate --log INFO %s%d"
              .formatted(seed, e.getMessage(), level.formatOption(), seed),
          e);
    }
  }

  private Summary run() {
    Optional<OperatorDriver> operator =
        sampler.drawBoolean(OPERATOR_PROBABILITY)
            ? Optional.of(new OperatorDriver(cluster, sampler, injector.getDiskDamage()))
            : Optional.empty();
    Optional<UpgradeDriver> upgrade =
        level == StartLevel.CURRENT
            ? Optional.empty()
            : Optional.of(new UpgradeDriver(cluster, sampler, level.featureLevel));
    Optional<RevocationDriver> revocations =
        checksRights ? Optional.of(new RevocationDriver(cluster, rightsSampler)) : Optional.empty();
    FaultSchedule faults = new FaultSchedule(cluster, sampler, injector, hosts);
    cluster.runFor(Duration.ofSeconds(sampler.drawInt(3, 9)));
    workload.stopProducerChanges();
    operator.ifPresent(OperatorDriver::stopOperations);
    upgrade.ifPresent(UpgradeDriver::stopRestarts);
    faults.healAllFaults();
    waitForRecovery("after the heal");
    operator.ifPresent(OperatorDriver::finishOperations);
    Runnable controllerBackup = ControllerRollback.backUpControllers(cluster);
    verifyRecovery();
    upgrade.ifPresent(driver -> driver.finishUpgrade(injector::restartHosts));
    verifyPromisedFault();
    if (sampler.drawBoolean(LONG_FAULT_PROBABILITY)) {
      verifyLongFaults();
    }
    if (sampler.drawBoolean(CONTROLLER_ROLLBACK_PROBABILITY)) {
      ControllerRollback.runWithBackup(
          cluster, sampler, injector.getDiskDamage(), controllerBackup);
      waitForRecovery("after the controllers' rollback");
    }
    if (sampler.drawBoolean(REPAIRED_FAULT_PROBABILITY)) {
      verifyRestartAfterRepair();
    }
    revocations.ifPresent(this::verifyRevocationDuringFault);
    statusCheck.stopPolling();
    workload.stopRequests();
    cluster.verifyHistories();
    workload.verifySessionTimeouts();
    if (sampler.drawBoolean(IDLE_FAULT_PROBABILITY)) {
      IdleStreamCheck.verifyIdleStream(cluster, sampler, injector);
    }
    ResourceCheck.verifyResources(cluster, OFFLOAD_TIMEOUT);
    BucketCheck.verifyBucket(cluster);
    injector.getClockFaults().correctAllClocks();
    statusCheck.verifyHealthy(!injector.getClockFaults().isWithinFaultModel());
    expiryChecks.cancel();
    ObjectDamage.damageObject(cluster, sampler).ifPresent(statusCheck::verifyUnreadableHistory);
    long recordCount =
        cluster.getStreams().stream().mapToLong(StreamHistory::getKnownEndOffset).sum();
    int epochCount =
        cluster.getMetadata().getStreams().stream().mapToInt(StreamMetadata::epoch).sum();
    ResourceCheck.verifyNoBufferLeak(cluster, OFFLOAD_TIMEOUT);
    return new Summary(traceHash, cluster.getTimeNanos(), recordCount, epochCount, rarePaths);
  }

  /** Requires that every stream can survive a fault again. */
  private void verifyRecovery() {
    cluster.runFor(Duration.ofSeconds(1));
    waitForRecovery("before the promised fault");
  }

  /** Applies one fault that the guarantees cover, and requires progress while it lasts. */
  private void verifyPromisedFault() {
    FaultKind kind =
        sampler.drawElement(
            PROMISED_FAULT_KINDS.stream()
                .filter(candidate -> !OFFLOAD_FAULT_KINDS.contains(candidate) || !hasSpillLimit())
                .toList());
    Host host = drawServer();
    boolean isZoneFault =
        kind == FaultKind.ZONE_CUT
            || kind == FaultKind.ZONE_POWER_LOSS
            || kind == FaultKind.ZONE_BANDWIDTH;
    Predicate<Host> majority = client -> !isZoneFault || !client.getZone().equals(host.getZone());
    String description = "during %s at %s".formatted(kind, host);

    if (kind == FaultKind.DELAY) {
      // A link carries one send queue per delay. With a scaled queue that is a few KB/s, below the
      // load, so the delay would also be an overload.
      cluster.getNetwork().setHighWatermarkBytes(Connection.HIGH_WATERMARK_BYTES);
    }
    long startNanos = cluster.getTimeNanos();
    Cancellable fault = injector.injectFault(kind, host);
    // An acknowledgement counts only once the failure detectors have had time to react.
    Duration detectionTime = Duration.ofNanos(sampler.drawNanos(500, 2000));
    cluster.runFor(detectionTime);
    waitForAcks(
        description,
        cluster.getTimeNanos(),
        RESUME_TIMEOUT.minus(detectionTime),
        producer -> majority.test(producer.getHost()));
    for (RecordingProducer producer : workload.getProducers()) {
      cluster
          .getViolations()
          .check(
              majority.test(producer.getHost())
                  || kind == FaultKind.ZONE_BANDWIDTH
                  || !producer.hasAckSince(startNanos),
              () -> "%s got an acknowledgement %s".formatted(producer, description));
    }
    verifyTailRead(
        description, sampler.drawElement(workload.getClients().stream().filter(majority).toList()));
    healFaults("after the promised fault", List.of(fault));
    cluster.getNetwork().setHighWatermarkBytes(sendQueueBytes);
  }

  /**
   * Keeps up to three faults of any severity for so long that the status must show their effect.
   */
  private void verifyLongFaults() {
    List<Cancellable> faults = new ArrayList<>();
    if (sampler.drawBoolean(hasSpillLimit() ? 0.6 : 0.25)) {
      // A uniform draw rarely stops offload without another problem, or uses up the reserves.
      faults.add(injector.stopObjectStore());
      if (hasSpillLimit()) {
        faults.add(injector.restartOwnerRepeatedly());
      }
    } else {
      for (int count = sampler.drawInt(1, 3); count > 0; count--) {
        faults.add(
            injector.injectFault(sampler.drawElement(List.of(FaultKind.values())), drawServer()));
      }
    }
    cluster.runFor(LONG_FAULT_DURATION);
    healFaults("after the long faults", faults);
  }

  /** Most other faults end before a revocation can be confirmed. */
  private void verifyRevocationDuringFault(RevocationDriver revocations) {
    FaultKind kind = rightsSampler.drawElement(ISOLATING_FAULT_KINDS);
    Host broker =
        rightsSampler.drawElement(
            hosts.stream().filter(host -> host.getRole() == Role.BROKER).toList());
    Cancellable fault = injector.injectFault(kind, broker);
    revocations.runUntilRevocation(Duration.ofSeconds(12));
    healFaults("after a revocation during " + kind, List.of(fault));
    revocations.finishRevocations();
  }

  /** Once the corrupt records of one disk are offloaded, another disk may be lost. */
  private void verifyRestartAfterRepair() {
    ServerHost corruptTarget = injector.getDiskDamage().getHost(Role.STORAGE);
    // A start finds any earlier corruption, which would otherwise still be a fault.
    healFaults(
        "after a target's restart", List.of(injector.injectFault(FaultKind.KILL, corruptTarget)));
    cluster.runFor(Duration.ofSeconds(2));
    LOG.info("Corrupting records on {}", corruptTarget);
    PayloadCorruption.corruptDataFiles(corruptTarget.getDisk(), sampler.drawInt(0, 99) / 100.0);
    cluster.runFor(Duration.ofSeconds(1));
    for (StreamHistory stream : cluster.getStreams()) {
      long endOffset = stream.getKnownEndOffset();
      cluster.waitUntil(
          "the offload of the corrupt records",
          OFFLOAD_TIMEOUT,
          () -> cluster.getMetadata(stream).offloadedOffset() >= endOffset);
    }
    Cancellable powerLoss = injector.injectFault(FaultKind.TOTAL_POWER_LOSS, corruptTarget);
    ServerHost erasedTarget =
        sampler.drawElement(
            cluster.getServers(Role.STORAGE).stream().filter(hosts::contains).toList());
    LOG.info("Erasing the disk of {}", erasedTarget);
    erasedTarget.getDisk().erase();
    healFaults("after a power loss that follows a repair", List.of(powerLoss));
  }

  private void healFaults(String description, List<Cancellable> faults) {
    LOG.info("Healing the lasting faults");
    faults.forEach(Cancellable::cancel);
    cluster.runFor(Duration.ofMillis(FaultSchedule.MAX_START_DELAY_MILLIS));
    injector.restartHosts();
    waitForRecovery(description);
  }

  private Host drawServer() {
    return sampler.drawBoolean(0.5)
        ? cluster.getOwner(sampler.drawElement(cluster.getStreams()))
        : sampler.drawElement(hosts.stream().filter(ServerHost.class::isInstance).toList());
  }

  private void verifyTailRead(String description, ClientHost client) {
    StreamHistory stream = sampler.drawElement(cluster.getStreams());
    long offset = stream.getKnownEndOffset();
    cluster.waitForResult(
        "end offset " + description, RESUME_TIMEOUT, client.queryEndOffset(stream));
    RecordingReader reader = client.openReader(stream, offset);
    // A scaled cache can evict the tail at once. If it is offloaded too, the read is a cold one.
    cluster.waitUntil(
        reader + " " + description,
        RESUME_TIMEOUT,
        () ->
            reader.getNextOffset() >= Math.min(offset + 1, stream.getKnownEndOffset())
                || isInFaultyObjectStore(stream, offset));
  }

  /** Requires that each producer resumes within 5 s, unless storage has filled up. */
  private void waitForRecovery(String description) {
    long startNanos = cluster.getTimeNanos();
    cluster.runUntil(() -> findStalledProducers(startNanos, _ -> true).isEmpty(), RESUME_TIMEOUT);
    waitForAcks(
        description, startNanos, reachedSpillLimit ? OFFLOAD_TIMEOUT : RESUME_TIMEOUT, _ -> true);
    reachedSpillLimit = !targetsAtSpillLimit.isEmpty();
  }

  private boolean isInFaultyObjectStore(StreamHistory stream, long offset) {
    return cluster.getObjectStore().getFaultCount() > 0
        && offset < cluster.getMetadata(stream).offloadedOffset();
  }

  /** Requires of each {@code expected} producer an acknowledged write since {@code startNanos}. */
  private void waitForAcks(
      String description,
      long startNanos,
      Duration timeout,
      Predicate<RecordingProducer> expected) {
    boolean resumed =
        cluster.runUntil(
            () -> findStalledProducers(startNanos, expected).isEmpty(),
            timeout.minusNanos(cluster.getTimeNanos() - startNanos));
    cluster
        .getViolations()
        .check(
            resumed,
            () ->
                "no acknowledgement within %d ms %s: %s"
                    .formatted(
                        timeout.toMillis(),
                        description,
                        findStalledProducers(startNanos, expected)));
    cluster.getViolations().throwFirstFailure();
  }

  private List<RecordingProducer> findStalledProducers(
      long startNanos, Predicate<RecordingProducer> expected) {
    return workload.getProducers().stream()
        .filter(producer -> !producer.hasAckSince(startNanos) && expected.test(producer))
        .toList();
  }

  private boolean hasSpillLimit() {
    return cluster.getConfig().spillLimitBytes() != StorageConfig.NO_SPILL_LIMIT;
  }

  private void recordMessage(String sourceHost, String destinationHost, Message message) {
    RarePath.findPath(message).ifPresent(rarePaths::add);
    if (message instanceof SpaceLow(SpaceLevel level) && hasSpillLimit()) {
      if (level.hasSpace()) {
        targetsAtSpillLimit.remove(sourceHost);
      } else {
        targetsAtSpillLimit.add(sourceHost);
        reachedSpillLimit = true;
      }
    }
    traceHash =
        31 * traceHash
            + Objects.hash(
                cluster.getTimeNanos(), sourceHost, destinationHost, message.getClass().getName());
  }
}
