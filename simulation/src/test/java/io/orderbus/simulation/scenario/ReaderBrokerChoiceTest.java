package io.orderbus.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.ReaderOptions;
import io.orderbus.client.StreamReader;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.TracingReader;
import io.orderbus.transport.Cancellable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader uses a broker that delivers, although one in its own zone has a quorum. */
final class ReaderBrokerChoiceTest {

  enum SlowLink {
    TO_FOLLOWER,
    TO_RETURNING_FOLLOWER,
    TO_FOLLOWER_WITHOUT_NOTICES,
    TO_CLIENT
  }

  @ParameterizedTest
  @EnumSource
  void leavesFollowerWhoseEntriesAreLate(SlowLink link) {
    LoadedCluster venue = new LoadedCluster(LoadedCluster.FULL_SIZE_WAL);
    ServerHost owner = venue.getOwner();
    String zone = venue.getFollowerZones().getFirst();
    ServerHost follower = venue.cluster.getServer("broker-" + zone + "1");
    ClientHost client = venue.cluster.startClient(zone);
    TracingReader reader = client.openReader(venue.stream, ReaderOptions.fromOffset(0));
    // Without the relay, the follower depends on its link to the owner.
    venue.network.cutBothWays(follower::equals, venue.getTarget(zone)::equals);
    if (link == SlowLink.TO_RETURNING_FOLLOWER) {
      Cancellable cut = venue.network.cutBothWays(follower::equals, owner::equals);
      venue.runFor(ofSeconds(3));
      cut.cancel();
    }
    if (link == SlowLink.TO_FOLLOWER_WITHOUT_NOTICES) {
      venue.network.cutBothWays(follower::equals, LoadedCluster.hasRole(Role.STORAGE));
    }
    long startNanos = venue.getTimeNanos() + ofMillis(600).toNanos();
    // The queue of a link that carries half of the load.
    Cancellable delay =
        venue.network.addDelay(
            (link == SlowLink.TO_CLIENT ? follower : owner)::equals,
            (link == SlowLink.TO_CLIENT ? client : follower)::equals,
            () -> Math.max(0, venue.getTimeNanos() - startNanos));

    for (int second = 0; second < 8; second++) {
      long endOffset = venue.stream.getKnownEndOffset();
      venue.runFor(ofSeconds(1));
      if (reader.getReader().getState() != StreamReader.State.CAUGHT_UP) {
        venue.runFor(ofMillis(300));
      }
      assertThat(reader.getReader().getNextOffset()).isGreaterThanOrEqualTo(endOffset);
    }

    delay.cancel();
    venue.cluster.verifyHistories();
  }

  @Test
  void isNotCaughtUpBeforeReturningFollowerHasItsBacklog() {
    LoadedCluster venue = new LoadedCluster(LoadedCluster.FULL_SIZE_WAL);
    String zone = venue.getFollowerZones().getFirst();
    ServerHost follower = venue.cluster.getServer("broker-" + zone + "1");
    ClientHost client = venue.cluster.startClient(zone);
    venue.network.cutBothWays(client::equals, host -> !host.equals(follower));
    TracingReader reader = client.openReader(venue.stream, ReaderOptions.fromOffset(0));
    venue.getProducers().forEach(RecordingProducer::stopLoad);
    venue.runFor(ofSeconds(1));
    Cancellable cut = venue.network.cutBothWays(follower::equals, ServerHost.class::isInstance);
    venue.runFor(ofSeconds(1));
    RecordingProducer producer =
        venue.openProducer(venue.getClient(venue.getOwner().getZone()), "bulk");
    for (int count = 0; count < 8; count++) {
      venue.cluster.waitUntil("a write", ofSeconds(1), producer.append(1, 8 << 10)::isCommitted);
    }
    long endOffset = venue.stream.getKnownEndOffset();
    venue.cluster.getNetwork().setHighWatermarkBytes(4 << 10);
    venue.network.limitUplink(venue.getOwner()::equals, /* bytesPerSecond= */ 2_000_000);

    cut.cancel();

    venue.cluster.waitUntil(
        "the reader is caught up",
        ofSeconds(5),
        () -> reader.getReader().getState() == StreamReader.State.CAUGHT_UP);
    assertThat(reader.getReader().getNextOffset()).isEqualTo(endOffset);
  }

  @Test
  void reportsFollowerWhoseEntriesAreLate() {
    LoadedCluster venue = new LoadedCluster(LoadedCluster.FULL_SIZE_WAL);
    Operator operator = new Operator(venue.cluster, venue.getOwner().getZone());
    ServerHost follower =
        venue.cluster.getServer("broker-" + venue.getFollowerZones().getFirst() + "1");
    operator.waitUntilHealthy();
    long startNanos = venue.getTimeNanos();

    Cancellable delay =
        venue.network.addDelay(
            LoadedCluster.hasRole(Role.STORAGE).or(venue.getOwner()::equals),
            follower::equals,
            () -> Math.min(venue.getTimeNanos() - startNanos, ofMillis(900).toNanos()));

    assertThat(operator.waitForProblem("broker_slow").description()).contains("readers");
    delay.cancel();
    operator.waitUntilHealthy();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void staysAwayFromBrokersThatCannotFetch(boolean hasFullPrefetch) {
    ClusterConfig config = LoadedCluster.FULL_SIZE_WAL.withNodesPerZone(2, 1);
    LoadedCluster venue =
        new LoadedCluster(config.withTuning(config.tuning().withoutTrimmedReads()));
    venue.commitBulkData(10);
    venue.waitForOffload();
    String zone = venue.getFollowerZones().getFirst();
    venue.cluster.getServers(Role.BROKER).stream()
        .filter(broker -> broker.getZone().equals(zone))
        .forEach(broker -> broker.setObjectStorePartitioned(true));
    TracingReader reader =
        venue
            .getClient(zone)
            .openReader(venue.stream, ReaderOptions.fromOffset(0))
            .setPollRate(ofMillis(hasFullPrefetch ? 60_000 : 10), 1);
    venue.runFor(ofSeconds(3));

    assertThat(
            venue.cluster.runUntil(
                () -> reader.getReader().getState() != StreamReader.State.BEHIND, ofSeconds(4)))
        .as("the reader disconnects")
        .isFalse();
    reader.pollWithoutLimit();
    venue.cluster.waitUntil("the replay", ofMillis(900), reader::isCaughtUp);
  }
}
