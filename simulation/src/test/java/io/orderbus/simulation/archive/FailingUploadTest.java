package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.ObjectKey;
import io.orderbus.broker.offline.BucketVerifier.StreamReport;
import io.orderbus.broker.role.BrokerTuning;
import io.orderbus.client.Producer;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.ServerHost;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The store refuses some uploads of entries, and serves all other requests. */
final class FailingUploadTest {
  private static final BrokerTuning SMALL_OBJECTS =
      new BrokerTuning(4 << 10, 4 << 10, ofSeconds(5), 1 << 20, 4096, 64 << 10, ofSeconds(10));

  private final ArchiveCluster venue =
      new ArchiveCluster(ClusterConfig.DEFAULT.withTuning(SMALL_OBJECTS));

  private int firstFailingStreamId = 2;
  private int failedUploadCount;

  /** Streams move away from a broker that cannot upload, so each broker gets several of them. */
  @Test
  void offloadsAStreamWhileOthersHaveABacklogThatCannotBeUploaded() {
    failUploadsOfOtherStreams();
    for (int index = 0; index < 12; index++) {
      String name = "throttled-" + index;
      venue.createStream(name);
      Producer producer = venue.waitForResult(venue.client.openProducerAsync(name, "gateway"));
      for (int count = 0; count < 40; count++) {
        venue.waitForResult(producer.appendRecordAsync(new byte[4 << 10]));
      }
    }
    venue.cluster.runFor(ofSeconds(5));

    venue.appendRecords(venue.openProducer("gateway"), 10);
    venue.cluster.runFor(ofSeconds(20));

    assertThat(venue.getMetadata().offloadedOffset()).isEqualTo(10);
  }

  /** Each broker passes the upload probe as soon as it has given up the refused streams. */
  @Test
  @ExpectedToFail(
      value =
          "Only an owner can upload a stream. See journal/bugs/refused-uploads-move-streams.md.",
      withExceptions = AssertionError.class)
  void movesStreamsRarelyWhileAllBrokersAreRefusedSomeUploads() {
    Producer producer = startFailingStreamsOnOneBroker(60);
    venue.cluster.getServers(Role.BROKER).get(1).start();
    venue.cluster.runFor(ofSeconds(45));
    List<StreamMetadata> streams = List.copyOf(venue.cluster.getMetadata().getStreams());

    venue.appendRecords(producer, 10);
    venue.cluster.runFor(ofSeconds(90));

    assertThat(venue.getMetadata().offloadedOffset()).isEqualTo(20);
    for (StreamMetadata stream : streams) {
      int epoch = venue.cluster.getMetadata().findStream(stream.streamId()).orElseThrow().epoch();
      assertThat(epoch - stream.epoch()).as("moves of %s", stream.name()).isLessThanOrEqualTo(3);
    }

    firstFailingStreamId = Integer.MAX_VALUE;
    venue.cluster.runFor(ofSeconds(15));

    assertThat(venue.cluster.getMetadata().getStreams())
        .allMatch(stream -> stream.offloadedOffset() > 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsOwnerOfAStreamWhileOthersOfItsBrokerCannotUpload(boolean isIdle) {
    Producer producer = startFailingStreamsOnOneBroker(60);
    venue.waitForResult(venue.client.getAdmin().moveStreamAsync(STREAM, venue.waitForOwnerId()));
    int epoch = venue.getMetadata().epoch();
    int refusedEpoch = getRefusedStream().epoch();
    venue.cluster.getServers(Role.BROKER).get(1).start();

    // Any upload can end the broker's period of failure, so the interval exceeds its 8 s.
    for (int round = 0; round < 2; round++) {
      if (!isIdle) {
        venue.appendRecords(producer, 5);
      }
      venue.cluster.runFor(ofSeconds(20));
    }

    assertThat(getRefusedStream().epoch()).isGreaterThan(refusedEpoch);
    assertThat(venue.getMetadata().epoch()).isEqualTo(epoch);
    firstFailingStreamId = Integer.MAX_VALUE;
    venue.cluster.runFor(ofSeconds(15));
    assertThat(venue.getMetadata().offloadedOffset()).isEqualTo(isIdle ? 10 : 20);
    assertThat(venue.cluster.getMetadata().getStreams())
        .allMatch(stream -> stream.offloadedOffset() > 0);
  }

  @Test
  void returnsStreamsToEarlierOwnerThatCanUploadAgain() {
    startFailingStreamsOnOneBroker(60);
    venue.cluster.getServers(Role.BROKER).get(1).start();
    venue.cluster.runFor(ofSeconds(85));
    String ownerId = getRefusedStream().ownerId();

    venue.cluster.getServer(ownerId).getObjectStoreClient().setPartitioned(true);
    firstFailingStreamId = Integer.MAX_VALUE;

    venue.cluster.waitUntil(
        "the offload", ofSeconds(20), () -> getRefusedStream().offloadedOffset() > 0);
  }

  @Test
  @ExpectedToFail(
      value = "Any upload ends a broker's failure. See journal/bugs/busy-stream-hides-refusal.md.",
      withExceptions = AssertionError.class)
  void movesAStreamThatOnlyItsOwnerCannotUploadBesideABusyStream() {
    String brokerId = venue.cluster.getServers(Role.BROKER).getFirst().getName();
    venue.createStream("refused-0");
    int refusedId = getRefusedStream().streamId();
    venue.failRequests(
        (method, key) ->
            method.equals("put")
                && ObjectKey.parse(key).filter(parsed -> parsed.streamId() == refusedId).isPresent()
                && getRefusedStream().ownerId().equals(brokerId));
    for (String name : List.of(STREAM, "refused-0")) {
      venue.waitForResult(venue.client.getAdmin().moveStreamAsync(name, brokerId));
    }
    venue.cluster.runFor(ofSeconds(1));
    Producer producer = venue.openProducer("gateway");
    Producer refused = venue.waitForResult(venue.client.openProducerAsync("refused-0", "gateway"));
    venue.waitForResult(refused.appendRecordAsync(new byte[1]));

    for (int second = 0; second < 30; second++) {
      venue.waitForResult(producer.appendRecordAsync(new byte[4 << 10]));
      venue.cluster.runFor(ofSeconds(1));
    }

    assertThat(getRefusedStream().offloadedOffset()).as("offloaded offset").isEqualTo(1);
  }

  /** Each of the 40 assessments takes one of the broker's 32 upload buffers. */
  @Test
  void assessesALossWhileOtherAssessmentsOfItsBrokerCannotUpload() {
    Producer producer = startFailingStreamsOnOneBroker(40);
    venue.appendRecords(producer, 10);
    ServerHost broker = venue.cluster.getServers(Role.BROKER).getFirst();
    broker.kill();
    for (ServerHost target : venue.cluster.getServers(Role.STORAGE).subList(0, 2)) {
      target.replaceMachine();
      target.start();
    }
    broker.start();
    venue.cluster.runFor(ofSeconds(5));
    for (int index = 0; index < 40; index++) {
      venue.waitForResult(venue.client.getAdmin().acceptDataLossAsync("refused-" + index));
    }
    venue.cluster.runFor(ofSeconds(5));

    venue.waitForResult(venue.client.getAdmin().acceptDataLossAsync(STREAM));

    venue.cluster.waitUntil(
        "the takeover", ofSeconds(20), () -> venue.getMetadata().isTakeoverComplete());
    assertThat(venue.readRecords(0)).isEqualTo(ArchiveCluster.listRecords("old", 0, 20));

    firstFailingStreamId = Integer.MAX_VALUE;
    venue.cluster.runFor(ofSeconds(15));

    assertThat(venue.waitForResult(venue.client.getAdmin().listStreamsAsync()))
        .filteredOn(stream -> !stream.name().equals(STREAM))
        .hasSize(40)
        .allMatch(
            stream -> stream.takeoverComplete() && stream.resumedOffsets().equals(List.of(1L)));
  }

  /** A broker has 32 upload buffers. */
  @ParameterizedTest
  @ValueSource(ints = {31, 32, 100})
  void offloadsAStreamWhileOthersOfItsBrokerCannotUpload(int failingStreamCount) {
    Producer producer = startFailingStreamsOnOneBroker(failingStreamCount);

    venue.appendRecords(producer, 10);
    venue.cluster.runFor(ofSeconds(30));

    assertThat(venue.getMetadata().offloadedOffset()).isEqualTo(20);
  }

  @Test
  void offloadsAStreamThatHasFailedWhileOthersStillFail() {
    Producer producer = startFailingStreamsOnOneBroker(40);
    firstFailingStreamId = 1;
    venue.appendRecords(producer, 10);
    venue.cluster.runFor(ofMinutes(2));

    firstFailingStreamId = 2;
    venue.cluster.runFor(ofSeconds(70));

    assertThat(venue.getMetadata().offloadedOffset()).isEqualTo(20);
  }

  /** Each exchange reads an object from the targets, and starts its retries at 50 ms again. */
  @Test
  void exchangesBuffersRarelyDuringAnOutageAndOffloadsAllAfterIt() {
    Producer producer = startFailingStreamsOnOneBroker(64);
    venue.cluster.runFor(ofSeconds(60));
    firstFailingStreamId = 1;
    failedUploadCount = 0;
    venue.appendRecords(producer, 10);
    venue.cluster.runFor(ofMinutes(2));
    // Without exchanges, each buffer makes one attempt in 1.2 s.
    assertThat(failedUploadCount).isBetween(32, 32 * 120 * 3 / 2);

    firstFailingStreamId = Integer.MAX_VALUE;
    venue.cluster.runFor(ofSeconds(10));

    assertThat(venue.waitForResult(venue.client.getAdmin().listStreamsAsync()))
        .hasSize(65)
        .allMatch(stream -> stream.offloadedOffset() > 0);
    assertThat(venue.getMetadata().offloadedOffset()).isEqualTo(20);
  }

  @Test
  void reportsNoGapAboveTheWatermark() {
    Producer producer = venue.openProducer("gateway");
    venue.appendObjects(producer, 1);
    venue.failRequests(
        (method, key) ->
            method.equals("put")
                && ObjectKey.parse(key).filter(parsed -> parsed.end().offset() == 20).isPresent());
    venue.waitForResult(venue.client.getAdmin().moveStreamAsync(STREAM, venue.waitForOwnerId()));
    for (int round = 0; round < 2; round++) {
      venue.appendRecords(producer, 10);
      venue.cluster.runFor(ofSeconds(7));
    }

    assertThat(venue.verifyBucket()).flatMap(StreamReport::problems).isEmpty();
  }

  private StreamMetadata getRefusedStream() {
    return venue.cluster.getMetadata().findStream("refused-0").orElseThrow();
  }

  private Producer startFailingStreamsOnOneBroker(int failingStreamCount) {
    Producer producer = venue.openProducer("gateway");
    venue.appendObjects(producer, 1);
    failUploadsOfOtherStreams();
    venue.cluster.getServers(Role.BROKER).stream().skip(1).forEach(ServerHost::kill);
    venue.cluster.runFor(ofSeconds(5));
    for (int index = 0; index < failingStreamCount; index++) {
      String name = "refused-" + index;
      venue.createStream(name);
      Producer refused = venue.waitForResult(venue.client.openProducerAsync(name, "gateway"));
      venue.waitForResult(refused.appendRecordAsync(new byte[1]));
    }
    venue.cluster.runFor(ofSeconds(10));
    return producer;
  }

  private void failUploadsOfOtherStreams() {
    venue.failRequests(
        (method, key) -> {
          boolean isFailing =
              method.equals("put")
                  && ObjectKey.parse(key)
                      .filter(parsed -> parsed.streamId() >= firstFailingStreamId)
                      .isPresent();
          failedUploadCount += isFailing ? 1 : 0;
          return isFailing;
        });
  }
}
