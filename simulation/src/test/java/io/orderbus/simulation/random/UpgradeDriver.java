package io.orderbus.simulation.random;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.client.Admin;
import io.orderbus.client.OrderbusException;
import io.orderbus.controller.consensus.LogId;
import io.orderbus.controller.consensus.LogRecord;
import io.orderbus.controller.state.Change;
import io.orderbus.protocol.SchemaVersions;
import io.orderbus.protocol.codec.Codec;
import io.orderbus.protocol.metadata.Incarnation;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.fixture.StoredFormats;
import io.orderbus.transport.Cancellable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.zip.CRC32C;

/** An operator who finalizes the upgrade of a cluster that starts at an earlier feature level. */
final class UpgradeDriver {
  private static final int LOG_FORMAT_VERSION = 4;
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  private final SimulatedCluster cluster;
  private final Sampler sampler;
  private final Admin admin;
  private final List<CompletableFuture<Integer>> requests = new ArrayList<>();
  private final int startLevel;
  private final Optional<MixedReleases> releases;
  private Cancellable timer = Cancellable.NONE;

  /** In half of the runs, sends finalizations until {@link #finishUpgrade}. */
  UpgradeDriver(SimulatedCluster cluster, Sampler sampler, int startLevel) {
    this.startLevel = startLevel;
    this.cluster = cluster;
    this.sampler = sampler;
    admin = cluster.startClient(sampler.drawElement(SimulatedCluster.ZONES)).getClient().getAdmin();
    releases =
        mixesReleases(startLevel)
            ? Optional.of(new MixedReleases(cluster, sampler))
            : Optional.empty();
    if (sampler.drawBoolean(0.5)) {
      scheduleFinalization();
    }
  }

  /** Makes {@code cluster}, whose servers have not started, begin at {@code startLevel}. */
  static void prepareCluster(SimulatedCluster cluster, int startLevel) {
    if (mixesReleases(startLevel)) {
      MixedReleases.installPreviousRelease(cluster);
    } else {
      writeInitialLogs(cluster, startLevel);
    }
  }

  /** Ends the restarts. Some servers may keep the previous release until {@link #finishUpgrade}. */
  void stopRestarts() {
    releases.ifPresent(MixedReleases::stopRestarts);
  }

  /** An upgrade from an older level stops all servers first. */
  private static boolean mixesReleases(int startLevel) {
    return startLevel == SchemaVersions.CURRENT - 1;
  }

  /**
   * Gives each controller the log with which the release of {@code startLevel} starts a cluster.
   */
  private static void writeInitialLogs(SimulatedCluster cluster, int startLevel) {
    Codec<LogRecord> codec = Codec.of(LogRecord.class).forVersion(startLevel);
    var first = new Change.Initialize(Incarnation.create(cluster.getRandom()), startLevel);
    ByteBuf log = Unpooled.buffer();
    for (ByteBuf body :
        List.of(
            Unpooled.copyInt(LOG_FORMAT_VERSION),
            codec.encode(new LogRecord.Vote(1, "")),
            codec.encode(new LogRecord.Entry(new LogId(1, 1), List.of(first))))) {
      CRC32C checksum = new CRC32C();
      checksum.update(body.nioBuffer());
      log.writeInt(body.readableBytes()).writeInt((int) checksum.getValue()).writeBytes(body);
    }
    try {
      for (ServerHost controller : cluster.getServers(Role.CONTROLLER)) {
        controller.getDisk().createDirectories(ServerHost.DATA_DIRECTORY);
        controller
            .getDisk()
            .replaceFile(ServerHost.DATA_DIRECTORY.resolve("raft.log"), log.nioBuffer());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Requires the start level and its formats if every finalization was refused, and the new level
   * if one has succeeded. Then finalizes the upgrade. Call it after the faults are healed.
   */
  void finishUpgrade(Runnable repairHosts) {
    timer.cancel();
    cluster.waitUntil(
        "the finalizations end",
        TIMEOUT,
        () -> requests.stream().allMatch(CompletableFuture::isDone));
    assertThat(requests)
        .as("the finalizations")
        .noneMatch(request -> releases.isEmpty() && hasReturned(request, startLevel));
    if (requests.stream().allMatch(this::keepsStartLevel)) {
      assertThat(cluster.getMetadata().getFeatureLevel())
          .as("the level without a finalization")
          .isEqualTo(startLevel);
      for (int version = startLevel + 1; version <= SchemaVersions.CURRENT; version++) {
        assertThat(StoredFormats.listFormatsOfSchema(cluster, version))
            .as("the formats without a finalization")
            .isEmpty();
      }
    } else if (requests.stream()
        .anyMatch(request -> hasReturned(request, SchemaVersions.CURRENT))) {
      assertThat(cluster.getMetadata().getFeatureLevel())
          .as("the level after a finalization")
          .isEqualTo(SchemaVersions.CURRENT);
    }
    releases.ifPresent(mixed -> mixed.upgradeRemainingServers(repairHosts));
    assertThat(cluster.waitForResult("the finalization", TIMEOUT, admin.finalizeUpgradeAsync()))
        .isEqualTo(SchemaVersions.CURRENT);
  }

  private void scheduleFinalization() {
    timer =
        cluster.schedule(
            sampler.drawNanos(200, 3000),
            () -> {
              requests.add(admin.finalizeUpgradeAsync());
              scheduleFinalization();
            });
  }

  /** While all servers have the previous release, a finalization succeeds and changes nothing. */
  private boolean keepsStartLevel(Future<Integer> request) {
    return isRefused(request) || hasReturned(request, startLevel);
  }

  private static boolean hasReturned(Future<Integer> request, int level) {
    return request.state() == Future.State.SUCCESS && request.resultNow() == level;
  }

  private static boolean isRefused(Future<Integer> request) {
    return request.state() == Future.State.FAILED
        && request.exceptionNow() instanceof OrderbusException failure
        && failure.getCode() == OrderbusException.Code.PRECONDITION_FAILED;
  }
}
