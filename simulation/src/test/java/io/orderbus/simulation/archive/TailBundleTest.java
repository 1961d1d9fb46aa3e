package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.TIMEOUT;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.orderbus.broker.offline.BucketVerifier.StreamReport;
import io.orderbus.broker.offline.ClusterRestorer;
import io.orderbus.broker.offline.ClusterRestorer.GapPolicy;
import io.orderbus.broker.offline.MapBucket;
import io.orderbus.broker.offline.Problem;
import io.orderbus.broker.role.BrokerTuning;
import io.orderbus.client.Admin;
import io.orderbus.client.Producer;
import io.orderbus.client.StreamReader;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The bucket has a quiet stream's records after one interval, also while it waits for its turn. */
final class TailBundleTest {
  private static final int STREAM_COUNT = 600;
  private static final int RECORD_COUNT = 3;
  private static final Duration INTERVAL = ofSeconds(5);

  private final SimulatedCluster cluster =
      new SimulatedCluster(
          1,
          ClusterConfig.DEFAULT
              .withCacheBytes(64 << 20)
              .withStorage(4 << 20, Long.MAX_VALUE)
              .withTuning(
                  new BrokerTuning(
                      256 << 10, 4 << 20, INTERVAL, 64 << 20, 4096, 256 << 10, ofSeconds(10))),
          created -> created.setClusterId("old"));
  private final ArchiveCluster venue = new ArchiveCluster(cluster);

  @Test
  void storesEachRecordWithinOneIntervalAndOneUploadUnderLoad() {
    List<Producer> producers = openProducers();
    int startRequestCount = 0;
    for (int second = 0; second < 45; second++) {
      appendRecord(producers, /* offset= */ second);
      cluster.runFor(ofSeconds(1));
      // The record of each second is one second old at its end.
      long minEndOffset = second - INTERVAL.toSeconds() + 1;
      if (second % 4 == 0) {
        assertThat(venue.verifyBucket())
            .allMatch(report -> report.endOffset() >= minEndOffset && report.problems().isEmpty());
      }
      startRequestCount =
          second == 24 ? cluster.getObjectStore().getRequestCount() : startRequestCount;
    }

    int requestsPerSecond = (cluster.getObjectStore().getRequestCount() - startRequestCount) / 20;

    assertThat(requestsPerSecond).isLessThan(300);
  }

  @Test
  void verifiesAndRestoresEntriesThatOnlyBundlesHave() {
    String streamName = appendRecords();

    assertThat(venue.verifyBucket())
        .hasSize(STREAM_COUNT)
        .allMatch(report -> report.endOffset() == RECORD_COUNT && report.problems().isEmpty());
    ArchiveCluster restored = venue.restoreAs("new", GapPolicy.FAIL);
    restored.getObjects().keySet().removeIf(key -> key.contains("/-bundles/"));
    assertThat(readRecords(restored, streamName)).containsExactly("0", "1", "2");
    assertThat(restored.verifyBucket())
        .hasSize(STREAM_COUNT)
        .allMatch(report -> report.endOffset() == RECORD_COUNT && report.problems().isEmpty());
  }

  @Test
  void reportsCorruptBundleForEachStreamThatItMayContinue() {
    appendRecords();
    String key = listBundleKeys().getLast();
    byte[] content = venue.getObjects().get(key);
    content[content.length / 2] ^= 1;

    assertThat(venue.verifyBucket())
        .filteredOn(report -> report.endOffset() < RECORD_COUNT)
        .isNotEmpty()
        .allSatisfy(
            report ->
                assertThat(report.problems())
                    .extracting(Problem::kind, Problem::key)
                    .containsExactly(tuple(Problem.Kind.CORRUPT, key)));
    assertThat(
            new ClusterRestorer(new MapBucket(venue.getObjects()), key.split("/")[0], "new")
                .planStreams(GapPolicy.FAIL))
        .isNotEmpty()
        .allMatch(plan -> !plan.problems().isEmpty());
  }

  @Test
  void keepsEntriesThatOnlyBundlesHaveInAcceptedLoss() {
    String streamName = appendRecords();
    List<String> bundleKeys = listBundleKeys();
    cluster.getServers(Role.STORAGE).forEach(ServerHost::replaceMachine);
    cluster.getServers(Role.STORAGE).forEach(ServerHost::start);
    venue.restartBrokers();
    Admin admin = venue.client.getAdmin();

    venue.waitForResult(admin.acceptDataLossAsync(streamName));

    assertThat(readRecords(venue, streamName)).containsExactly("0", "1", "2");
    assertThat(listBundleKeys()).containsAll(bundleKeys);
  }

  @Test
  void deletesBundlesOfRunningAndOfEndedBroker() {
    appendRecords();
    ServerHost owner = cluster.getServer("broker-b1");
    owner.kill();
    cluster.runFor(ofSeconds(40));
    assertThat(listBundleKeys()).as("bundles of the ended broker").isNotEmpty();
    assertThat(
            listBundleKeys().stream().map(key -> key.substring(0, key.lastIndexOf('-'))).distinct())
        .hasSize(1);

    cluster.waitUntil("the sweep", ofMinutes(11), () -> listBundleKeys().isEmpty());

    assertThat(venue.verifyBucket())
        .extracting(StreamReport::endOffset)
        .containsOnly((long) RECORD_COUNT);
  }

  /** Returns the name of a stream whose own objects lack a record one interval after the last. */
  private String appendRecords() {
    List<Producer> producers = openProducers();
    for (int offset = 0; offset < RECORD_COUNT; offset++) {
      appendRecord(producers, offset);
      cluster.runFor(INTERVAL.plusSeconds(1));
    }
    Map<String, byte[]> objects = new TreeMap<>(venue.getObjects());
    objects.keySet().removeAll(Set.copyOf(listBundleKeys()));
    List<StreamReport> incomplete =
        new MapBucket(new TreeMap<>(objects))
            .verifyCluster("old").stream()
                .filter(report -> report.endOffset() < RECORD_COUNT)
                .toList();
    assertThat(incomplete).hasSizeGreaterThan(STREAM_COUNT / 10);
    return incomplete.getLast().name();
  }

  /** One broker owns all streams. */
  private List<Producer> openProducers() {
    Admin admin = venue.client.getAdmin();
    List<String> names =
        IntStream.range(0, STREAM_COUNT).mapToObj(index -> "stream-" + index).toList();
    waitForAll(names.stream().map(admin::createStreamAsync).toList());
    waitForAll(names.stream().map(name -> admin.moveStreamAsync(name, "broker-b1")).toList());
    return waitForAll(
        names.stream().map(name -> venue.client.openProducerAsync(name, "gateway")).toList());
  }

  private void appendRecord(List<Producer> producers, int offset) {
    byte[] payload = Integer.toString(offset).getBytes(StandardCharsets.US_ASCII);
    waitForAll(producers.stream().map(producer -> producer.appendRecordAsync(payload)).toList());
  }

  private <T> List<T> waitForAll(List<CompletableFuture<T>> futures) {
    return futures.stream().map(venue::waitForResult).toList();
  }

  private List<String> listBundleKeys() {
    return List.copyOf(venue.getObjects().subMap("old/-bundles/", "old/-bundles/~").keySet());
  }

  private static List<String> readRecords(ArchiveCluster source, String streamName) {
    StreamReader reader = source.waitForResult(source.client.openReaderAsync(streamName, 0));
    List<String> records = new ArrayList<>();
    source.cluster.waitUntil(
        "all records",
        TIMEOUT,
        () -> {
          reader.pollRecords(
              (_, _, payload) -> records.add(StandardCharsets.US_ASCII.decode(payload).toString()),
              Integer.MAX_VALUE);
          return records.size() >= RECORD_COUNT;
        });
    return records;
  }
}
