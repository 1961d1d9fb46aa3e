package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.TIMEOUT;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.InMemoryObjectStore.Fault;
import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.StreamDescriptor;
import io.orderbus.broker.offline.BucketVerifier.StreamReport;
import io.orderbus.broker.offline.ClusterRestorer.GapPolicy;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.scenario.Operator;
import io.orderbus.simulation.standby.Regions;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Records that only bundles hold survive the faults of the bucket, or those are reported. */
final class BundleFaultTest {
  private static final Duration BUNDLE_TIME = QuietCluster.CHECKPOINT_INTERVAL.plusSeconds(2);
  private static final List<String> STREAM_NAMES = List.of("first", "second", "third");
  private static final List<String> BUNDLED_NAMES = List.of("first", "third");

  private QuietCluster quiet = new QuietCluster(1, ofHours(1));

  @Test
  void verifiesAndRestoresStreamThatOnlyBundlesHave() {
    String descriptorPrefix = StreamDescriptor.formatPrefix("old", /* streamId= */ 3);
    quiet.venue.failRequests(
        (method, key) -> method.equals("put") && key.startsWith(descriptorPrefix));
    createStreams();
    appendRecords(2);

    assertThat(QuietCluster.verifyEndOffsets(quiet.venue)).containsEntry("", 2L);
    ArchiveCluster restored = quiet.venue.restoreAs("new", GapPolicy.FAIL);
    assertThat(restored.waitForResult(restored.client.getEndOffsetAsync("restored-3")))
        .isEqualTo(2);
  }

  @Test
  void namesStreamThatChangedItsOwnerBeforeItsDescriptorWasStored() {
    createStreams();
    appendRecords(1);
    quiet.cluster.getObjectStore().setFault(Fault.FAIL, 1);
    quiet.createStream("orders");
    quiet.moveStream("orders", "broker-a1");
    quiet.moveStream("orders", QuietCluster.OWNER_ID);
    quiet.appendRecord("orders");
    quiet.cluster.getObjectStore().setFault(Fault.FAIL, 0);
    quiet.cluster.runFor(BUNDLE_TIME);

    assertThat(QuietCluster.verifyEndOffsets(quiet.venue)).containsEntry("orders", 1L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"put", "delete"})
  void reportsRefusedRequestUntilItSucceeds(String refusedMethod) {
    quiet = new QuietCluster(1, ofSeconds(5));
    var isRefused = new AtomicBoolean(true);
    quiet.venue.failRequests(
        (method, key) ->
            isRefused.get() && method.equals(refusedMethod) && key.contains("/-bundles/"));
    var operator = new Operator(quiet.cluster, "a");
    createStreams();
    appendRecords(4);

    assertThat(operator.waitForProblem("object_store_failing").description()).contains("-bundles/");

    isRefused.set(false);
    operator.waitUntilHealthy();
    quiet.cluster.waitUntil("the deletions", TIMEOUT, () -> quiet.listBundleKeys().isEmpty());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsAndReportsUnreadableBundle(boolean isArchived) {
    createStreams();
    appendRecords(1);
    quiet.loseAllDisks();
    String key = quiet.listBundleKeys().getLast();
    if (isArchived) {
      quiet.cluster.getObjectStore().getArchivedKeys().add(key);
    } else {
      quiet
          .cluster
          .getObjectStore()
          .corruptObject(key, quiet.venue.getObjects().get(key).length / 2);
    }

    quiet.cluster.runFor(ofMinutes(10).plusSeconds(10));

    assertThat(quiet.listBundleKeys()).contains(key);
    assertThat(new Operator(quiet.cluster, "a").waitForProblem("history_unreadable").description())
        .contains(key);
  }

  /** A stream id that no checksum covers would give one stream's records to another. */
  @Test
  void takesOnlyTheIntactPartsOfABundleWithAnyCorruptByte() {
    storeSharedBundle();
    Map<String, Long> endOffsets = QuietCluster.verifyEndOffsets(quiet.venue);
    byte[] content = quiet.venue.getObjects().get(quiet.listBundleKeys().getLast());

    for (int index = 0; index < content.length; index++) {
      content[index] ^= 1;
      List<StreamReport> reports = quiet.venue.verifyBucket();
      content[index] ^= 1;

      assertThat(reports)
          .as("index=%d", index)
          .hasSameSizeAs(STREAM_NAMES)
          .allMatch(report -> report.problems().size() == 1)
          .filteredOn(report -> report.endOffset() != endOffsets.get(report.name()))
          .hasSizeLessThanOrEqualTo(1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresAndAssessesTheIntactPartsOfACorruptBundle(boolean isTruncated) {
    storeSharedBundle();
    quiet.loseAllDisks();
    String key = quiet.listBundleKeys().getLast();
    byte[] content = quiet.venue.getObjects().get(key);
    content[content.length - 10] ^= 1;
    quiet
        .venue
        .getObjects()
        .put(key, Arrays.copyOf(content, content.length - (isTruncated ? 9 : 0)));

    ArchiveCluster restored = quiet.venue.restoreAs("new", GapPolicy.TRUNCATE);
    BUNDLED_NAMES.forEach(this::acceptLoss);

    assertThat(BUNDLED_NAMES)
        .map(name -> restored.waitForResult(restored.client.getEndOffsetAsync(name)))
        .containsExactlyInAnyOrder(2L, 1L);
    assertThat(BUNDLED_NAMES)
        .map(name -> waitForResumedOffset(name, TIMEOUT))
        .containsExactlyInAnyOrder(2L, 1L);
    assertThat(new Operator(quiet.cluster, "a").waitForProblem("history_unreadable").description())
        .contains(key);
  }

  @Test
  void acceptedLossWaitsForArchivedBundle() {
    createStreams();
    appendRecords(2);
    quiet.loseAllDisks();
    quiet.cluster.getObjectStore().getArchivedKeys().addAll(quiet.listBundleKeys());

    acceptLoss("third");
    quiet.cluster.runFor(ofSeconds(10));
    assertThat(getStream("third").getResumedOffsets()).isEmpty();
    new Operator(quiet.cluster, "a").waitForProblem("history_unreadable");

    quiet.cluster.getObjectStore().getArchivedKeys().clear();
    assertThat(waitForResumedOffset("third", TIMEOUT)).isEqualTo(2);
  }

  @Test
  void acceptedLossKeepsItsOwnerDuringSlowListingOfBundles() {
    createStreams();
    appendRecords(2);
    delayBundleListings(quiet.cluster, ofSeconds(100));
    quiet.loseAllDisks();

    acceptLoss("third");

    assertThat(waitForResumedOffset("third", ofSeconds(110))).isEqualTo(2);
  }

  @Test
  void refusedUploadDoesNotBlockAcceptedLossOfAnotherStream() {
    createStreams();
    appendRecords(2);
    quiet.cluster.getServers(Role.STORAGE).forEach(ServerHost::kill);
    var isRefused = new AtomicBoolean(true);
    String prefix = ObjectKey.formatPrefix("old", getStream("second").streamId());
    quiet.venue.failRequests(
        (method, key) -> isRefused.get() && method.equals("put") && key.startsWith(prefix));
    quiet.loseAllDisks();
    quiet.cluster.getServers(Role.BROKER).stream().skip(1).forEach(ServerHost::kill);

    acceptLoss("second");
    quiet.cluster.runFor(ofSeconds(3));
    acceptLoss("third");

    assertThat(waitForResumedOffset("third", ofSeconds(20))).isEqualTo(2);
    assertThat(getStream("second").getResumedOffsets()).isEmpty();
    isRefused.set(false);
    assertThat(waitForResumedOffset("second", TIMEOUT)).isEqualTo(2);
  }

  @Test
  void keepEndsAtLastCheckpointIfBundleFollowsCorruptObject() {
    quiet = new QuietCluster(1, ofSeconds(5));
    createStreams();
    appendRecords(12);
    long endOffset = QuietCluster.verifyEndOffsets(quiet.venue).get("first");
    while (quiet.venue.listKeys().getLast().end().offset() == endOffset) {
      appendRecords(1);
      endOffset++;
    }
    List<ObjectKey> keys = quiet.venue.listKeys();
    quiet.cluster.getObjectStore().corruptObject(keys.getLast().toString(), /* byteIndex= */ 100);

    ArchiveCluster restored = quiet.venue.restoreAs("new", GapPolicy.KEEP);

    assertThat(restored.waitForResult(restored.client.getEndOffsetAsync("first")))
        .isPositive()
        .isEqualTo(keys.getLast().start().offset());
  }

  @Test
  void deletedStreamsDoNotDelayAnObject() {
    quiet = new QuietCluster(1, ofSeconds(5));
    quiet.createStream("first");
    List<String> names = IntStream.range(0, 20).mapToObj(index -> "job-" + index).toList();
    names.forEach(quiet::createStream);
    names.forEach(quiet::appendRecord);
    quiet.cluster.runFor(BUNDLE_TIME);
    names.forEach(
        name -> quiet.venue.waitForResult(quiet.venue.client.getAdmin().deleteStreamAsync(name)));

    quiet.appendRecord("first");

    quiet.cluster.waitUntil(
        "the offload", ofSeconds(15), () -> getStream("first").offloadedOffset() == 1);
  }

  @Test
  void standbyStoresRecordsWhoseCheckpointThePrimaryDefers() {
    createStreams();
    var regions = new Regions(quiet.cluster);
    STREAM_NAMES.forEach(regions::waitForMirror);
    appendRecords(3);

    assertThat(QuietCluster.verifyEndOffsets(new ArchiveCluster(regions.standby)).values())
        .containsExactly(3L, 3L, 3L);
  }

  @Test
  void promotionDoesNotWaitForBundles() {
    createStreams();
    var regions = new Regions(quiet.cluster);
    delayBundleListings(regions.standby, ofHours(1));
    new ArchiveCluster(regions.standby).restartBrokers();
    STREAM_NAMES.forEach(regions::waitForMirror);
    appendRecords(1);
    quiet.cluster.getServers().forEach(ServerHost::kill);

    regions.promoteStandby();

    assertThat(regions.standby.getMetadata().getStreams())
        .hasSize(STREAM_NAMES.size())
        .allMatch(stream -> stream.getResumedOffsets().equals(List.of(1L)));
  }

  private void createStreams() {
    STREAM_NAMES.forEach(quiet::createStream);
  }

  /** The last bundle has the second record of each of {@link #BUNDLED_NAMES}. */
  private void storeSharedBundle() {
    createStreams();
    appendRecords(1);
    quiet.cluster.runFor(BUNDLE_TIME.multipliedBy(3));
    int bundleCount = quiet.listBundleKeys().size();
    BUNDLED_NAMES.forEach(quiet::appendRecord);
    quiet.cluster.waitUntil("a bundle", TIMEOUT, () -> quiet.listBundleKeys().size() > bundleCount);
  }

  private void appendRecords(int recordCount) {
    for (int index = 0; index < recordCount; index++) {
      STREAM_NAMES.forEach(quiet::appendRecord);
      quiet.cluster.runFor(BUNDLE_TIME);
    }
  }

  private void acceptLoss(String streamName) {
    quiet.venue.waitForResult(quiet.venue.client.getAdmin().acceptDataLossAsync(streamName));
  }

  private long waitForResumedOffset(String streamName, Duration timeout) {
    quiet.cluster.waitUntil(
        "the end of the assessment",
        timeout,
        () -> !getStream(streamName).getResumedOffsets().isEmpty());
    return getStream(streamName).getResumedOffsets().getLast();
  }

  private StreamMetadata getStream(String streamName) {
    return quiet.cluster.getMetadata().findStream(streamName).orElseThrow();
  }

  /** Takes effect at each broker's next start. */
  private static void delayBundleListings(SimulatedCluster cluster, Duration delay) {
    for (ServerHost broker : cluster.getServers(Role.BROKER)) {
      broker.setObjectStoreRouter(
          store ->
              (ObjectStore)
                  Proxy.newProxyInstance(
                      ObjectStore.class.getClassLoader(),
                      new Class<?>[] {ObjectStore.class},
                      (_, method, arguments) -> {
                        if (!method.getName().equals("list")
                            || !arguments[0].toString().endsWith("/-bundles/")) {
                          return method.invoke(store, arguments);
                        }
                        broker
                            .getEventLoop()
                            .schedule(
                                delay.toNanos(), () -> call(() -> method.invoke(store, arguments)));
                        return null;
                      }));
    }
  }

  private static void call(Callable<?> request) {
    try {
      request.call();
    } catch (Exception e) {
      throw new AssertionError(e);
    }
  }
}
