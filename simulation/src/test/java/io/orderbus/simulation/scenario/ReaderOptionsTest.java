package io.orderbus.simulation.scenario;

import static io.orderbus.protocol.metadata.Role.BROKER;
import static io.orderbus.simulation.scenario.LoadedCluster.RECORD_BYTES;
import static io.orderbus.simulation.scenario.LoadedCluster.RESUME_LIMIT;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.InMemoryObjectStore;
import io.orderbus.client.ProducerEvent;
import io.orderbus.client.ReaderOptions;
import io.orderbus.client.StreamReader;
import io.orderbus.client.internal.DefaultClient;
import io.orderbus.protocol.log.RecordReader;
import io.orderbus.protocol.message.ClientMessage.Deliver;
import io.orderbus.protocol.message.ClientMessage.Subscribe;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.cluster.TracingReader;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.simulation.history.Write;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Filters, seeks and the reader's state. The final check compares each reader with a replay. */
final class ReaderOptionsTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, ClusterConfig.DEFAULT);
  private final StreamHistory stream = cluster.createStream("orders");
  private final RecordingProducer producer =
      cluster.startClient("a").openProducer(stream, "matcher").enableTags();
  private final ClientHost client = cluster.startClient("b");

  @AfterEach
  void verifyHistories() {
    cluster.getNetworkFaults().healAll();
    cluster.getObjectStore().setFault(InMemoryObjectStore.Fault.NONE, 0);
    cluster.verifyHistories();
  }

  @Test
  void sendsOnlyTheTaggedRecordsFromEveryTierAndBroker() {
    Set<Long> transmittedTags = new TreeSet<>();
    RecordReader records = new RecordReader();
    cluster
        .getNetwork()
        .addObserver(
            (_, destination, message) -> {
              if (message instanceof Deliver deliver && destination.equals(client.getName())) {
                for (records.reset(deliver.entry()); records.nextRecord(); ) {
                  transmittedTags.add(records.getTag());
                }
              }
            });
    TracingReader tail = client.openReader(stream, ReaderOptions.fromOffset(0).withTags(2));
    producer.startLoad(ofMillis(10), 6, RECORD_BYTES);
    cluster.runFor(ofSeconds(7));
    cluster.getServer("broker-b1").kill();
    cluster.runFor(ofSeconds(1));
    cluster.getServers(BROKER).forEach(LoadedCluster::restartHost);
    TracingReader cold = client.openReader(stream, ReaderOptions.fromOffset(0).withTags(2));
    cluster.runFor(ofSeconds(2));
    stopLoad();

    cluster.waitUntil("both catch up", RESUME_LIMIT, () -> tail.isCaughtUp() && cold.isCaughtUp());
    assertThat(cluster.getObjectStore().getGetCount()).isPositive();
    assertThat(transmittedTags).containsExactly(2L);
    assertThat(cold.getTrace().getRecordOffsets())
        .hasSizeGreaterThan(1000)
        .isEqualTo(tail.getTrace().getRecordOffsets());
  }

  @Test
  void resumesWithoutTheObjectStoreAfterLongSilence() {
    producer.startLoad(ofMillis(10), 1, RECORD_BYTES);
    TracingReader reader =
        client.openReader(
            stream, ReaderOptions.fromOffset(0).withTags(Write.TAG_COUNT).withProducerEvents());
    cluster.runFor(ofSeconds(2));
    stopLoad();
    waitForOffload();
    assertThat(reader.getReader().getNextOffset()).isEqualTo(stream.getKnownEndOffset());

    cluster.getObjectStore().setFault(InMemoryObjectStore.Fault.HANG, 1);
    cluster.getServers(BROKER).forEach(LoadedCluster::restartHost);
    cluster.runFor(ofSeconds(2));
    producer.close();

    cluster.waitUntil(
        "the close event", RESUME_LIMIT, () -> reader.getTrace().getEvents().getLast().isClose());
  }

  @Test
  void seeksInEveryTierAndToRecentTimesWithoutTheObjectStore() {
    producer.startLoad(ofMillis(10), 2, RECORD_BYTES);
    client.openReader(stream, ReaderOptions.fromOffset(0));
    cluster.runFor(ofSeconds(7));
    cluster.getObjectStore().setFault(InMemoryObjectStore.Fault.HANG, 1);
    cluster.getServers(BROKER).forEach(LoadedCluster::restartHost);
    cluster.runFor(ofSeconds(2));
    List<Long> timestamps = List.copyOf(stream.getKnownTimestampsMicros());

    // The first is in memory, the second on the targets, and the third offloaded.
    TracingReader cached = openAt(timestamps.get(timestamps.size() - 10));
    TracingReader stored = openAt(timestamps.get(600));
    TracingReader cold = openAt(timestamps.get(100));
    stopLoad();
    cluster.waitUntil(
        "the recent seeks", ofSeconds(1), () -> cached.isCaughtUp() && stored.isCaughtUp());
    assertThat(cold.getReader()).isNull();

    cluster.runFor(ofSeconds(12));
    cluster.getObjectStore().setFault(InMemoryObjectStore.Fault.NONE, 0);
    cluster.waitUntil("the cold seek", ofSeconds(10), cold::isCaughtUp);
    assertThat(cold.getTrace().getStartOffset()).isEqualTo(200);
  }

  @Test
  void waitsForAFutureTime() {
    producer.startLoad(ofMillis(10), 1, RECORD_BYTES);
    TracingReader reader =
        openAt(cluster.getOwner(stream).getEventLoop().getWallTimeMicros() + 1_000_000);
    cluster.runFor(ofMillis(900));
    assertThat(reader.getReader().getNextOffset()).isPositive();
    assertThat(reader.getTrace().getRecordOffsets()).isEmpty();

    cluster.runFor(ofMillis(200));
    assertThat(reader.getTrace().getRecordOffsets()).isNotEmpty();
  }

  @Test
  void startsAtTheEndWithoutEarlierEvents() {
    cluster.waitUntil("the producer opens", RESUME_LIMIT, producer::isOpen);
    TracingReader reader = client.openReader(stream, ReaderOptions.fromEnd().withProducerEvents());
    cluster.waitUntil("the reader opens", RESUME_LIMIT, () -> reader.getReader() != null);
    producer.close();
    cluster.runFor(ofMillis(100));

    assertThat(reader.getTrace().getEvents())
        .map(ProducerEvent::type)
        .containsExactly(ProducerEvent.Type.CLOSED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b", "c"})
  void tellsAnIdleStreamFromAPartition(String zone) {
    TracingReader reader = cluster.startClient(zone).openReader(stream, ReaderOptions.fromEnd());
    cluster.waitUntil("the reader connects", RESUME_LIMIT, reader::isCaughtUp);
    assertThat(cluster.runUntil(() -> !reader.isCaughtUp(), ofSeconds(12)))
        .as("a change of state while idle")
        .isFalse();

    cluster.getNetworkFaults().isolateZone(zone);
    cluster.waitUntil(
        "the reader notices",
        ofSeconds(1),
        () -> getState(reader) == StreamReader.State.DISCONNECTED);
    assertThat(
            cluster.runUntil(
                () -> getState(reader) != StreamReader.State.DISCONNECTED, ofSeconds(3)))
        .isFalse();

    cluster.getNetworkFaults().healAll();
    cluster.waitUntil("the reader reconnects", RESUME_LIMIT, reader::isCaughtUp);
  }

  @Test
  void reportsTheLagOfAReaderThatIsNotPolled() {
    TracingReader reader =
        client.openReader(stream, ReaderOptions.fromOffset(0)).setPollRate(Duration.ofHours(1), 1);
    producer.startLoad(ofMillis(10), 4, 4 << 10);
    cluster.runFor(ofSeconds(3));
    stopLoad();

    assertThat(getState(reader)).isEqualTo(StreamReader.State.BEHIND);
    assertThat(reader.getReader().getKnownEndOffset())
        .isGreaterThan(1000)
        .isEqualTo(stream.getKnownEndOffset());
  }

  @Test
  void survivesSubscriptionsWhoseIndexAndOffsetDisagree() {
    producer.startLoad(ofMillis(10), 1, RECORD_BYTES);
    cluster.runFor(ofSeconds(7));
    LoadedCluster.restartHost(cluster.getServer("broker-b1"));
    cluster.runFor(ofSeconds(1));
    int streamId = cluster.getMetadata(stream).streamId();
    for (long index : List.of(1L, 100L, 600L, 790L, Long.MAX_VALUE)) {
      for (long offset : List.of(0L, 333L, Long.MAX_VALUE)) {
        new RawConnection(cluster, client, DefaultClient.IDENTITY, cluster.getServer("broker-b1"))
            .send(new Subscribe(1, streamId, 0, offset, 1 << 20, List.of(1L), true, index));
      }
    }
    cluster.runFor(ofSeconds(1));

    assertThat(producer.hasAckSince(cluster.getTimeNanos() - ofMillis(50).toNanos())).isTrue();
  }

  private TracingReader openAt(long timestampMicros) {
    return client.openReader(
        stream, ReaderOptions.fromTime(Instant.EPOCH.plus(timestampMicros, ChronoUnit.MICROS)));
  }

  private void stopLoad() {
    producer.stopLoad();
    cluster.runFor(ofMillis(100));
  }

  private void waitForOffload() {
    cluster.runFor(ofSeconds(12));
    assertThat(cluster.getMetadata(stream).offloadedOffset()).isEqualTo(stream.getKnownEndOffset());
  }

  private static StreamReader.State getState(TracingReader reader) {
    return reader.getReader().getState();
  }
}
