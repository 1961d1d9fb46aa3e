package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.ObjectKey;
import io.orderbus.broker.recovery.BucketVerifier.StreamReport;
import io.orderbus.broker.role.BrokerTuning;
import io.orderbus.client.Producer;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.ServerHost;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The store refuses some uploads of entries, and serves all other requests. */
final class FailingUploadTest {
  private static final BrokerTuning SMALL_OBJECTS =
      new BrokerTuning(4 << 10, 4 << 10, ofSeconds(5), 1 << 20, 4096, 64 << 10, ofSeconds(10));

  private final ArchiveCluster venue =
      new ArchiveCluster(ClusterConfig.DEFAULT.withTuning(SMALL_OBJECTS));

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

  @Test
  void offloadsAStreamWhile31OthersOfItsBrokerCannotUpload() {
    verifyOffloadOnOneBroker(/* failingStreamCount= */ 31);
  }

  @Test
  @ExpectedToFail(
      value = "Each failing stream holds one of the broker's 32 upload buffers",
      withExceptions = AssertionError.class)
  void offloadsAStreamWhile32OthersOfItsBrokerCannotUpload() {
    verifyOffloadOnOneBroker(/* failingStreamCount= */ 32);
  }

  @Test
  @ExpectedToFail(
      value = "The bucket does not show the watermark. See journal/bug-verify-pending-upload.md.",
      withExceptions = AssertionError.class)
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

  private void verifyOffloadOnOneBroker(int failingStreamCount) {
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

    venue.appendRecords(producer, 10);
    venue.cluster.runFor(ofSeconds(30));

    assertThat(venue.getMetadata().offloadedOffset()).isEqualTo(20);
  }

  private void failUploadsOfOtherStreams() {
    venue.failRequests(
        (method, key) ->
            method.equals("put")
                && ObjectKey.parse(key).filter(parsed -> parsed.streamId() > 1).isPresent());
  }
}
