package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static io.orderbus.simulation.archive.ArchiveCluster.TIMEOUT;
import static io.orderbus.simulation.archive.ArchiveCluster.listRecords;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.Producer;
import io.orderbus.client.ReaderOptions;
import io.orderbus.client.StreamReader;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.scenario.Operator;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The retained start can lie between the events at an offset and the record at that offset. */
final class ExpiredEventsTest {
  private final ArchiveCluster venue = new ArchiveCluster();
  private final SimulatedCluster cluster = venue.cluster;
  private final Operator operator = new Operator(cluster, "a");
  private final Producer producer = venue.openProducer("gateway");

  @Test
  void failsOnlyAReaderWithEventsAtOffsetZero() {
    expireAllEntries();
    venue.appendRecords(producer, 2);

    assertThat(venue.getExpiryMessage(() -> readWithEvents(ReaderOptions.fromOffset(0))))
        .startsWith("an event before offset 0 has expired");
    assertThat(venue.readRecords(0)).isEqualTo(listRecords("old", 0, 2));
    assertThat(readWithEvents(ReaderOptions.fromOffset(1))).containsExactly("old 1");
  }

  @Test
  void failsAReaderAtACloseThatAnEarlierOwnerOrdered() {
    Producer other = venue.openProducer("other");
    venue.appendRecords(producer, 2);
    venue.waitForResult(other.closeAsync());
    cluster.runFor(ofSeconds(10));
    venue.restartBrokers();
    expireAllEntries();
    venue.appendRecords(producer, 1);

    assertThat(venue.getExpiryMessage(() -> readWithEvents(ReaderOptions.fromOffset(2))))
        .startsWith("an event before offset 2 has expired");
  }

  @Test
  void servesAStartOffsetThatHadNoEvents() {
    venue.appendRecords(producer, 2);
    expireAllEntries();
    venue.appendRecords(producer, 1);

    assertThat(venue.getStartOffset()).isEqualTo(2);
    assertThat(readWithEvents(ReaderOptions.fromOffset(2))).containsExactly("old 2");
  }

  @Test
  void resumesAReaderThatHasAllExpiredEvents() {
    StreamReader reader = openWithEvents(ReaderOptions.fromEnd());
    venue.clientHost.setPaused(true);
    cluster.getNetwork().closeSockets(venue.clientHost.getEventLoop());
    venue.waitForResult(cluster.startClient("a").getClient().getEndOffsetAsync(STREAM));
    expireAllEntries();
    venue.clientHost.setPaused(false);
    venue.appendRecords(producer, 1);

    assertThat(venue.readRecords(reader)).containsExactly("old 0");
  }

  @Test
  void failsAReaderFromATimeOnlyIfItPrecedesTheExpiredEvents() {
    expireAllEntries();
    Instant afterEvents = Instant.EPOCH.plusNanos(cluster.getTimeNanos());
    cluster.runFor(ofSeconds(1));
    venue.appendRecords(producer, 1);

    assertThat(readWithEvents(ReaderOptions.fromTime(afterEvents))).containsExactly("old 0");
    assertThat(venue.getExpiryMessage(() -> readWithEvents(ReaderOptions.fromTime(Instant.EPOCH))))
        .startsWith("an event before offset 0 has expired");
  }

  @Test
  void startsAReaderAtATimeBetweenTheLastEventAndTheRetainedCheckpoint() {
    cluster.runFor(ofSeconds(1));
    Instant afterEvents = Instant.EPOCH.plusNanos(cluster.getTimeNanos());
    expireAllEntries();
    venue.appendRecords(producer, 1);

    assertThat(readWithEvents(ReaderOptions.fromTime(afterEvents))).containsExactly("old 0");
  }

  private void expireAllEntries() {
    cluster.runFor(ofSeconds(10));
    operator.execute(admin -> admin.setRetentionAsync(STREAM, ofSeconds(1)));
    cluster.waitUntil(
        "expiry",
        TIMEOUT,
        () ->
            venue.getMetadata().getRetainedStart().index() == venue.getMetadata().offloadedIndex());
    operator.execute(admin -> admin.clearRetentionAsync(STREAM));
    cluster.runFor(ofSeconds(3));
  }

  private List<String> readWithEvents(ReaderOptions start) {
    return venue.readRecords(openWithEvents(start));
  }

  private StreamReader openWithEvents(ReaderOptions start) {
    return venue.waitForResult(venue.client.openReaderAsync(STREAM, start.withProducerEvents()));
  }
}
