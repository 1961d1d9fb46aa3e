package io.orderbus.simulation.archive;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.InMemoryObjectStore;
import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.ObjectStore.Page;
import io.orderbus.broker.offline.BucketVerifier.StreamReport;
import io.orderbus.broker.offline.ClusterRestorer.GapPolicy;
import io.orderbus.broker.role.BrokerTuning;
import io.orderbus.client.Producer;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.ServerHost;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The bucket deletes every object, markers included, that is older than twice the retention. */
final class ExpiryRuleTest {
  private static final int RETENTION_SECONDS = 12;
  private static final byte[] CONTENT = SnapshotCluster.createContent(1, 100);

  private final ArchiveCluster venue =
      new ArchiveCluster(
          ClusterConfig.DEFAULT.withTuning(
              BrokerTuning.DEFAULT.withProducerLimits(10, Duration.ZERO)));

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void keepsProducersOfIdleStream(int laterProducerCount) {
    Producer gateway = venue.openProducer("gateway");
    venue.appendRecords(gateway, 3);
    for (int index = 0; index < laterProducerCount; index++) {
      venue.appendRecords(venue.openProducer("job-" + index), 1);
    }

    runUnderRule();

    var position =
        venue.restoreAs("new", GapPolicy.FAIL).openProducer("gateway").getInitialPosition();
    assertThat(position.lastSequence()).isEqualTo(3);
    assertThat(position.cursor()).hasValue(2);
  }

  @Test
  void keepsSnapshotAndTheRecordsAfterIt() {
    var snapshots = new SnapshotCluster(venue);
    byte[] content = SnapshotCluster.createContent(1, 100);
    Producer matcher = venue.openProducer(SnapshotCluster.MATCHER);
    venue.appendRecords(matcher, 10);
    snapshots.storeSnapshot(matcher, 5, content);

    runUnderRule();

    venue.restartBrokers();
    assertThat(snapshots.loadContent()).isEqualTo(content);
    assertThat(venue.readRecords(5)).isEqualTo(ArchiveCluster.listRecords("old", 5, 10));
  }

  @Test
  void keepsEmptyStream() {
    runUnderRule();

    assertThat(venue.restoreAs("new", GapPolicy.FAIL).readRecords(0)).isEmpty();
  }

  @Test
  void storesNewCheckpointOfIdleStreamWhoseObjectsAreGone() {
    venue.appendObjects(venue.openProducer("gateway"), 1);
    venue.cluster.runFor(ofSeconds(20));

    venue.getObjects().keySet().removeIf(key -> key.startsWith("old/"));
    venue.cluster.runFor(ofSeconds(15));

    assertThat(
            venue
                .restoreAs("new", GapPolicy.KEEP)
                .openProducer("gateway")
                .getInitialPosition()
                .lastSequence())
        .isEqualTo(10);
  }

  @Test
  void keepsRestoredSnapshotAndTheRecordsAfterIt() {
    ArchiveCluster restored = restoreWithSnapshot();
    var snapshots = new SnapshotCluster(restored);
    assertThat(snapshots.loadContent()).isEqualTo(CONTENT);

    applyRule(restored);

    restored.restartBrokers();
    assertThat(snapshots.loadContent()).isEqualTo(CONTENT);
    assertThat(restored.readRecords(5)).isEqualTo(ArchiveCluster.listRecords("old", 5, 20));
    assertThat(restored.getObjects().keySet()).noneMatch(key -> key.startsWith("old/"));
    assertIntact(restored);
  }

  @Test
  void keepsRestoredSnapshotThroughASecondRestore() {
    ArchiveCluster first = restoreWithSnapshot();
    applyRule(first);
    ArchiveCluster second = first.restoreAs("third", GapPolicy.FAIL, /* seed= */ 3);
    var snapshots = new SnapshotCluster(second);
    assertThat(snapshots.loadContent()).isEqualTo(CONTENT);

    applyRule(second);

    second.restartBrokers();
    assertThat(snapshots.loadContent()).isEqualTo(CONTENT);
    assertThat(second.readRecords(5)).isEqualTo(ArchiveCluster.listRecords("old", 5, 20));
    assertIntact(second);
  }

  @Test
  void changesNoObjectOfTheOriginAndDeletesObsoleteCopies() {
    ArchiveCluster restored = restoreWithSnapshot();
    var originObjects = new TreeMap<>(restored.getObjects().subMap("old/", "old/~"));
    var copies = restored.getObjects().subMap("new/origins/", "new/origins/~");
    restored.setRetention(ofSeconds(RETENTION_SECONDS));
    restored.cluster.runFor(ofSeconds(20));
    assertThat(copies).isNotEmpty();

    new SnapshotCluster(restored).storeSnapshot(appendObject(restored), 25, CONTENT);
    restored.cluster.runFor(SnapshotCluster.SWEEP_TIMEOUT);

    assertThat(copies).isEmpty();
    // Arrays are compared by identity, and each copy stores a new one.
    assertThat(restored.getObjects().subMap("old/", "old/~").equals(originObjects)).isTrue();
  }

  @Test
  void deletesCopiesWithTheirStream() {
    ArchiveCluster restored = restoreWithSnapshot();
    var copies = restored.getObjects().subMap("new/origins/", "new/origins/~");
    restored.setRetention(ofSeconds(RETENTION_SECONDS));
    restored.cluster.runFor(ofSeconds(20));
    assertThat(copies).isNotEmpty();

    restored.waitForResult(restored.client.getAdmin().deleteStreamAsync(ArchiveCluster.STREAM));
    restored.cluster.runFor(ofSeconds(30));

    assertThat(copies).isEmpty();
  }

  @Test
  void truncatedRestoreKeepsTheCopiesOfADroppedOrigin() {
    venue.appendObjects(storeSnapshot(), 3);
    ArchiveCluster first = venue.restoreAs("new", GapPolicy.FAIL);
    applyRule(first);
    String gapKey = venue.listKeys().get(venue.listKeys().size() - 2).toString();
    assertThat(first.getObjects().remove("new/origins/0000000001/" + gapKey)).isNotNull();

    ArchiveCluster second = first.restoreAs("third", GapPolicy.TRUNCATE, /* seed= */ 3);
    second.getObjects().keySet().removeIf(key -> key.startsWith("new/"));

    long gapOffset = ObjectKey.parse(gapKey).orElseThrow().start().offset();
    assertThat(gapOffset).isGreaterThanOrEqualTo(10);
    assertThat(second.readRecords(0)).isEqualTo(ArchiveCluster.listRecords("old", 0, gapOffset));
    assertThat(new SnapshotCluster(second).loadContent()).isEqualTo(CONTENT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"old/", "new/origins/"})
  void renewsFromTheIntactObjectWhetherTheOriginalOrItsCopyWasDamaged(String damagedPrefix) {
    ArchiveCluster restored = restoreWithSnapshot();
    restored.setRetention(ofSeconds(RETENTION_SECONDS));
    restored.cluster.runFor(ofSeconds(20));
    var damaged = restored.getObjects().subMap(damagedPrefix, damagedPrefix + "~");
    assertThat(damaged).isNotEmpty();
    damaged.replaceAll((_, content) -> Arrays.copyOf(content, content.length - 1));

    restored.cluster.runFor(ofSeconds(20));
    restored.getObjects().keySet().removeIf(key -> key.startsWith("old/"));
    restored.restartBrokers();

    assertThat(new SnapshotCluster(restored).loadContent()).isEqualTo(CONTENT);
    assertThat(restored.readRecords(5)).isEqualTo(ArchiveCluster.listRecords("old", 5, 20));
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 20})
  void keepsSnapshotUnderARuleThatIsSlightlyLongerThanTheRetention(int offset) {
    var snapshots = new SnapshotCluster(venue);
    venue.setRetention(ofSeconds(60));
    Producer matcher = venue.openProducer(SnapshotCluster.MATCHER);
    venue.appendObjects(matcher, 2);
    snapshots.storeSnapshot(matcher, offset, CONTENT);

    applyRule(venue, /* ruleSeconds= */ 61, /* durationSeconds= */ 400);

    venue.restartBrokers();
    assertThat(snapshots.loadContent()).isEqualTo(CONTENT);
    assertThat(venue.readRecords(offset)).isEqualTo(ArchiveCluster.listRecords("old", offset, 20));
    assertThat(
            venue
                .restoreAs("new", GapPolicy.FAIL)
                .openProducer(SnapshotCluster.MATCHER)
                .getInitialPosition()
                .lastSequence())
        .isEqualTo(20);
  }

  @Test
  void reportsARefusedRenewalAndRenewsTheOtherObjects() {
    AtomicBoolean isRefused = new AtomicBoolean(true);
    for (ServerHost broker : venue.cluster.getServers(Role.BROKER)) {
      broker.setObjectStoreRouter(store -> refuseManifestCopies(broker, store, isRefused));
    }
    venue.restartBrokers();
    storeSnapshot();
    venue.setRetention(ofSeconds(RETENTION_SECONDS));
    venue.cluster.runFor(ofSeconds(12));
    assertThat(listProblemKinds(venue)).containsExactly("object_store_failing");

    applyRule(venue);

    assertThat(new SnapshotCluster(venue).loadContent()).isEqualTo(CONTENT);
    assertThat(venue.readRecords(5)).isEqualTo(ArchiveCluster.listRecords("old", 5, 10));
    isRefused.set(false);
    venue.cluster.runFor(ofSeconds(15));
    assertThat(listProblemKinds(venue)).isEmpty();
  }

  /** An empty server gets four of five listings, or copies of each key. */
  @ParameterizedTest
  @ValueSource(strings = {"list", "copy"})
  void renewsASnapshotThatAnEmptyServerLacks(String misroutedMethod) {
    storeSnapshot();
    Map<String, Integer> countsByKey = new HashMap<>();
    venue.redirectRequests(
        venue.cluster.createObjectStore(),
        (method, key) ->
            method.equals(misroutedMethod)
                && key.startsWith("old/snapshots/0000000001/")
                && countsByKey.merge(key, 1, Integer::sum) % 5 != 0);

    applyRule(venue);

    assertThat(venue.verifyBucket()).flatMap(StreamReport::problems).isEmpty();
    assertThat(new SnapshotCluster(venue).listKeys()).anyMatch(key -> key.contains("/part-"));
  }

  @Test
  void renewsASnapshotWhileAnEmptyServerGetsAllUnprovenListings() {
    storeSnapshot();
    InMemoryObjectStore empty = venue.cluster.createObjectStore();
    for (ServerHost broker : venue.cluster.getServers(Role.BROKER)) {
      broker.setObjectStoreRouter(
          store ->
              redirectUnprovenListings(
                  store,
                  empty.connect(broker.getEventLoop()),
                  prefix -> prefix.startsWith("old/snapshots/0000000001/")));
    }
    venue.restartBrokers();

    applyRule(venue);

    assertThat(venue.verifyBucket()).flatMap(StreamReport::problems).isEmpty();
    assertThat(new SnapshotCluster(venue).listKeys()).anyMatch(key -> key.contains("/part-"));
  }

  @Test
  void renewsASnapshotThatASecondServerHasToo() {
    storeSnapshot();
    InMemoryObjectStore copy = venue.cluster.createObjectStore();
    copy.getObjects().putAll(venue.getObjects());
    venue.redirectRequests(copy, (method, key) -> method.equals("copy") && key.contains("/part-"));

    applyRule(venue);

    assertThat(new SnapshotCluster(venue).listKeys()).anyMatch(key -> key.contains("/part-"));
  }

  @Test
  void renewsASnapshotThatASecondServerHasTooWithPagesOfOneKey() {
    storeSnapshot();
    venue.cluster.getObjectStore().setMaxPageKeyCount(1);
    InMemoryObjectStore copy = venue.cluster.createObjectStore();
    copy.getObjects().putAll(venue.getObjects());
    for (ServerHost broker : venue.cluster.getServers(Role.BROKER)) {
      broker.setObjectStoreRouter(
          store -> {
            ObjectStore second = copy.connect(broker.getEventLoop());
            return (ObjectStore)
                Proxy.newProxyInstance(
                    ObjectStore.class.getClassLoader(),
                    new Class<?>[] {ObjectStore.class},
                    (_, method, arguments) -> {
                      boolean isRedirected =
                          switch (method.getName()) {
                            case "copy" -> arguments[0].toString().contains("/part-");
                            case "list" ->
                                arguments[0].toString().contains("/snapshots/")
                                    && (int) arguments[2] == 1;
                            default -> false;
                          };
                      return method.invoke(isRedirected ? second : store, arguments);
                    });
          });
    }
    venue.restartBrokers();

    venue.setRetention(ofSeconds(RETENTION_SECONDS));
    applyRule(venue, 2 * RETENTION_SECONDS, /* durationSeconds= */ 40);

    assertThat(new SnapshotCluster(venue).listKeys()).anyMatch(key -> key.contains("/part-"));
  }

  @Test
  void reportsARenewalThatReachesOnlyASecondServer() {
    storeSnapshot();
    InMemoryObjectStore copy = venue.cluster.createObjectStore();
    copy.getObjects().putAll(venue.getObjects());
    AtomicBoolean isMisrouted = new AtomicBoolean(true);
    venue.redirectRequests(copy, (_, key) -> isMisrouted.get() && key.contains("/part-"));

    venue.setRetention(ofSeconds(RETENTION_SECONDS));
    venue.cluster.runFor(ofSeconds(20));
    assertThat(listProblemKinds(venue)).containsExactly("object_store_failing");

    isMisrouted.set(false);
    venue.cluster.runFor(ofSeconds(15));
    assertThat(listProblemKinds(venue)).isEmpty();
  }

  /** A stale copy has only later objects, and gets each listing that requests no proof. */
  @Test
  void renewsRecordsThatATruncatedPageOfASecondServerOmits() {
    venue.appendObjects(storeSnapshot(), 3);
    InMemoryObjectStore copy = venue.cluster.createObjectStore();
    venue.listKeys().stream()
        .filter(key -> key.start().offset() >= 20)
        .forEach(
            key -> copy.getObjects().put(key.toString(), venue.getObjects().get(key.toString())));
    copy.setMaxPageKeyCount(1);
    for (ServerHost broker : venue.cluster.getServers(Role.BROKER)) {
      broker.setObjectStoreRouter(
          store ->
              redirectUnprovenListings(
                  store, copy.connect(broker.getEventLoop()), "old/0000000001/"::equals));
    }
    venue.restartBrokers();

    applyRule(venue);

    assertThat(venue.restoreAs("new", GapPolicy.FAIL).readRecords(5))
        .isEqualTo(ArchiveCluster.listRecords("old", 5, 40));
  }

  /** As in a versioned bucket of SeaweedFS, where delete markers fill the rest of the page. */
  @Test
  @SuppressWarnings("unchecked")
  void renewsRecordsAfterAPageThatIsFalselyComplete() {
    venue.appendObjects(storeSnapshot(), 3);
    for (ServerHost broker : venue.cluster.getServers(Role.BROKER)) {
      broker.setObjectStoreRouter(
          store ->
              (ObjectStore)
                  Proxy.newProxyInstance(
                      ObjectStore.class.getClassLoader(),
                      new Class<?>[] {ObjectStore.class},
                      (_, method, arguments) -> {
                        if (method.getName().equals("list")
                            && arguments[0].equals("old/0000000001/")
                            && (int) arguments[2] != ObjectStore.ALL_KEYS) {
                          var onPage = (Consumer<Page>) arguments[3];
                          arguments[3] =
                              (Consumer<Page>)
                                  page ->
                                      onPage.accept(
                                          new Page(
                                              page.objects().stream().limit(2).toList(),
                                              /* isTruncated= */ false));
                        }
                        return method.invoke(store, arguments);
                      }));
    }
    venue.restartBrokers();

    venue.setRetention(ofSeconds(RETENTION_SECONDS));
    venue.cluster.runFor(ofSeconds(1));
    List<ObjectKey> heldKeys =
        venue.listKeys().stream().filter(key -> key.end().offset() > 5).toList();
    applyRule(venue, 2 * RETENTION_SECONDS, /* durationSeconds= */ 60);

    assertThat(venue.listKeys()).containsAll(heldKeys);
  }

  /** The first listings under the earlier cluster's prefix reach an empty server. */
  @ParameterizedTest
  @ValueSource(strings = {"old/0000000001/", "old/snapshots/0000000001/part-"})
  void copiesOriginObjectsThatAListingOfASecondServerOmits(String misroutedPrefix) {
    ArchiveCluster restored = restoreWithSnapshot();
    AtomicBoolean isMisrouted = new AtomicBoolean(true);
    restored.redirectRequests(
        restored.cluster.createObjectStore(),
        (method, key) ->
            isMisrouted.get() && method.equals("list") && key.startsWith(misroutedPrefix));

    restored.setRetention(Duration.ofHours(1));
    restored.cluster.runFor(ofSeconds(5));
    isMisrouted.set(false);
    restored.cluster.runFor(ofSeconds(20));

    restored.getObjects().keySet().removeIf(key -> key.startsWith("old/"));
    restored.restartBrokers();
    assertThat(new SnapshotCluster(restored).loadContent()).isEqualTo(CONTENT);
    assertThat(restored.readRecords(5)).isEqualTo(ArchiveCluster.listRecords("old", 5, 20));
  }

  @Test
  @ExpectedToFail(
      value = "A bucket without objects and markers answers as an empty second server does",
      withExceptions = AssertionError.class)
  void resumesOffloadAfterAStopThatOutlastsTheRule() {
    venue.appendObjects(venue.openProducer("gateway"), 1);
    venue.cluster.getServers(Role.BROKER).forEach(ServerHost::kill);
    applyRule(venue, /* ruleSeconds= */ 5, /* durationSeconds= */ 10);
    venue.cluster.getServers(Role.BROKER).forEach(ServerHost::start);

    venue.appendRecords(venue.openProducer("gateway"), 10);
    venue.cluster.runFor(ofSeconds(30));

    assertThat(venue.getMetadata().offloadedOffset()).isEqualTo(20);
  }

  /** The {@code startAfter} of a proven listing ends with the id of its marker's copy. */
  private static ObjectStore redirectUnprovenListings(
      ObjectStore store, ObjectStore destination, Predicate<String> prefixFilter) {
    return (ObjectStore)
        Proxy.newProxyInstance(
            ObjectStore.class.getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (_, method, arguments) -> {
              boolean isRedirected =
                  method.getName().equals("list")
                      && prefixFilter.test(arguments[0].toString())
                      && !arguments[1].toString().matches(".*\\.[0-9a-f]{32}");
              return method.invoke(isRedirected ? destination : store, arguments);
            });
  }

  @SuppressWarnings("unchecked")
  private static ObjectStore refuseManifestCopies(
      ServerHost broker, ObjectStore store, AtomicBoolean isRefused) {
    return (ObjectStore)
        Proxy.newProxyInstance(
            ObjectStore.class.getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (_, method, arguments) -> {
              if (isRefused.get()
                  && method.getName().equals("copy")
                  && arguments[0].toString().contains("/manifest-")) {
                var onFailure = (Consumer<RuntimeException>) arguments[arguments.length - 1];
                broker
                    .getEventLoop()
                    .execute(() -> onFailure.accept(new IllegalStateException("AccessDenied")));
                return null;
              }
              return method.invoke(store, arguments);
            });
  }

  private Producer storeSnapshot() {
    Producer matcher = venue.openProducer(SnapshotCluster.MATCHER);
    venue.appendRecords(matcher, 10);
    new SnapshotCluster(venue).storeSnapshot(matcher, 5, CONTENT);
    return matcher;
  }

  private ArchiveCluster restoreWithSnapshot() {
    venue.appendObjects(storeSnapshot(), 1);
    return venue.restoreAs("new", GapPolicy.FAIL);
  }

  private static Producer appendObject(ArchiveCluster venue) {
    Producer matcher = venue.openProducer(SnapshotCluster.MATCHER);
    venue.cluster.runFor(ofSeconds(2));
    venue.appendObjects(matcher, 1);
    return matcher;
  }

  private static void applyRule(ArchiveCluster venue) {
    venue.setRetention(ofSeconds(RETENTION_SECONDS));
    applyRule(venue, 2 * RETENTION_SECONDS, /* durationSeconds= */ 140);
  }

  static void applyRule(ArchiveCluster venue, int ruleSeconds, int durationSeconds) {
    // Each put or copy stores a new array.
    IdentityHashMap<byte[], Integer> agesByContent = new IdentityHashMap<>();
    for (int second = 0; second < durationSeconds; second++) {
      venue.cluster.runFor(ofSeconds(1));
      venue
          .getObjects()
          .values()
          .removeIf(content -> agesByContent.merge(content, 1, Integer::sum) > ruleSeconds);
    }
  }

  private static List<String> listProblemKinds(ArchiveCluster venue) {
    return venue.waitForResult(venue.client.getAdmin().getClusterStatusAsync()).problems().stream()
        .map(problem -> problem.kind())
        .toList();
  }

  private void runUnderRule() {
    applyRule(venue);
    assertIntact(venue);
  }

  private static void assertIntact(ArchiveCluster venue) {
    assertThat(venue.waitForResult(venue.client.getAdmin().getClusterStatusAsync()).problems())
        .isEmpty();
    assertThat(venue.verifyBucket())
        .singleElement()
        .extracting(StreamReport::problems)
        .isEqualTo(List.of());
  }
}
