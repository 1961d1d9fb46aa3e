package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static io.orderbus.simulation.archive.ArchiveCluster.TIMEOUT;
import static io.orderbus.simulation.archive.ArchiveCluster.listRecords;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.StreamDescriptor;
import io.orderbus.broker.offline.ClusterRestorer.GapPolicy;
import io.orderbus.client.AppendResult;
import io.orderbus.client.Producer;
import io.orderbus.client.ReaderOptions;
import io.orderbus.client.StreamDescription;
import io.orderbus.client.StreamReader;
import io.orderbus.client.WriteId;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.StreamAttribute.Deleted;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RetentionTest {
  private final ArchiveCluster venue = new ArchiveCluster();
  private final SimulatedCluster cluster = venue.cluster;
  private final Producer producer = venue.openProducer("gateway");

  @Test
  void expiresRecordsSoonAfterTheirAgeAndNotBefore() {
    venue.setRetention(ofSeconds(32));
    venue.appendRecords(producer, 10);
    cluster.runFor(ofSeconds(20));
    venue.appendRecords(producer, 10);

    Duration delay = cluster.waitUntil("expiry", TIMEOUT, () -> venue.getStartOffset() > 0);

    // The delay beyond the age is at most one checkpoint interval and three steps of 2 s.
    assertThat(delay.plusSeconds(20)).isBetween(ofSeconds(32), ofSeconds(43));
    StreamDescription stream =
        venue.waitForResult(venue.client.getAdmin().describeStreamAsync(STREAM));
    assertThat(stream.startOffset()).isEqualTo(10);
    assertThat(stream.retention()).contains(ofSeconds(32));
    assertThat(venue.readRecords(10)).isEqualTo(listRecords("old", 10, 20));
    assertThat(venue.getExpiryMessage(() -> venue.readRecords(9)))
        .isEqualTo("offset 9 has expired: the first retained offset of stream \"orders\" is 10");
  }

  @Test
  void leavesOnlyACheckpointOfAnIdleStream() {
    venue.appendObjects(producer, 2);
    restartBrokers();

    venue.expireAllRecords();

    assertThat(venue.listKeys())
        .singleElement()
        .matches(key -> key.start().offset() == 20 && key.end().index() == key.start().index() + 1);
    assertThat(venue.getObjects().keySet()).filteredOn(key -> key.contains("/streams/")).hasSize(1);
    assertThat(venue.verifyBucket().getFirst().problems()).isEmpty();
    venue.appendRecords(producer, 1);
    assertThat(venue.readRecords(20)).containsExactly("old 20");
  }

  @Test
  void deletesAnObjectThatContinuesAfterTheCheckpointOfItsLastRecord() {
    venue.setRetention(ofSeconds(1));
    venue.appendRecords(producer, 10);
    // These entries cause a checkpoint that has all records before it, and that ends no object.
    for (int index = 0; index < 300; index++) {
      venue.openProducer("gateway");
    }

    cluster.waitUntil("expiry", TIMEOUT, () -> venue.getStartOffset() == 10);
    // An idle stream's start keeps moving, and each move has more objects for a moment.
    cluster.waitUntil(
        "the deletion",
        ofSeconds(10),
        () -> venue.listKeys().size() == 1 && venue.listKeys().getFirst().start().offset() > 0);

    assertThat(venue.listKeys()).singleElement().matches(key -> key.start().offset() == 10);
    assertThat(venue.verifyBucket().getFirst().problems()).isEmpty();
    cluster.runFor(ofSeconds(10));
    cluster.waitUntil("the next deletion", ofSeconds(2), () -> venue.listKeys().size() == 1);
    assertThat(venue.listKeys()).singleElement().matches(key -> key.start().offset() == 10);
    assertThat(venue.verifyBucket().getFirst().problems()).isEmpty();
  }

  @Test
  void expiresNothingWhenEveryClockStepsForward() {
    venue.setRetention(ofSeconds(30));
    venue.appendObjects(producer, 1);

    for (int round = 0; round < 3; round++) {
      for (Host host : cluster.getHosts()) {
        host.getEventLoop().shiftWallClock(TimeUnit.DAYS.toMicros(3650));
      }
      cluster.runFor(ofSeconds(5));
      restartBrokers();
    }

    assertThat(venue.readRecords(0)).isEqualTo(listRecords("old", 0, 10));
    cluster.waitUntil("expiry", TIMEOUT, () -> venue.getStartOffset() == 10);
  }

  @Test
  void keepsWhatHasNotExpiredWhenTheLimitIsRaisedOrCleared() {
    venue.appendObjects(producer, 1);
    venue.setRetention(ofSeconds(4));
    cluster.runFor(ofSeconds(3));
    venue.setRetention(ofSeconds(16));
    cluster.runFor(ofSeconds(12));
    venue.waitForResult(venue.client.getAdmin().clearRetentionAsync(STREAM));
    cluster.runFor(ofSeconds(20));

    assertThat(venue.readRecords(0)).isEqualTo(listRecords("old", 0, 10));
  }

  @Test
  void answersAnOutcomeQueryOnlyIfItIsCertain() {
    long firstEpoch = producer.getInitialPosition().producerEpoch();
    venue.appendRecords(producer, 2);
    Producer newest = producer;
    for (int index = 0; index < 5; index++) {
      newest = venue.openProducer("gateway");
    }
    long newestEpoch = newest.getInitialPosition().producerEpoch();
    venue.appendRecords(newest, 2);
    venue.expireAllRecords();
    venue.appendRecords(newest, 1);

    assertThat(venue.getExpiryMessage(() -> getOutcome(firstEpoch, 2)))
        .contains("cannot be determined", "is 4");
    assertThat(venue.getExpiryMessage(() -> getOutcome(firstEpoch, 3)))
        .contains("cannot be determined");
    assertThat(venue.getExpiryMessage(() -> getOutcome(newestEpoch, 4))).contains("was committed");
    assertThat(getOutcome(newestEpoch, 5)).isEqualTo(new AppendResult.Committed(4));
    assertThat(getOutcome(newestEpoch, 6)).isInstanceOf(AppendResult.Rejected.class);
  }

  @Test
  void failsAReaderWhoseNextObjectExpiresWhileItWaits() {
    venue.appendObjects(producer, 2);
    venue.waitForResult(venue.client.getAdmin().moveStreamAsync(STREAM, "broker-a1"));
    var broker = cluster.getServer("broker-b1");
    cluster.getNetworkFaults().cutBothWays(venue.clientHost::equals, host -> !host.equals(broker));
    broker.getObjectStoreClient().setPartitioned(true);
    StreamReader reader = venue.openReader(10);
    cluster.runFor(ofSeconds(2));
    venue.appendObjects(producer, 1);

    venue.expireAllRecords();

    assertThat(venue.getExpiryMessage(() -> venue.readRecords(reader)))
        .startsWith("offset 10 has expired");
  }

  @Test
  void startsAtATimeOnlyIfNoLaterRecordHasExpired() {
    Instant before = getTime();
    venue.appendRecords(producer, 10);
    venue.expireAllRecords();
    Instant after = getTime();
    venue.appendObjects(producer, 1);

    assertThat(venue.getExpiryMessage(() -> openReader(ReaderOptions.fromTime(before))))
        .contains("is 10");
    assertThat(venue.readRecords(openReader(ReaderOptions.fromTime(after).withProducerEvents())))
        .isEqualTo(listRecords("old", 10, 20));
  }

  @Test
  void startsAtATimeAfterTheLastExpiredRecordOfAnIdleStream() {
    venue.setRetention(ofSeconds(1));
    venue.appendRecords(producer, 1);
    cluster.waitUntil("expiry", TIMEOUT, () -> venue.getStartOffset() == 1);
    Instant startTime = getTime();
    cluster.runFor(ofSeconds(20));
    venue.waitForResult(venue.client.getAdmin().clearRetentionAsync(STREAM));
    venue.appendRecords(producer, 1);

    assertThat(venue.readRecords(openReader(ReaderOptions.fromTime(startTime))))
        .containsExactly("old 1");
  }

  @Test
  void datesTheLastExpiredRecordAcrossOwnersAndARestore() {
    venue.appendRecords(producer, 1);
    Instant earlierTime = getTime();
    cluster.runFor(ofSeconds(1));
    venue.appendRecords(producer, 1);
    Instant laterTime = getTime();
    venue.restartBrokers();
    venue.setRetention(ofSeconds(1));
    cluster.runFor(ofSeconds(20));
    ArchiveCluster restored = venue.restoreAs("new", GapPolicy.FAIL);
    restored.cluster.runFor(ofSeconds(40));
    restored.setRetention(ofSeconds(1));
    restored.cluster.runFor(ofSeconds(20));

    restored.getExpiryMessage(
        () ->
            restored.waitForResult(
                restored.client.openReaderAsync(STREAM, ReaderOptions.fromTime(earlierTime))));
    assertThat(
            restored
                .waitForResult(
                    restored.client.openReaderAsync(STREAM, ReaderOptions.fromTime(laterTime)))
                .getNextOffset())
        .isEqualTo(2);
  }

  @Test
  void continuesAProducerWhoseUnknownWriteHasExpired() {
    CompletableFuture<AppendResult> result = producer.appendRecordAsync(new byte[1]);
    cluster.getSimulator().runFor(Duration.ofNanos(200_000));
    venue.clientHost.setPaused(true);
    var admin = cluster.startClient("a").getClient().getAdmin();
    venue.waitForResult(admin.setRetentionAsync(STREAM, ofSeconds(1)));
    cluster.waitUntil("expiry", TIMEOUT, () -> venue.getStartOffset() == 1);
    cluster.getNetwork().closeSockets(venue.clientHost.getEventLoop());
    venue.clientHost.setPaused(false);

    var unknown = (AppendResult.Unknown) venue.waitForResult(result);

    assertThat(venue.getExpiryMessage(() -> venue.waitForResult(unknown.outcome())))
        .contains("getAppendOutcome");

    venue.appendRecords(producer, 1);
  }

  @Test
  void deletesAnExpiredObjectWhoseUploadArrivesLate() {
    venue.appendObjects(producer, 2);
    ObjectKey key = venue.listKeys().getFirst();
    byte[] content = venue.getObjects().get(key.toString());
    venue.expireAllRecords();

    venue.getObjects().put(key.toString(), content);

    assertThat(venue.verifyBucket().getFirst().problems()).isEmpty();
    cluster.waitUntil("the deletion", TIMEOUT, () -> !venue.listKeys().contains(key));
  }

  @Test
  void deletesTheObjectsOfADeletedStreamAndNoOthers() {
    venue.createStream("trades");
    Producer other = venue.waitForResult(venue.client.openProducerAsync("trades", "matcher"));
    venue.waitForResult(other.appendRecordAsync(new byte[1]));
    venue.appendObjects(producer, 2);
    Map<String, byte[]> objects = Map.copyOf(venue.getObjects());

    venue.waitForResult(venue.client.getAdmin().deleteStreamAsync(STREAM));
    cluster.runFor(ofSeconds(2));
    restartBrokers();
    cluster.waitUntil(
        "the confirmation",
        TIMEOUT,
        () ->
            cluster
                .getMetadata()
                .findDeletedStream(1)
                .orElseThrow()
                .attributes()
                .contains(new Deleted(/* objectDeletionPending= */ false)));

    assertThat(venue.getObjects().keySet())
        .filteredOn(key -> key.contains("/0000000001"))
        .containsExactly(StreamDescriptor.formatTombstoneKey("old", 1));
    venue.getObjects().putAll(objects);
    assertThat(venue.verifyBucket())
        .singleElement()
        .matches(stream -> stream.name().equals("trades") && stream.endOffset() == 1);
  }

  private AppendResult.Outcome getOutcome(long producerEpoch, long sequence) {
    return venue.waitForResult(
        venue.client.getAppendOutcomeAsync(
            new WriteId(STREAM, producer.getStreamId(), "gateway", producerEpoch, sequence)));
  }

  private StreamReader openReader(ReaderOptions options) {
    return venue.waitForResult(venue.client.openReaderAsync(STREAM, options));
  }

  private Instant getTime() {
    return Instant.EPOCH.plusNanos(cluster.getTimeNanos());
  }

  private void restartBrokers() {
    cluster.getServers(Role.BROKER).forEach(Host::kill);
    cluster.getServers(Role.BROKER).forEach(Host::start);
  }
}
