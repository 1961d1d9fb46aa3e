package io.orderbus.simulation.scenario;

import static io.orderbus.protocol.metadata.Role.BROKER;
import static io.orderbus.simulation.scenario.LoadedCluster.RECORD_BYTES;
import static io.orderbus.simulation.scenario.LoadedCluster.RESUME_LIMIT;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.InMemoryObjectStore;
import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.SyntheticHistory;
import io.orderbus.client.ReaderOptions;
import io.orderbus.client.StreamReader;
import io.orderbus.protocol.codec.Codec;
import io.orderbus.protocol.log.Checkpoint;
import io.orderbus.protocol.message.ClientMessage.Deliver;
import io.orderbus.protocol.metadata.StreamAttribute.BucketGeneration;
import io.orderbus.protocol.metadata.StreamAttribute.RecordedBucket;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Seeks in a generated history, at 50 to 200 ms a request. Prints the figures of docs/client.md.
 */
final class LongHistoryTest {
  private static final int FIVE_YEARS = 1826;
  private static final int MAX_OFFSET_SEEK_REQUESTS = 4;
  private static final int SEEK_COUNT = Integer.getInteger("seekCount", 6);

  private final SimulatedCluster cluster = new SimulatedCluster(1, ClusterConfig.DEFAULT);
  private final StreamHistory stream = cluster.createStream("orders");
  private final InMemoryObjectStore store = cluster.getObjectStore();
  private final ClientHost client = cluster.startClient("b");
  private final SplittableRandom random = new SplittableRandom(1);
  private SyntheticHistory history;
  private int requestCount;

  /** The request count at the first delivery since it was last cleared. Prefetching follows. */
  private Integer deliveryRequestCount;

  @ParameterizedTest
  @ValueSource(ints = {1, 30, FIVE_YEARS})
  void seeksByOffsetWithOneListing(int dayCount) {
    createHistory(dayCount);
    long[] offsets = random.longs(SEEK_COUNT, 0, history.getEnd().offset()).toArray();

    long maxRequestCount =
        measureSeeks(
            "offset", offsets, offset -> measureSeekTime(ReaderOptions.fromOffset(offset), offset));

    // A listing, the object, and the prefetch of two more.
    assertThat(maxRequestCount).isLessThanOrEqualTo(MAX_OFFSET_SEEK_REQUESTS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 30, FIVE_YEARS})
  void seeksByTimeWithLogarithmicRequests(int dayCount) {
    createHistory(dayCount);
    long firstMicros = history.getTimestampMicros(0);
    long lastMicros = history.getTimestampMicros(history.getEnd().offset() - 1);
    // Half are the times of records. Most of the others fall in a night or a weekend.
    long[] times =
        LongStream.concat(
                random
                    .longs(SEEK_COUNT / 2, 0, history.getEnd().offset())
                    .map(history::getTimestampMicros),
                random.longs(SEEK_COUNT / 2, firstMicros, lastMicros))
            .toArray();

    long maxRequestCount = measureSeeks("time", times, this::seekTime);

    // Each round has 32 requests, and leaves at most a 16th of the range. Then come up to
    // three reads that confirm the result, and the reader's own.
    double roundCount = Math.ceil(Math.log((double) history.getObjectCount()) / Math.log(16)) + 1;
    assertThat(maxRequestCount)
        .isLessThanOrEqualTo(32 * (long) roundCount + 4 * MAX_OFFSET_SEEK_REQUESTS);
  }

  @Test
  void seeksToBothEndsAndThroughFailingRequests() {
    createHistory(FIVE_YEARS);
    seekTime(0);
    seekTime(history.getTimestampMicros(0));
    seekTime(history.getTimestampMicros(0) + 1);
    seekTime(history.getTimestampMicros(history.getEnd().offset() - 1));
    store.setFault(InMemoryObjectStore.Fault.FAIL, 0.2);
    random
        .longs(5, 0, history.getEnd().offset())
        .map(history::getTimestampMicros)
        .forEach(this::seekTime);
  }

  @Test
  void keepsNoStateThatGrowsWithTheHistory() {
    Codec<StreamMetadata> codec = Codec.of(StreamMetadata.class);
    cluster.waitUntil(
        "the bucket is recorded",
        ofSeconds(5),
        () -> cluster.getMetadata(stream).findAttribute(RecordedBucket.class).isPresent());
    int emptyStreamBytes = codec.encode(cluster.getMetadata(stream)).readableBytes();
    createHistory(FIVE_YEARS);
    cluster.getServers(BROKER).forEach(this::countRequests);
    cluster.getServers(BROKER).forEach(LoadedCluster::restartHost);
    RecordingProducer producer =
        client.openProducer(stream, "gateway").startLoad(ofMillis(10), 1, RECORD_BYTES);
    cluster.runFor(ofSeconds(15));

    assertThat(requestCount)
        .as("all requests, with the checks of the bucket, at 3 a second for each broker")
        .isBetween(1, 3 * 15 * 3);
    assertThat(history.getObjectCount()).isGreaterThan(400_000_000);
    assertThat(producer.hasAckSince(0)).isTrue();
    assertThat(store.getListCount()).as("listings without a cold reader").isZero();
    assertThat(store.getFullPageListCount() + store.getProvenListCount())
        .as("listings of 1000 keys, at one for each step of the two scans and each new object")
        .isBetween(1, 15 + 15 / 4 + store.getObjects().tailMap(cluster.getClusterId()).size());
    assertThat(store.getGetCount())
        .as("downloads, at one for each 4 s of the scan")
        .isLessThanOrEqualTo(3);
    // The first offload adds the generation, which has a fixed size.
    assertThat(
            codec
                .encode(cluster.getMetadata(stream).withoutAttribute(BucketGeneration.class, 1))
                .readableBytes())
        .isEqualTo(emptyStreamBytes);
  }

  private void countRequests(ServerHost broker) {
    broker.setObjectStoreRouter(
        target ->
            (ObjectStore)
                Proxy.newProxyInstance(
                    ObjectStore.class.getClassLoader(),
                    new Class<?>[] {ObjectStore.class},
                    (_, method, arguments) -> {
                      requestCount += arguments == null ? 0 : 1;
                      return method.invoke(target, arguments);
                    }));
  }

  private void createHistory(int dayCount) {
    // A cluster cannot claim a prefix that has objects.
    cluster.waitUntil(
        "the claim",
        ofSeconds(5),
        () ->
            store.getObjects().keySet().stream().anyMatch(key -> key.startsWith(".incarnations/")));
    history =
        new SyntheticHistory(
            ServerHost.CLUSTER_ID, cluster.getMetadata(stream).streamId(), dayCount);
    store.setGeneratedObjects(history);
    cluster
        .getNetwork()
        .addObserver(
            (_, _, message) -> {
              if (message instanceof Deliver && deliveryRequestCount == null) {
                deliveryRequestCount = countRequests();
              }
            });
    long lastMicros = history.getTimestampMicros(history.getEnd().offset() - 1);
    LogSkip.skipLogTo(cluster, stream, history.getEnd(), lastMicros, new Checkpoint(List.of()));
  }

  private Duration seekTime(long timestampMicros) {
    Instant time = Instant.EPOCH.plus(timestampMicros, ChronoUnit.MICROS);
    return measureSeekTime(ReaderOptions.fromTime(time), history.findOffset(timestampMicros));
  }

  /** Returns the time from the open to the first record. */
  private Duration measureSeekTime(ReaderOptions start, long expectedOffset) {
    long startNanos = cluster.getTimeNanos();
    List<Long> fields = new ArrayList<>();
    try (StreamReader reader =
        cluster.waitForResult(
            "the open", ofSeconds(11), client.getClient().openReaderAsync("orders", start))) {
      cluster.waitUntil(
          "the first record",
          RESUME_LIMIT,
          () ->
              reader.pollRecords(
                      (offset, timestampMicros, payload) ->
                          fields.addAll(List.of(offset, payload.getLong(), timestampMicros)),
                      1)
                  > 0);
    }
    assertThat(fields)
        .containsExactly(
            expectedOffset, expectedOffset, history.getTimestampMicros(expectedOffset));
    return Duration.ofNanos(cluster.getTimeNanos() - startNanos);
  }

  /** Returns the highest number of requests of one seek. */
  private long measureSeeks(String kind, long[] targets, LongFunction<Duration> seek) {
    LongSummaryStatistics requestCounts = new LongSummaryStatistics();
    LongSummaryStatistics millis = new LongSummaryStatistics();
    for (long target : targets) {
      // A broker that has read nearby before would have objects, and a larger prefetch window.
      cluster.getServers(BROKER).forEach(LoadedCluster::restartHost);
      cluster.runFor(ofSeconds(1));
      int startCount = countRequests();
      deliveryRequestCount = null;
      int startFullPageCount = store.getFullPageListCount();
      int startProvenCount = store.getProvenListCount();
      Duration seekTime = seek.apply(target);
      millis.accept(seekTime.toMillis());
      assertThat(store.getFullPageListCount() - startFullPageCount)
          .as("listings of 1000 keys, at one for each second of the scan")
          .isLessThanOrEqualTo(1 + (int) seekTime.toSeconds());
      assertThat(store.getProvenListCount() - startProvenCount)
          .as("proven listings, at one for the new owner's object")
          .isLessThanOrEqualTo(1);
      requestCounts.accept(deliveryRequestCount - startCount);
    }
    System.out.printf(
        Locale.ROOT,
        "seek by %s in %,d objects: %.0f requests (max %d), %.0f ms (max %d)%n",
        kind,
        history.getObjectCount(),
        requestCounts.getAverage(),
        requestCounts.getMax(),
        millis.getAverage(),
        millis.getMax());
    return requestCounts.getMax();
  }

  private int countRequests() {
    return store.getListCount() + store.getGetCount();
  }
}
