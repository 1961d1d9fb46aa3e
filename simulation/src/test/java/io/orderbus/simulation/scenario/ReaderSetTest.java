package io.orderbus.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.ReaderOptions;
import io.orderbus.client.ReaderSet;
import io.orderbus.client.ReaderSet.Order;
import io.orderbus.client.RecordHandler;
import io.orderbus.client.StreamReader;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One poll for many streams, in the order of arrival or of timestamps. */
final class ReaderSetTest {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final ReaderOptions OPTIONS =
      ReaderOptions.fromOffset(0).withWatermarkInterval(ofMillis(20));

  private final SimulatedCluster cluster = new SimulatedCluster(1, ClusterConfig.DEFAULT);
  private final List<StreamHistory> streams =
      IntStream.range(0, 6).mapToObj(index -> cluster.createStream("shard-" + index)).toList();
  private final ClientHost gateway = cluster.startClient("a");
  private final List<RecordingProducer> producers =
      streams.stream().map(stream -> gateway.openProducer(stream, "gateway")).toList();
  private final OrderbusClient client = cluster.startClient("b").getClient();

  @Test
  void mergesByTimestampThroughFailoversAndBesideAnIdleStream() {
    ReaderSet readers = client.createReaderSet(Order.TIMESTAMP);
    List<Long> timestamps = new ArrayList<>();
    addReaders(readers, (_, timestampMicros, _) -> timestamps.add(timestampMicros));
    for (int index = 1; index < producers.size(); index++) {
      producers.get(index).startLoad(ofMillis(7L * index * index), index, 20);
    }

    for (int index = 0; index < 3; index++) {
      ServerHost owner = cluster.getOwner(streams.get(index));
      owner.setPaused(true);
      pollFor(readers, ofSeconds(1));
      owner.setPaused(false);
      pollFor(readers, ofSeconds(2));
    }
    producers.forEach(RecordingProducer::stopLoad);
    pollFor(readers, ofMillis(100));

    assertThat(timestamps).isSorted().hasSizeGreaterThan(1000).hasSize(countRecords());
  }

  @Test
  void advancesTheWatermarkOfAnIdleStreamOnlyOnRequest() {
    cluster.runFor(ofSeconds(1));
    StreamReader plain = openReader(0, ReaderOptions.fromEnd());
    StreamReader advancing = openReader(1, OPTIONS);
    cluster.runFor(ofSeconds(1));
    long firstMicros = advancing.getWatermarkMicros();

    cluster.runFor(ofSeconds(1));

    assertThat(advancing.getWatermarkMicros() - firstMicros).isBetween(950_000L, 1_050_000L);
    assertThat(plain.getWatermarkMicros()).isEqualTo(Long.MIN_VALUE);
  }

  @Test
  void holdsTheWatermarkBehindARecordThatIsNotPolled() {
    StreamReader reader = openReader(0, OPTIONS);
    cluster.runFor(ofSeconds(1));
    producers.getFirst().append(1, 20);
    cluster.runFor(ofSeconds(1));
    long watermarkMicros = reader.getWatermarkMicros();

    int recordCount =
        reader.pollRecords(
            (_, timestampMicros, _) ->
                assertThat(timestampMicros).isGreaterThanOrEqualTo(watermarkMicros),
            1);

    assertThat(recordCount).isOne();
  }

  @Test
  void servesAQuietStreamBesideABacklog() {
    ReaderSet readers = client.createReaderSet(Order.ARRIVAL);
    List<String> names = new ArrayList<>();
    readers.addReader(openReader(0, OPTIONS), (_, _, _) -> names.add("busy"));
    readers.addReader(openReader(1, OPTIONS), (_, _, _) -> names.add("quiet"));
    producers.get(0).startLoad(ofMillis(5), 1, 20);
    cluster.runFor(ofSeconds(2));
    producers.get(1).append(1, 20);
    cluster.runFor(ofMillis(100));

    readers.pollRecords(3, Duration.ZERO);

    assertThat(names).containsExactly("busy", "quiet", "busy");
  }

  @ParameterizedTest
  @EnumSource(Order.class)
  void continuesWithoutAReaderThatHasFailed(Order order) {
    ReaderSet readers = client.createReaderSet(order);
    List<Long> offsets = new ArrayList<>();
    addReaders(readers, (offset, _, _) -> offsets.add(offset));
    cluster.expectEnd(streams.getFirst());
    cluster.waitForResult(
        "the deletion", ofSeconds(5), client.getAdmin().deleteStreamAsync("shard-0"));

    assertThatThrownBy(() -> pollFor(readers, ofSeconds(6)))
        .isInstanceOf(OrderbusException.class)
        .hasMessageContaining("shard-0");

    producers.getLast().append(2, 20);
    pollFor(readers, ofMillis(200));
    assertThat(offsets).containsExactly(0L, 1L);
  }

  @ParameterizedTest
  @EnumSource(Order.class)
  void redeliversARecordWhoseHandlerThrew(Order order) {
    ReaderSet readers = client.createReaderSet(order);
    List<Long> offsets = new ArrayList<>();
    addReaders(
        readers,
        (offset, _, _) -> {
          if (offsets.add(offset) && offsets.size() == 2) {
            throw new IllegalStateException("handler failure");
          }
        });
    cluster.runFor(ofSeconds(1));
    producers.getFirst().append(3, 20);

    assertThatThrownBy(() -> pollFor(readers, ofSeconds(1))).hasMessage("handler failure");
    pollFor(readers, ofMillis(1));

    assertThat(offsets).containsExactly(0L, 1L, 1L, 2L);
  }

  @ParameterizedTest
  @EnumSource(Order.class)
  void pollsWithoutAllocation(Order order) {
    ReaderSet readers = client.createReaderSet(order);
    addReaders(readers, (_, _, _) -> {});
    producers.forEach(producer -> producer.startLoad(ofMillis(5), 1, 20));
    pollFor(readers, ofSeconds(1));
    cluster.runFor(ofSeconds(2));

    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    int recordCount = readers.pollRecords(Integer.MAX_VALUE, Duration.ZERO);
    long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes() - startBytes;

    assertThat(recordCount).isGreaterThan(2000);
    assertThat(allocatedBytes).isLessThan(recordCount);
  }

  @ParameterizedTest
  @EnumSource(Order.class)
  void stopsWithinAnEntryAtAReaderThatItsHandlerRemoves(Order order) {
    ReaderSet readers = client.createReaderSet(order);
    StreamReader reader = openReader(0, OPTIONS);
    readers.addReader(reader, (_, _, _) -> readers.removeReader(reader));
    cluster.runFor(ofSeconds(1));
    producers.getFirst().append(3, 20);

    pollFor(readers, ofSeconds(1));

    assertThat(reader.getNextOffset()).isOne();
  }

  @Test
  void advancesTheWatermarkOfAReaderWithEventsBeyondTheEnd() {
    StreamReader reader =
        openReader(
            0,
            ReaderOptions.fromOffset(5).withProducerEvents().withWatermarkInterval(ofMillis(20)));

    cluster.runFor(ofSeconds(2));

    assertThat(reader.getWatermarkMicros()).isGreaterThan(cluster.getTimeNanos() / 1000 - 100_000);
  }

  @Test
  void refusesAReaderThatCouldStopTheMergeOrIsInAnotherSet() {
    ReaderSet readers = client.createReaderSet(Order.TIMESTAMP);
    StreamReader reader = openReader(0, OPTIONS);
    client.createReaderSet(Order.ARRIVAL).addReader(reader, (_, _, _) -> {});

    assertThatThrownBy(() -> readers.addReader(reader, (_, _, _) -> {}))
        .hasMessageContaining("already in a set");
    assertThatThrownBy(
            () -> readers.addReader(openReader(1, ReaderOptions.fromEnd()), (_, _, _) -> {}))
        .hasMessageContaining("withWatermarkInterval");
  }

  private void addReaders(ReaderSet readers, RecordHandler handler) {
    for (int index = 0; index < streams.size(); index++) {
      readers.addReader(openReader(index, OPTIONS), handler);
    }
  }

  private StreamReader openReader(int streamIndex, ReaderOptions options) {
    return cluster.waitForResult(
        "the open", ofSeconds(5), client.openReaderAsync("shard-" + streamIndex, options));
  }

  private void pollFor(ReaderSet readers, Duration duration) {
    for (int count = 0; count < duration.toMillis(); count++) {
      cluster.runFor(ofMillis(1));
      readers.pollRecords(1000, Duration.ZERO);
    }
  }

  private int countRecords() {
    return (int) streams.stream().mapToLong(StreamHistory::getKnownEndOffset).sum();
  }
}
