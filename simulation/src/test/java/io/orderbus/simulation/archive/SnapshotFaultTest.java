package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static io.orderbus.simulation.archive.SnapshotCluster.MATCHER;
import static io.orderbus.simulation.archive.SnapshotCluster.PART_BYTES;
import static io.orderbus.simulation.archive.SnapshotCluster.SWEEP_TIMEOUT;
import static io.orderbus.simulation.archive.SnapshotCluster.assertFailure;
import static io.orderbus.simulation.archive.SnapshotCluster.createContent;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.archive.InMemoryObjectStore;
import io.orderbus.archive.InMemoryObjectStore.Fault;
import io.orderbus.archive.ObjectStore;
import io.orderbus.broker.offline.ClusterRestorer.GapPolicy;
import io.orderbus.broker.snapshot.SnapshotSweeper;
import io.orderbus.client.OrderbusException.Code;
import io.orderbus.client.Producer;
import io.orderbus.client.SnapshotInfo;
import io.orderbus.client.WriteId;
import io.orderbus.protocol.message.Command.RecordSnapshot;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SnapshotFaultTest {
  private static final byte[] FIRST = createContent(1, 2 * PART_BYTES + 7);
  private static final byte[] SECOND = createContent(2, 5 * PART_BYTES);

  private final ArchiveCluster venue = new ArchiveCluster();
  private final SimulatedCluster cluster = venue.cluster;
  private final SnapshotCluster snapshots = new SnapshotCluster(venue);
  private final Producer producer = venue.openProducer(MATCHER);

  @Test
  void fencedProducerNeitherBeginsNorCommits() {
    snapshots.storeSnapshot(producer, 0, FIRST);
    CompletableFuture<SnapshotInfo> upload = snapshots.startStore(producer, 0, SECOND);
    snapshots.waitForNewKey("part");

    venue.openProducer(MATCHER);

    assertFailure(Code.PRECONDITION_FAILED, "is fenced", () -> venue.waitForResult(upload));
    assertFailure(
        Code.PRECONDITION_FAILED, "is fenced", () -> snapshots.storeSnapshot(producer, 0, SECOND));
    assertThat(snapshots.loadContent()).isEqualTo(FIRST);
    assertThat(venue.getMetadata().getSnapshots().uploads()).isEmpty();
  }

  /** The owner has checked the old instance's epoch, and continues its commit after the pause. */
  @Test
  void staleOwnerCannotCommitOverTheSuccessorsSnapshot() {
    ServerHost owner = cluster.getServer("broker-b1");
    venue.moveStream(owner);
    venue.appendObjects(producer, 1);
    CompletableFuture<SnapshotInfo> upload = snapshots.startStore(producer, 0, FIRST);
    snapshots.waitForNewKey("manifest");
    owner.setPaused(true);
    venue.clientHost.setPaused(true);

    SnapshotInfo stored = snapshots.storeAsSuccessor("a", SECOND);
    AtomicInteger lateCommitCount = new AtomicInteger();
    cluster
        .getNetwork()
        .addObserver(
            (_, _, message) -> {
              if (message instanceof Message.Request(_, RecordSnapshot _)) {
                lateCommitCount.incrementAndGet();
              }
            });
    owner.setPaused(false);
    cluster.runFor(ofSeconds(2));
    venue.clientHost.setPaused(false);

    // The client gets the answer to the late commit, or to its own retry after a timeout.
    assertThatThrownBy(() -> venue.waitForResult(upload))
        .hasFieldOrPropertyWithValue("code", Code.PRECONDITION_FAILED)
        .hasMessageMatching(".*(is fenced|has begun a later one).*");
    assertThat(lateCommitCount).hasPositiveValue();
    assertThat(snapshots.listSnapshots()).containsExactly(stored);
    assertThat(new SnapshotCluster(venue.restoreAs("new", GapPolicy.FAIL)).loadContent())
        .isEqualTo(SECOND);
  }

  @Test
  void storeSucceedsIfAnEarlierAttemptCommitsAfterTheRefusal() {
    ServerHost broker = cluster.getServer("broker-b1");
    List<Runnable> heldCallbacks = new ArrayList<>();
    broker.setObjectStoreRouter(store -> holdManifestCallbacks(store, heldCallbacks));
    venue.restartBrokers();
    // A commit that waits for the offload can move to a broker that holds no callback.
    venue.appendObjects(producer, 1);
    CompletableFuture<SnapshotInfo> upload = snapshots.startStore(producer, 0, FIRST);
    snapshots.waitForNewKey("manifest");
    assertThat(heldCallbacks).hasSize(1);
    cluster.getNetworkFaults().cutBothWays(venue.clientHost::equals, broker::equals);
    venue.waitForResult(cluster.startClient("a").getClient().openProducerAsync(STREAM, MATCHER));
    AtomicBoolean isRefused = new AtomicBoolean();
    cluster
        .getNetwork()
        .addObserver(
            (_, _, message) -> {
              if (message instanceof Message.Response(_, Result.Failure failure)
                  && failure.code() == ErrorCode.PRODUCER_FENCED
                  && producer.getState() == Producer.State.FENCED) {
                isRefused.set(true);
              }
            });
    assertThat(cluster.getSimulator().runUntil(isRefused::get, ofSeconds(10))).isTrue();
    venue.clientHost.setPaused(true);

    heldCallbacks.forEach(broker.getEventLoop()::execute);
    cluster.waitUntil(
        "the late commit",
        ofSeconds(1),
        () -> !venue.getMetadata().getSnapshots().committed().isEmpty());
    venue.clientHost.setPaused(false);

    assertThat(snapshots.listSnapshots()).containsExactly(venue.waitForResult(upload));
  }

  @Test
  void uploadContinuesWhenItsProducerOpensANewEpoch() {
    CompletableFuture<SnapshotInfo> upload = snapshots.startStore(producer, 0, SECOND);
    snapshots.waitForNewKey("part");

    venue.waitForResult(
        venue.client.getAppendOutcomeAsync(
            new WriteId(
                STREAM,
                producer.getStreamId(),
                MATCHER,
                producer.getInitialPosition().producerEpoch(),
                1)));

    venue.waitForResult(upload);
    assertThat(snapshots.loadContent()).isEqualTo(SECOND);
  }

  @Test
  void laterUploadOfTheSameProducerEndsTheEarlierOne() {
    CompletableFuture<SnapshotInfo> upload = snapshots.startStore(producer, 0, SECOND);
    snapshots.waitForNewKey("part");

    snapshots.storeSnapshot(producer, 0, FIRST);

    assertFailure(
        Code.PRECONDITION_FAILED, "has begun a later one", () -> venue.waitForResult(upload));
    assertThat(snapshots.loadContent()).isEqualTo(FIRST);
  }

  @Test
  void transfersContinueThroughAnotherBroker() {
    CompletableFuture<SnapshotInfo> upload = snapshots.startStore(producer, 0, SECOND);
    snapshots.waitForNewKey("part");
    ServerHost broker = cluster.getServer("broker-b1");
    broker.powerOff();
    venue.waitForResult(upload);
    broker.start();
    cluster.runFor(ofSeconds(2));

    CompletableFuture<byte[]> load = snapshots.openSnapshot().readAllBytesAsync();
    cluster.runFor(ofMillis(150));
    assertThat(load).isNotDone();
    broker.powerOff();

    assertThat(venue.waitForResult(load)).isEqualTo(SECOND);
  }

  @Test
  void objectStoreOutageFailsTransfersAndKeepsTheSnapshot() {
    snapshots.storeSnapshot(producer, 0, FIRST);
    cluster.getObjectStore().setFault(Fault.FAIL, 1);

    CompletableFuture<SnapshotInfo> upload = snapshots.startStore(producer, 0, SECOND);
    venue.appendRecords(producer, 100);

    assertFailure(
        Code.UNAVAILABLE, "object store request failed", () -> venue.waitForResult(upload));
    assertFailure(Code.UNAVAILABLE, "object store request failed", snapshots::loadContent);
    cluster.getObjectStore().setFault(Fault.NONE, 0);
    assertThat(snapshots.loadContent()).isEqualTo(FIRST);
  }

  @Test
  void commitFailsIfTheBucketHasLostAnAcknowledgedPart() {
    snapshots.storeSnapshot(producer, 0, FIRST);
    CompletableFuture<SnapshotInfo> upload = snapshots.startStore(producer, 0, SECOND);
    snapshots.waitForNewKey("part");

    venue.getObjects().remove(snapshots.listKeys().getLast());

    assertFailure(Code.UNREADABLE, "lacks partIndex=0", () -> venue.waitForResult(upload));
    assertThat(snapshots.loadContent()).isEqualTo(FIRST);
  }

  /**
   * The bucket gate passes changes for up to 1 s after a check, in which a small snapshot is stored
   * whole.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 200, 400, 600, 800})
  void snapshotInAnotherBucketDoesNotCommit(int delayMillis) {
    AtomicBoolean isMisrouted = new AtomicBoolean();
    InMemoryObjectStore otherBucket = cluster.createObjectStore();
    for (ServerHost broker : cluster.getServers(Role.BROKER)) {
      broker.setObjectStoreRouter(
          store -> createEndpoint(store, otherBucket.connect(broker.getEventLoop()), isMisrouted));
    }
    venue.restartBrokers();
    venue.appendObjects(producer, 1);
    snapshots.storeSnapshot(producer, 0, FIRST);
    cluster.runFor(ofMillis(delayMillis));
    isMisrouted.set(true);

    assertFailure(
        Code.UNAVAILABLE, "wrong bucket", () -> snapshots.storeSnapshot(producer, 0, new byte[1]));

    isMisrouted.set(false);
    assertThat(snapshots.loadContent()).isEqualTo(FIRST);
  }

  /** The listing of the parts succeeds, so only the bucket check after the manifest can fail. */
  @Test
  void manifestInAnotherBucketDoesNotCommit() {
    AtomicBoolean isMisrouted = new AtomicBoolean();
    failStoreWithMisroutedManifest(isMisrouted);

    isMisrouted.set(false);
    assertThat(snapshots.loadContent()).isEqualTo(FIRST);
  }

  @Test
  void reportsWrongBucketDuringLoadAsUnavailable() {
    AtomicBoolean isMisrouted = new AtomicBoolean();
    failStoreWithMisroutedManifest(isMisrouted);
    isMisrouted.set(false);
    cluster.runFor(Duration.ofSeconds(5));

    isMisrouted.set(true);

    assertFailure(Code.UNAVAILABLE, "wrong bucket", snapshots::loadContent);
  }

  @Test
  void loadsSnapshotWhosePartIsFirstRequestedFromAnotherServer() {
    snapshots.storeSnapshot(producer, 0, FIRST);
    AtomicBoolean isFaultEnabled = new AtomicBoolean(true);
    InMemoryObjectStore otherBucket = cluster.createObjectStore();
    for (ServerHost broker : cluster.getServers(Role.BROKER)) {
      broker.setObjectStoreRouter(
          store ->
              (ObjectStore)
                  Proxy.newProxyInstance(
                      ObjectStore.class.getClassLoader(),
                      new Class<?>[] {ObjectStore.class},
                      (_, method, arguments) ->
                          method.invoke(
                              method.getName().equals("get")
                                      && arguments[0].toString().contains("/part-")
                                      && isFaultEnabled.getAndSet(false)
                                  ? otherBucket.connect(broker.getEventLoop())
                                  : store,
                              arguments)));
    }
    venue.restartBrokers();

    assertThat(snapshots.loadContent()).isEqualTo(FIRST);
    assertThat(isFaultEnabled).isFalse();
  }

  /** Until the store fails, each upload of a manifest sets {@code isMisrouted}. */
  private void failStoreWithMisroutedManifest(AtomicBoolean isMisrouted) {
    snapshots.storeSnapshot(producer, 0, FIRST);
    AtomicBoolean isFaultEnabled = new AtomicBoolean(true);
    InMemoryObjectStore otherBucket = cluster.createObjectStore();
    for (ServerHost broker : cluster.getServers(Role.BROKER)) {
      broker.setObjectStoreRouter(
          store ->
              interceptManifestPuts(
                  createEndpoint(store, otherBucket.connect(broker.getEventLoop()), isMisrouted),
                  _ -> isMisrouted.set(isFaultEnabled.get())));
    }
    venue.restartBrokers();

    assertFailure(
        Code.UNAVAILABLE, "wrong bucket", () -> snapshots.storeSnapshot(producer, 0, SECOND));
    isFaultEnabled.set(false);
  }

  @Test
  void deletesAnAbandonedUploadAfterItsTimeout() {
    snapshots.storeSnapshot(producer, 0, FIRST);
    List<String> committedKeys = snapshots.listKeys();
    snapshots.startStore(producer, 0, SECOND);
    snapshots.waitForNewKey("part");

    venue.clientHost.powerOff();
    cluster.runFor(SnapshotSweeper.UPLOAD_TIMEOUT);
    assertThat(venue.getMetadata().getSnapshots().uploads()).hasSize(1);
    cluster.runFor(SnapshotSweeper.TICK_INTERVAL.plus(SWEEP_TIMEOUT));

    assertThat(snapshots.listKeys()).isEqualTo(committedKeys);
  }

  @Test
  void closeOfTheClientFailsItsTransfers() {
    snapshots.storeSnapshot(producer, 0, FIRST);
    CompletableFuture<byte[]> load = snapshots.openSnapshot().readAllBytesAsync();
    CompletableFuture<SnapshotInfo> upload = snapshots.startStore(producer, 0, SECOND);
    cluster.runFor(ofMillis(40));

    venue.client.closeAsync();

    assertFailure(Code.CLOSED, "closed", () -> venue.waitForResult(load));
    assertFailure(Code.CLOSED, "closed", () -> venue.waitForResult(upload));
  }

  private static ObjectStore createEndpoint(
      ObjectStore store, ObjectStore otherStore, AtomicBoolean isMisrouted) {
    return (ObjectStore)
        Proxy.newProxyInstance(
            ObjectStore.class.getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (_, method, arguments) ->
                method.invoke(isMisrouted.get() ? otherStore : store, arguments));
  }

  private static ObjectStore holdManifestCallbacks(
      ObjectStore store, List<Runnable> heldCallbacks) {
    return interceptManifestPuts(
        store,
        arguments -> {
          Runnable onStored = (Runnable) arguments[2];
          arguments[2] = (Runnable) () -> heldCallbacks.add(onStored);
        });
  }

  private static ObjectStore interceptManifestPuts(
      ObjectStore store, Consumer<Object[]> argumentInterceptor) {
    return (ObjectStore)
        Proxy.newProxyInstance(
            ObjectStore.class.getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (_, method, arguments) -> {
              if (method.getName().equals("put") && ((String) arguments[0]).contains("manifest")) {
                argumentInterceptor.accept(arguments);
              }
              return method.invoke(store, arguments);
            });
  }
}
