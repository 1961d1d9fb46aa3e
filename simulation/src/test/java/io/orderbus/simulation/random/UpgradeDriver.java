package io.orderbus.simulation.random;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.Admin;
import io.orderbus.client.OrderbusException;
import io.orderbus.protocol.SchemaVersions;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.fixture.StoredFormats;
import io.orderbus.transport.Cancellable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** An operator who finalizes the upgrade of a cluster that starts at the previous feature level. */
final class UpgradeDriver {
  private static final int PREVIOUS_LEVEL = SchemaVersions.CURRENT - 1;
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  private final SimulatedCluster cluster;
  private final Sampler sampler;
  private final Admin admin;
  private final List<CompletableFuture<Integer>> requests = new ArrayList<>();
  private final MixedReleases releases;
  private Cancellable timer = Cancellable.NONE;

  /** In half of the runs, sends finalizations until {@link #finishUpgrade}. */
  UpgradeDriver(SimulatedCluster cluster, Sampler sampler) {
    this.cluster = cluster;
    this.sampler = sampler;
    admin = cluster.startClient(sampler.drawElement(SimulatedCluster.ZONES)).getClient().getAdmin();
    releases = new MixedReleases(cluster, sampler);
    if (sampler.drawBoolean(0.5)) {
      scheduleFinalization();
    }
  }

  /** Makes {@code cluster}, whose servers have not started, begin at the previous level. */
  static void prepareCluster(SimulatedCluster cluster) {
    MixedReleases.installPreviousRelease(cluster);
  }

  /** Ends the restarts. Some servers may keep the previous release until {@link #finishUpgrade}. */
  void stopRestarts() {
    releases.stopRestarts();
  }

  /**
   * Requires the previous level and formats if every finalization was refused, and the new level if
   * one has succeeded. Then finalizes the upgrade. Call it after the faults are healed.
   */
  void finishUpgrade(Runnable repairHosts) {
    timer.cancel();
    cluster.waitUntil(
        "the finalizations end",
        TIMEOUT,
        () -> requests.stream().allMatch(CompletableFuture::isDone));
    if (requests.stream().allMatch(UpgradeDriver::keepsPreviousLevel)) {
      assertThat(cluster.getMetadata().getFeatureLevel())
          .as("the level without a finalization")
          .isEqualTo(PREVIOUS_LEVEL);
      assertThat(StoredFormats.listFormatsOfSchema(cluster, SchemaVersions.CURRENT))
          .as("the formats without a finalization")
          .isEmpty();
    } else if (requests.stream()
        .anyMatch(request -> hasReturned(request, SchemaVersions.CURRENT))) {
      assertThat(cluster.getMetadata().getFeatureLevel())
          .as("the level after a finalization")
          .isEqualTo(SchemaVersions.CURRENT);
    }
    releases.upgradeRemainingServers(repairHosts);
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
  private static boolean keepsPreviousLevel(Future<Integer> request) {
    return isRefused(request) || hasReturned(request, PREVIOUS_LEVEL);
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
