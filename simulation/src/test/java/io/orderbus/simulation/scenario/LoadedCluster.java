package io.orderbus.simulation.scenario;

import static io.orderbus.simulation.cluster.SimulatedCluster.ZONES;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.InMemoryObjectStore;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.NetworkFaults;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.RecordingReader;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.simulation.history.Write;
import io.orderbus.storage.StorageConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * A simulated cluster with the stream "orders" under load. Each zone has one client, with four
 * producers and a reader.
 */
final class LoadedCluster {
  /** P3: the time from the start of a fault to the next acknowledgement. */
  static final Duration RESUME_LIMIT = ofSeconds(5);

  /** Well below the shortest timeout of the cluster, the 200 ms of its failure detector. */
  static final Duration STALL_LIMIT = ofMillis(100);

  static final int RECORD_BYTES = 200;

  /** WAL files of the smallest production size, for tests that fill the producers' windows. */
  static final ClusterConfig FULL_SIZE_WAL =
      ClusterConfig.DEFAULT.withStorage(4 << 20, StorageConfig.NO_SPILL_LIMIT);

  private static final long SEED = 1;
  private static final int PRODUCERS_PER_ZONE = 4;
  private static final Duration P99_LIMIT = ofMillis(10);
  private static final Duration MAX_LATENCY_LIMIT = ofMillis(50);

  final SimulatedCluster cluster;
  final NetworkFaults network;
  final MessageMonitor messages;
  final StreamHistory stream;

  private final Map<String, ClientHost> clientsByZone = new TreeMap<>();
  private final List<RecordingProducer> producers = new ArrayList<>();
  private final List<RecordingReader> readers = new ArrayList<>();
  private Duration writeInterval = ofMillis(100);

  LoadedCluster() {
    this(ClusterConfig.DEFAULT);
  }

  LoadedCluster(ClusterConfig config) {
    this(SEED, config);
  }

  LoadedCluster(long seed, ClusterConfig config) {
    cluster = new SimulatedCluster(seed, config);
    network = cluster.getNetworkFaults();
    messages = new MessageMonitor(cluster);
    stream = cluster.createStream("orders");
    ZONES.forEach(zone -> clientsByZone.put(zone, cluster.startClient(zone)));
    ZONES.forEach(this::startLoad);
    cluster.runFor(ofSeconds(1));
  }

  static Predicate<Host> hasRole(Role role) {
    return host -> host.getRole() == role;
  }

  static void restartHost(Host host) {
    host.kill();
    host.start();
  }

  /** Opens the producers and the reader of a zone whose client has just started. */
  void startLoad(String zone) {
    for (int index = 0; index < PRODUCERS_PER_ZONE; index++) {
      addProducer(stream, zone, "gateway-" + zone + index);
    }
    readers.add(getClient(zone).openReader(stream, stream.getKnownEndOffset()));
    cluster.runFor(writeInterval.dividedBy(ZONES.size()));
  }

  /** Creates another stream, with one producer in each zone. */
  void addStream(String name) {
    StreamHistory added = cluster.createStream(name);
    ZONES.forEach(zone -> addProducer(added, zone, "gateway-" + zone));
  }

  /** Sets the time between two writes of each producer. */
  void setWriteInterval(Duration interval) {
    writeInterval = interval;
    getProducers().forEach(producer -> producer.startLoad(interval, 1, RECORD_BYTES));
  }

  /** Commits {@code mebibytes} to the stream through a producer of its own. */
  void commitBulkData(int mebibytes) {
    RecordingProducer producer = openProducer(getClient("a"), "bulk");
    for (int count = 0; count < 32 * mebibytes; count++) {
      Write write = producer.append(4, 8 << 10);
      cluster.waitUntil("a bulk write", RESUME_LIMIT, write::isCommitted);
    }
    producer.close();
  }

  /** Opens a producer of the stream, without load. */
  RecordingProducer openProducer(ClientHost client, String name) {
    RecordingProducer producer = client.openProducer(stream, name);
    cluster.waitUntil(name + " opens", RESUME_LIMIT, producer::isOpen);
    return producer;
  }

  /** Appends one write with each producer, now. */
  List<Write> appendWrites() {
    return getProducers().stream().map(producer -> producer.append(1, RECORD_BYTES)).toList();
  }

  ClientHost getClient(String zone) {
    return clientsByZone.get(zone);
  }

  /** Returns the producers under load whose process still runs. */
  List<RecordingProducer> getProducers() {
    return producers.stream().filter(RecordingProducer::isOpen).toList();
  }

  List<RecordingProducer> getProducers(Predicate<Host> clients) {
    return getProducers().stream().filter(producer -> clients.test(producer.getHost())).toList();
  }

  /** Returns the writes of {@code producers} that were appended at or after {@code timeNanos}. */
  static List<Write> getWritesSince(List<RecordingProducer> producers, long timeNanos) {
    return producers.stream()
        .flatMap(producer -> producer.getWrites().stream())
        .filter(write -> write.getAppendNanos() >= timeNanos)
        .toList();
  }

  ServerHost getOwner() {
    return cluster.getOwner(stream);
  }

  StreamMetadata getMetadata() {
    return cluster.getMetadata(stream);
  }

  List<String> getEnsembleIds() {
    return getMetadata().chain().getLast().ensemble().stream().map(Member::targetId).toList();
  }

  /** Returns the first target of {@code zone}. */
  ServerHost getTarget(String zone) {
    return cluster.getServer("target-" + zone + "1");
  }

  /** Returns the zones other than the owner's. */
  List<String> getFollowerZones() {
    return ZONES.stream().filter(zone -> !zone.equals(getOwner().getZone())).toList();
  }

  long getTimeNanos() {
    return cluster.getTimeNanos();
  }

  void runFor(Duration duration) {
    cluster.runFor(duration);
  }

  void setObjectStoreDown(boolean down) {
    cluster.getObjectStore().setFault(InMemoryObjectStore.Fault.HANG, down ? 1 : 0);
  }

  void waitForEnsembleSize(int memberCount) {
    cluster.waitUntil(
        "an ensemble of " + memberCount,
        ofSeconds(20),
        () -> getEnsembleIds().size() == memberCount);
  }

  /** Waits until the object store has every record that is known now. */
  void waitForOffload() {
    long endOffset = stream.getKnownEndOffset();
    cluster.waitUntil("offload", ofSeconds(30), () -> getMetadata().offloadedOffset() >= endOffset);
  }

  /** Requires that each producer has a new write acknowledged within {@link #RESUME_LIMIT}. */
  void verifyWritesResume() {
    verifyWritesResume(getProducers(), getTimeNanos());
  }

  /** The same for {@code expected}, with the limit counted from {@code faultNanos}. */
  void verifyWritesResume(List<RecordingProducer> expected, long faultNanos) {
    assertThat(expected).isNotEmpty();
    long startNanos = getTimeNanos();
    cluster.waitUntil(
        "writes resume",
        RESUME_LIMIT.minusNanos(startNanos - faultNanos),
        () -> expected.stream().allMatch(producer -> producer.hasAckSince(startNanos)));
  }

  /** Runs for {@code duration}, in which new writes must be rejected and none acknowledged. */
  void verifyWritesAreRefused(Duration duration) {
    long startNanos = getTimeNanos();
    runFor(duration);
    assertThat(getWritesSince(getProducers(), startNanos))
        .anyMatch(Write::isRejected)
        .noneMatch(Write::isCommitted);
  }

  /** Runs for {@code duration}, in which acknowledgements and tail reads must meet P7. */
  void verifyLatencyIsOnTarget(Duration duration) {
    long startNanos = getTimeNanos();
    while (getTimeNanos() - startNanos < duration.toNanos()) {
      long endOffset = stream.getKnownEndOffset();
      runFor(MAX_LATENCY_LIMIT);
      for (RecordingReader reader : readers) {
        assertThat(reader.isClosed() || reader.getNextOffset() >= endOffset)
            .as("%s follows the tail", reader)
            .isTrue();
      }
    }
    List<Duration> latencies = verifyAckLatency(getProducers(), startNanos, MAX_LATENCY_LIMIT);
    assertThat(latencies.get(latencies.size() * 99 / 100)).as("p99").isLessThan(P99_LIMIT);
  }

  /**
   * Requires that each write of {@code expected} since {@code startNanos} is acknowledged within
   * {@code limit}. Returns the latencies in ascending order.
   */
  List<Duration> verifyAckLatency(
      List<RecordingProducer> expected, long startNanos, Duration limit) {
    List<Write> writes = getWritesSince(expected, startNanos);
    runFor(limit);
    assertThat(writes).isNotEmpty();
    assertThat(writes.stream().filter(write -> write.getAckNanos() == Write.NONE).limit(3))
        .as("unacknowledged writes")
        .isEmpty();
    List<Duration> latencies =
        writes.stream()
            .map(write -> Duration.ofNanos(write.getAckNanos() - write.getAppendNanos()))
            .sorted()
            .toList();
    assertThat(latencies.getLast()).as("maximum latency").isLessThan(limit);
    return latencies;
  }

  private void addProducer(StreamHistory history, String zone, String name) {
    producers.add(
        getClient(zone).openProducer(history, name).startLoad(writeInterval, 1, RECORD_BYTES));
  }
}
