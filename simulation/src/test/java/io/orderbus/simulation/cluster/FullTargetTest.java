package io.orderbus.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.InMemoryObjectStore;
import io.orderbus.broker.role.BrokerTuning;
import io.orderbus.node.disk.SimulatedDisk;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.TargetMessage.SpaceLow;
import io.orderbus.protocol.message.TargetMessage.StoreEntry;
import io.orderbus.protocol.message.TargetMessage.StoreRejected;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.simulation.history.Write;
import io.orderbus.storage.StorageConfig;
import io.orderbus.transport.Cancellable;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Writes must resume by themselves after the targets have run out of space. */
final class FullTargetTest {
  private static final ClusterConfig CONFIG = ClusterConfig.DEFAULT.withStorage(64 << 10, 64 << 10);
  private static final BrokerTuning RARE_CHECKPOINTS =
      new BrokerTuning(
          4 << 10, 4 << 20, Duration.ofHours(1), 1 << 20, 4096, 64 << 10, Duration.ofSeconds(10));

  @Test
  void offloadsWhileTakeoverWaitsForSpace() {
    SimulatedCluster cluster = new SimulatedCluster(1, CONFIG);
    RecordingProducer producer = fillTargetsUntilTakeoverBlocks(cluster);

    cluster.getObjectStore().setFault(InMemoryObjectStore.Fault.NONE, 0);
    long healNanos = cluster.getTimeNanos();

    cluster.waitUntil(
        "an acknowledgement", Duration.ofSeconds(10), () -> producer.hasAckSince(healNanos));
    cluster.verifyHistories();
  }

  /** An owner that cannot commit is replaced before it has read an object of full size. */
  @Test
  void advancesWatermarkWhileReadsAreSlowAndOwnersChange() {
    BrokerTuning smallFetches =
        new BrokerTuning(
            4 << 10, 4 << 20, Duration.ofMillis(200), 1 << 20, 4096, 64, Duration.ofSeconds(10));
    SimulatedCluster cluster =
        new SimulatedCluster(1, CONFIG.withTuning(smallFetches).withCacheBytes(2 << 10));
    fillTargetsUntilTakeoverBlocks(cluster);
    StreamHistory stream = cluster.getStreams().getFirst();
    Cancellable delay =
        cluster
            .getNetworkFaults()
            .addDelay(
                host -> host.getRole() == Role.STORAGE,
                host -> host.getRole() == Role.BROKER,
                Duration.ofMillis(150)::toNanos);

    cluster.getObjectStore().setFault(InMemoryObjectStore.Fault.NONE, 0);

    cluster.waitUntil(
        "the offload",
        Duration.ofSeconds(5),
        () -> cluster.getMetadata(stream).offloadedIndex() > 0);
    delay.cancel();
    cluster.verifyHistories();
  }

  /** Each roll writes a header and the tail, and so would use the space that offload frees. */
  @Test
  void backsOffRollsWhileTargetsAreFull() {
    SimulatedCluster cluster = new SimulatedCluster(1, CONFIG);
    fillTargetsUntilTakeoverBlocks(cluster);
    Set<Long> segmentIds = new HashSet<>();
    cluster
        .getNetwork()
        .addObserver(
            (_, _, message) -> {
              if (message instanceof StoreEntry store) {
                segmentIds.add(store.segmentId());
              }
            });

    cluster.runFor(Duration.ofSeconds(5));

    // At the shortest interval, there would be 100.
    assertThat(segmentIds).hasSizeBetween(1, 25);
  }

  /** Both full targets are in the ensemble, and the rejection arrives before the second sync. */
  @Test
  void completesTakeoverAlthoughOneFullTargetRejectsEntries() {
    SimulatedCluster cluster =
        new SimulatedCluster(1, CONFIG.withStorage(64 << 10, StorageConfig.NO_SPILL_LIMIT));
    StreamHistory stream = cluster.createStream("orders");
    cluster.getObjectStore().setFault(InMemoryObjectStore.Fault.FAIL, 1);
    ClientHost client = cluster.startClient("a");
    client.openProducer(stream, "gateway").startLoad(Duration.ofMillis(20), 1, 200);
    cluster.runFor(Duration.ofSeconds(1));

    // The quorum needs target-b1, so the takeovers use up its reserve.
    Cancellable cut = cluster.getNetworkFaults().isolateHosts(cluster.getHost("target-c1")::equals);
    Cancellable queries = startQueries(client, stream, Duration.ofMillis(20));
    fillTarget(cluster, "target-b1", FullTargetTest::reportsFullTarget);
    repeatTakeoversUntilOneBlocks(cluster, stream);
    fillTarget(cluster, "target-b1", StoreRejected.class::isInstance);
    queries.cancel();
    cut.cancel();
    fillTarget(cluster, "target-c1", FullTargetTest::reportsFullTarget);
    cluster.runFor(Duration.ofMillis(150)); // The other brokers learn it from their next probe.
    int epoch = cluster.getMetadata(stream).epoch();

    ServerHost owner = cluster.getOwner(stream);
    owner.kill();
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(cluster.getMetadata(stream).epoch()).isEqualTo(epoch + 1);
    assertThat(cluster.getMetadata(stream).isTakeoverComplete()).isTrue();
    owner.start();
    cluster.getObjectStore().setFault(InMemoryObjectStore.Fault.NONE, 0);
    cluster.verifyHistories();
  }

  /** Otherwise the full target could not restore the quorum when another zone fails. */
  @Test
  void offloadsEntriesThatFillOneTarget() {
    SimulatedCluster cluster =
        new SimulatedCluster(
            1,
            CONFIG
                .withStorage(64 << 10, StorageConfig.NO_SPILL_LIMIT)
                .withTuning(RARE_CHECKPOINTS));
    StreamHistory stream = cluster.createStream("orders");
    cluster.startClient("a").openProducer(stream, "gateway").startLoad(Duration.ofMillis(5), 1, 20);
    cluster.runFor(Duration.ofSeconds(1));
    long endOffset = stream.getKnownEndOffset();
    assertThat(cluster.getMetadata(stream).offloadedOffset()).isLessThan(endOffset);

    SimulatedDisk disk = cluster.getServer("target-a1").getDisk();
    disk.setCapacityBytes(disk.getUsedBytes());

    cluster.waitUntil(
        "the offload",
        Duration.ofSeconds(5),
        () -> cluster.getMetadata(stream).offloadedOffset() >= endOffset);
    assertThat(cluster.getMetadata(stream).epoch()).isEqualTo(1);
    cluster.verifyHistories();
  }

  /**
   * At the shorter interval, the writes between two probes exceed the reserve. That load starts
   * after the first offload, whose setup of the bucket can outlast the write timeout.
   */
  @ParameterizedTest
  @CsvSource({"20000,1", "500,1", "500,2", "500,3", "500,4", "500,5", "500,6"})
  void offloadsEntriesThatFillTheTargetsBeforeACheckpointIsDue(int intervalMicros, long seed) {
    SimulatedCluster cluster = new SimulatedCluster(seed, CONFIG.withTuning(RARE_CHECKPOINTS));
    StreamHistory stream = cluster.createStream("orders");
    RecordingProducer producer =
        cluster
            .startClient("a")
            .openProducer(stream, "gateway")
            .startLoad(Duration.ofMillis(20), 1, 20);
    cluster.waitUntil(
        "the first offload",
        Duration.ofSeconds(60),
        () -> cluster.getMetadata(stream).offloadedIndex() > 0);
    long endOffset = stream.getKnownEndOffset() + 2000;
    producer.startLoad(Duration.ofNanos(1000L * intervalMicros), 1, 20);

    // Each sync takes a block, so these are several times the capacity of a target.
    cluster.waitUntil(
        "2000 records", Duration.ofSeconds(60), () -> stream.getKnownEndOffset() > endOffset);

    cluster.verifyHistories();
    assertThat(producer.getWrites()).allMatch(Write::isCommitted);
  }

  @Test
  @ExpectedToFail(
      value =
          "A new cluster's first offload sets up the bucket, which can outlast the write timeout",
      withExceptions = AssertionError.class)
  void commitsEveryWriteThatFillsTheTargetsOfANewCluster() {
    for (long seed = 1; seed <= 10; seed++) {
      var cluster = new SimulatedCluster(seed, CONFIG.withTuning(RARE_CHECKPOINTS));
      StreamHistory stream = cluster.createStream("orders");
      RecordingProducer producer = cluster.startClient("a").openProducer(stream, "gateway");
      producer.startLoad(Duration.ofNanos(500_000), 1, 20);

      cluster.waitUntil(
          "2000 records", Duration.ofSeconds(60), () -> stream.getKnownEndOffset() > 2000);

      cluster.verifyHistories();
      assertThat(producer.getWrites()).allMatch(Write::isCommitted);
    }
  }

  /** Stops offload, and uses up the reserves. Returns the producer, which keeps writing. */
  private static RecordingProducer fillTargetsUntilTakeoverBlocks(SimulatedCluster cluster) {
    StreamHistory stream = cluster.createStream("orders");
    cluster.getObjectStore().setFault(InMemoryObjectStore.Fault.FAIL, 1);
    ClientHost client = cluster.startClient("a");
    RecordingProducer producer =
        client.openProducer(stream, "gateway").startLoad(Duration.ofMillis(20), 1, 200);
    startQueries(client, stream, Duration.ofMillis(100));
    cluster.runFor(Duration.ofSeconds(15));
    repeatTakeoversUntilOneBlocks(cluster, stream);
    return producer;
  }

  /** The barrier of each query takes WAL space. */
  private static Cancellable startQueries(
      ClientHost client, StreamHistory stream, Duration interval) {
    return client
        .getEventLoop()
        .scheduleRepeating(interval.toNanos(), () -> client.queryEndOffset(stream));
  }

  /** Uses up the reserves, which only the headers and checkpoints of takeovers may use. */
  private static void repeatTakeoversUntilOneBlocks(
      SimulatedCluster cluster, StreamHistory stream) {
    for (int count = 0; count < 500 && cluster.getMetadata(stream).isTakeoverComplete(); count++) {
      ServerHost owner = cluster.getOwner(stream);
      owner.kill();
      owner.start();
      cluster.runFor(Duration.ofSeconds(1));
    }
    assertThat(cluster.getMetadata(stream).isTakeoverComplete()).isFalse();
  }

  /** Stops the growth of a target's files, and runs until it sends an {@code expected} message. */
  private static void fillTarget(
      SimulatedCluster cluster, String targetName, Predicate<Message> expected) {
    SimulatedDisk disk = cluster.getServer(targetName).getDisk();
    disk.setCapacityBytes(disk.getUsedBytes());
    AtomicBoolean sent = new AtomicBoolean();
    cluster
        .getNetwork()
        .addObserver(
            (source, _, message) -> {
              if (source.equals(targetName) && expected.test(message)) {
                sent.set(true);
              }
            });
    cluster.waitUntil(targetName + " is full", Duration.ofSeconds(60), sent::get);
  }

  /** Either a record or a probe can be the first to find that only the reserve is left. */
  private static boolean reportsFullTarget(Message message) {
    return message instanceof SpaceLow
        || (message instanceof Message.Response(_, Result.TargetStatus status)
            && !status.hasSpace());
  }
}
