package io.orderbus.simulation.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.orderbus.archive.InMemoryObjectStore;
import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.ObjectStore;
import io.orderbus.broker.offline.BucketVerifier.StreamReport;
import io.orderbus.broker.offline.ClusterRestorer;
import io.orderbus.broker.offline.ClusterRestorer.GapPolicy;
import io.orderbus.broker.offline.ClusterRestorer.StreamPlan;
import io.orderbus.broker.offline.MapBucket;
import io.orderbus.client.AppendResult;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.Producer;
import io.orderbus.client.RecordBatch;
import io.orderbus.client.StreamReader;
import io.orderbus.controller.consensus.InitialLog;
import io.orderbus.protocol.metadata.Incarnation;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.random.ControllerRollback;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * A cluster and one client, with blocking helpers. The record at offset N that cluster C appended
 * is {@code "C N"}. The brokers cache almost nothing and read no trimmed entries, so that reads
 * reach the object store.
 */
final class ArchiveCluster {
  static final String STREAM = "orders";
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  private static final ClusterConfig CONFIG = forceObjectReads(ClusterConfig.DEFAULT);

  final SimulatedCluster cluster;
  final ClientHost clientHost;
  final OrderbusClient client;

  /** Starts the cluster {@code old} with the empty stream {@link #STREAM}. */
  ArchiveCluster() {
    this(CONFIG);
  }

  /** The same, with {@code config} except for the sources of reads. */
  ArchiveCluster(ClusterConfig config) {
    this(new SimulatedCluster(1, forceObjectReads(config), created -> created.setClusterId("old")));
    createStream(STREAM);
  }

  ArchiveCluster(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.clientHost = cluster.startClient("b");
    this.client = clientHost.getClient();
  }

  static ArchiveCluster startWithoutStream() {
    return new ArchiveCluster(
        new SimulatedCluster(1, CONFIG, created -> created.setClusterId("old")));
  }

  static List<String> listRecords(String clusterId, long startOffset, long endOffset) {
    return LongStream.range(startOffset, endOffset)
        .mapToObj(offset -> clusterId + " " + offset)
        .toList();
  }

  /** Returns a cluster with empty disks, and this one's id and a copy of its bucket. */
  ArchiveCluster restartWithEmptyDisks() {
    return new ArchiveCluster(
        new SimulatedCluster(
            2,
            CONFIG,
            created -> {
              created.setClusterId(cluster.getClusterId());
              created.getObjectStore().getObjects().putAll(getObjects());
            }));
  }

  /** Returns a new cluster with a copy of this one's bucket, as {@code orderbus restore} does. */
  ArchiveCluster restoreAs(String newClusterId, GapPolicy policy) {
    return restoreAs(newClusterId, policy, /* seed= */ 2);
  }

  ArchiveCluster restoreAs(String newClusterId, GapPolicy policy, long seed) {
    return new ArchiveCluster(
        new SimulatedCluster(
            seed,
            CONFIG,
            created -> {
              created.setClusterId(newClusterId);
              NavigableMap<String, byte[]> objects = created.getObjectStore().getObjects();
              objects.putAll(getObjects());
              var restorer =
                  new ClusterRestorer(new MapBucket(objects), cluster.getClusterId(), newClusterId);
              List<StreamPlan> plans = restorer.planStreams(policy);
              long incarnation = Incarnation.create(created.getRandom());
              int lastStreamId = restorer.storePlans(plans, incarnation);
              writeInitialLog(created.getServer("controller-b"), incarnation, lastStreamId, plans);
            }));
  }

  /** Stops all servers, runs {@code backup}, and starts them with older metadata accepted. */
  void startOnBackup(Runnable backup) throws IOException {
    cluster.runFor(Duration.ofSeconds(2));
    cluster.getServers().forEach(ServerHost::kill);
    backup.run();
    ControllerRollback.acceptOlderMetadata(cluster);
    cluster.getServers().forEach(ServerHost::start);
  }

  void createStream(String streamName) {
    waitForResult(client.getAdmin().createStreamAsync(streamName));
  }

  Producer openProducer(String producerName) {
    return waitForResult(client.openProducerAsync(STREAM, producerName));
  }

  /** Appends one record at a time. Each one's cursor is its offset. */
  void appendRecords(Producer producer, int recordCount) {
    long startOffset = waitForResult(client.getEndOffsetAsync(STREAM));
    for (long offset = startOffset; offset < startOffset + recordCount; offset++) {
      byte[] payload = (cluster.getClusterId() + " " + offset).getBytes(StandardCharsets.US_ASCII);
      RecordBatch batch = new RecordBatch().addRecord(payload).setCursor(offset);
      assertThat(waitForResult(producer.appendBatchAsync(batch)))
          .isEqualTo(new AppendResult.Committed(offset));
    }
  }

  /** Appends and offloads {@code objectCount} times 10 records. */
  void appendObjects(Producer producer, int objectCount) {
    for (int index = 0; index < objectCount; index++) {
      appendRecords(producer, 10);
      long endOffset = waitForResult(client.getEndOffsetAsync(STREAM));
      cluster.waitUntil("offload", TIMEOUT, () -> getMetadata().offloadedOffset() == endOffset);
    }
  }

  String waitForOwnerId() {
    cluster.waitUntil("an owner", TIMEOUT, () -> !getMetadata().ownerId().isEmpty());
    return getMetadata().ownerId();
  }

  void moveStream(ServerHost broker) {
    waitForResult(client.getAdmin().moveStreamAsync(STREAM, broker.getName()));
  }

  void restartBrokers() {
    cluster.getServers(Role.BROKER).forEach(ServerHost::kill);
    cluster.getServers(Role.BROKER).forEach(ServerHost::start);
    cluster.runFor(Duration.ofSeconds(5));
  }

  /**
   * Restarts the brokers, and fails each request whose method and first key satisfy {@code filter}.
   */
  void failRequests(BiPredicate<String, String> filter) {
    InMemoryObjectStore failing = cluster.createObjectStore();
    failing.setFault(InMemoryObjectStore.Fault.FAIL, 1);
    redirectRequests(failing, filter);
  }

  /** Like {@link #failRequests}, but {@code destination} serves those requests. */
  void redirectRequests(InMemoryObjectStore destination, BiPredicate<String, String> filter) {
    routeRequests(destination, (method, arguments) -> filter.test(method, arguments[0].toString()));
  }

  /** Like {@link #redirectRequests}, for each put or copy to a key that satisfies the filter. */
  void redirectWrites(InMemoryObjectStore destination, Predicate<String> keyFilter) {
    routeRequests(
        destination,
        (method, arguments) ->
            (method.equals("put") && keyFilter.test(arguments[0].toString()))
                || (method.equals("copy") && keyFilter.test(arguments[1].toString())));
  }

  private void routeRequests(
      InMemoryObjectStore destination, BiPredicate<String, Object[]> filter) {
    for (ServerHost broker : cluster.getServers(Role.BROKER)) {
      broker.setObjectStoreRouter(
          store -> {
            ObjectStore destinationStore = destination.connect(broker.getEventLoop());
            return (ObjectStore)
                Proxy.newProxyInstance(
                    ObjectStore.class.getClassLoader(),
                    new Class<?>[] {ObjectStore.class},
                    (_, method, arguments) ->
                        method.invoke(
                            arguments != null && filter.test(method.getName(), arguments)
                                ? destinationStore
                                : store,
                            arguments));
          });
    }
    restartBrokers();
  }

  /** Loses the targets' disks and the brokers' memory, and waits until the stream continues. */
  void acceptLossOfAllDisks() {
    cluster.getServers(Role.STORAGE).forEach(ServerHost::replaceMachine);
    cluster.getServers(Role.STORAGE).forEach(ServerHost::start);
    restartBrokers();
    waitForResult(client.getAdmin().acceptDataLossAsync(STREAM));
    cluster.waitUntil(
        "the takeover",
        TIMEOUT,
        () -> !getMetadata().getOrigins().isEmpty() && getMetadata().isTakeoverComplete());
  }

  void deleteMarkers() {
    getObjects().keySet().removeIf(key -> key.startsWith("."));
  }

  List<String> listWrongBucketNodeIds() {
    return waitForResult(client.getAdmin().getClusterStatusAsync()).problems().stream()
        .filter(problem -> problem.kind().equals("wrong_bucket"))
        .flatMap(problem -> problem.subjects().stream())
        .toList();
  }

  void setRetention(Duration maxAge) {
    waitForResult(client.getAdmin().setRetentionAsync(STREAM, maxAge));
  }

  /** Expires all records so far, waits for the deletions, and keeps later records forever. */
  void expireAllRecords() {
    long endOffset = waitForResult(client.getEndOffsetAsync(STREAM));
    setRetention(Duration.ofSeconds(1));
    cluster.waitUntil("expiry", TIMEOUT, () -> getStartOffset() == endOffset);
    waitForResult(client.getAdmin().clearRetentionAsync(STREAM));
    cluster.runFor(Duration.ofSeconds(3));
  }

  StreamReader openReader(long offset) {
    return waitForResult(client.openReaderAsync(STREAM, offset));
  }

  /** Returns the records from {@code offset} to the end. */
  List<String> readRecords(long offset) {
    return readRecords(openReader(offset));
  }

  List<String> readRecords(StreamReader reader) {
    long endOffset = waitForResult(client.getEndOffsetAsync(STREAM));
    List<String> records = new ArrayList<>();
    cluster.waitUntil(
        "a read to the end",
        TIMEOUT,
        () -> {
          reader.pollRecords(
              (_, _, payload) -> records.add(StandardCharsets.US_ASCII.decode(payload).toString()),
              Integer.MAX_VALUE);
          return reader.getNextOffset() >= endOffset;
        });
    reader.close();
    return records;
  }

  /** Runs {@code request}, which must fail with {@code EXPIRED}, and returns the message. */
  String getExpiryMessage(Runnable request) {
    OrderbusException failure = catchThrowableOfType(OrderbusException.class, request::run);
    assertThat(failure).as("failure").isNotNull();
    assertThat(failure.getCode()).isEqualTo(OrderbusException.Code.EXPIRED);
    return failure.getMessage();
  }

  StreamMetadata getMetadata() {
    return cluster.getMetadata().findStream(STREAM).orElseThrow();
  }

  long getStartOffset() {
    return getMetadata().getRetainedStart().offset();
  }

  NavigableMap<String, byte[]> getObjects() {
    return cluster.getObjectStore().getObjects();
  }

  /** Returns the keys of this cluster's objects of the stream with id 1. */
  List<ObjectKey> listKeys() {
    String prefix = ObjectKey.formatPrefix(cluster.getClusterId(), 1);
    return getObjects().subMap(prefix, prefix + "~").keySet().stream()
        .filter(key -> !key.endsWith(".claim"))
        .map(key -> ObjectKey.parse(key).orElseThrow())
        .toList();
  }

  /** Returns whether the bucket has a temporary marker copy, which {@link #listKeys} omits. */
  boolean hasMarkerCopy() {
    return getObjects().keySet().stream().anyMatch(key -> key.endsWith(".claim"));
  }

  List<StreamReport> verifyBucket() {
    return new MapBucket(getObjects()).verifyCluster(cluster.getClusterId());
  }

  /** Returns the result of {@code future}, or throws its exception. */
  <T> T waitForResult(CompletableFuture<T> future) {
    cluster.waitUntil("a request", TIMEOUT, future::isDone);
    if (future.isCompletedExceptionally()) {
      throw (RuntimeException) future.exceptionNow();
    }
    return future.resultNow();
  }

  private static ClusterConfig forceObjectReads(ClusterConfig config) {
    return config.withCacheBytes(1).withTuning(config.tuning().withoutTrimmedReads());
  }

  private static void writeInitialLog(
      ServerHost controller, long incarnation, int lastStreamId, List<StreamPlan> plans) {
    try {
      InitialLog.writeLog(
          controller.getDisk(),
          ServerHost.DATA_DIRECTORY,
          incarnation,
          lastStreamId,
          plans.stream().map(StreamPlan::toMetadata).toList());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
