package io.orderbus.simulation.random;

import io.orderbus.client.Admin;
import io.orderbus.client.Producer;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.StreamAttribute.Mirror;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.standby.Regions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A stream beside the checked history of two clusters that switch over. Its retention changes at
 * random, and now and then it is deleted and created again. The cluster that takes its appends must
 * never retain what the other one has expired.
 */
final class ExpiringStream {
  private static final String NAME = "expiring";

  private final Regions regions;
  private final Sampler sampler;
  private final List<SimulatedCluster> clusters;
  private final ClientHost client;

  /** One for each cluster, in the order of {@link #clusters}. */
  private final List<Admin> localAdmins;

  private CompletableFuture<Producer> producer;
  private boolean stopped;

  /** Its clients start after the faults have chosen their hosts, so they never crash. */
  ExpiringStream(Regions regions, Sampler sampler) {
    this.regions = regions;
    this.sampler = sampler;
    this.clusters = List.of(regions.primary, regions.standby);
    this.client = regions.startClientOfBoth("a");
    this.localAdmins =
        clusters.stream()
            .map(cluster -> cluster.startClient("a", List.of(cluster)).getClient().getAdmin())
            .toList();
    this.producer = client.getClient().openProducerAsync(NAME, "gateway");
    changeStream();
  }

  /** Call it at each step of the run. */
  void checkStarts() {
    for (int index = 0; index < clusters.size(); index++) {
      ClusterMetadata metadata = clusters.get(index).getMetadata();
      ClusterMetadata peer = clusters.get(1 - index).getMetadata();
      StreamMetadata source = metadata.findStream(NAME).orElse(null);
      if (source != null && metadata.getTerm().isPrimary()) {
        peer.findStream(source.streamId())
            .map(StreamMetadata::getRetainedStart)
            .ifPresent(
                start ->
                    regions
                        .primary
                        .getViolations()
                        .check(
                            start.index() <= source.getRetainedStart().index(),
                            () ->
                                "the primary retains %s from %s, and its standby only from %s"
                                    .formatted(NAME, source.getRetainedStart(), start)));
      }
    }
  }

  void stopChanges() {
    stopped = true;
    client.kill();
  }

  private void changeStream() {
    if (stopped) {
      return;
    }
    Admin admin = client.getClient().getAdmin();
    int action = sampler.drawInt(0, 99);
    if (clusters.stream().allMatch(cluster -> cluster.getMetadata().findStream(NAME).isEmpty())) {
      var _ = admin.createStreamAsync(NAME);
    } else if (action == 0) {
      var _ = admin.deleteStreamAsync(NAME);
    } else if (action < 3) {
      var _ = admin.clearRetentionAsync(NAME);
    } else if (action < 25) {
      var _ = admin.setRetentionAsync(NAME, Duration.ofSeconds(1));
    } else {
      appendRecord();
    }
    for (int index = 0; index < clusters.size(); index++) {
      if (isStopped(clusters.get(index))) {
        var _ = localAdmins.get(index).skipExpiredRecordsAsync(NAME);
      }
    }
    client.getEventLoop().schedule(sampler.drawNanos(20, 200), this::changeStream);
  }

  private void appendRecord() {
    if (!producer.isDone()) {
      return;
    }
    if (producer.isCompletedExceptionally()
        || producer.resultNow().getState() == Producer.State.CLOSED) {
      producer = client.getClient().openProducerAsync(NAME, "gateway");
    } else {
      var _ = producer.resultNow().appendRecordAsync(new byte[sampler.drawInt(1, 4096)]);
    }
  }

  private static boolean isStopped(SimulatedCluster cluster) {
    return cluster
        .getMetadata()
        .findStream(NAME)
        .flatMap(stream -> stream.findAttribute(Mirror.class))
        .filter(mirror -> mirror.phase() == Mirror.Phase.EXPIRED)
        .isPresent();
  }
}
