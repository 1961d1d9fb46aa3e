package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.ObjectStore.Page;
import io.orderbus.archive.ObjectStore.Summary;
import io.orderbus.client.Producer;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ServerHost;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Listings behave as in a versioned bucket of SeaweedFS, except those for all keys. */
final class DeleteMarkerTest {
  private static final String ENTRY_PREFIX = "old/0000000001/";
  private static final String PROOF_SUFFIX = "\\.[0-9a-f]{32}$";
  private static final Page EMPTY_PAGE = new Page(List.of(), /* isTruncated= */ false);

  private final ArchiveCluster venue = new ArchiveCluster();

  @Test
  void readsRecordsAfterAPageOfDeleteMarkers() {
    venue.appendObjects(venue.openProducer("gateway"), 2);

    rewritePages(
        (startAfter, page) ->
            startAfter.startsWith(ENTRY_PREFIX) && startAfter.endsWith("z") ? EMPTY_PAGE : page);

    assertThat(venue.readRecords(0)).isEqualTo(ArchiveCluster.listRecords("old", 0, 20));
  }

  /** Each page is falsely complete after three keys, and repeats the key before its proof. */
  @Test
  void commitsASnapshotWhosePartsExceedOnePage() {
    rewritePages(
        (startAfter, page) -> {
          if (!startAfter.contains("/part-") || page.objects().size() < 2) {
            return page;
          }
          String previousKey = startAfter.replaceFirst(PROOF_SUFFIX, "");
          Stream<Summary> repeated =
              Stream.ofNullable(venue.getObjects().get(previousKey))
                  .filter(_ -> !previousKey.equals(startAfter))
                  .map(content -> new Summary(previousKey, content.length));
          return new Page(
              Stream.concat(repeated, page.objects().stream()).limit(3).toList(),
              /* isTruncated= */ false);
        });
    var snapshots = new SnapshotCluster(venue);
    byte[] content = SnapshotCluster.createContent(1, 3 << 20);
    Producer matcher = venue.openProducer(SnapshotCluster.MATCHER);
    venue.appendRecords(matcher, 10);

    snapshots.storeSnapshot(matcher, 5, content);

    assertThat(snapshots.loadContent()).isEqualTo(content);
  }

  @Test
  void deletesObjectsAfterAPageOfDeleteMarkers() {
    venue.appendObjects(venue.openProducer("gateway"), 2);
    rewritePages((startAfter, page) -> startAfter.equals(ENTRY_PREFIX) ? EMPTY_PAGE : page);

    venue.waitForResult(venue.client.getAdmin().deleteStreamAsync(STREAM));
    venue.cluster.runFor(ofSeconds(20));

    assertThat(venue.getObjects().subMap(ENTRY_PREFIX, ENTRY_PREFIX + "~")).isEmpty();
  }

  /** {@code rewriter} gets the {@code startAfter} of a listing, and its page. */
  @SuppressWarnings("unchecked")
  private void rewritePages(BiFunction<String, Page, Page> rewriter) {
    for (ServerHost broker : venue.cluster.getServers(Role.BROKER)) {
      broker.setObjectStoreRouter(
          store ->
              (ObjectStore)
                  Proxy.newProxyInstance(
                      ObjectStore.class.getClassLoader(),
                      new Class<?>[] {ObjectStore.class},
                      (_, method, arguments) -> {
                        if (method.getName().equals("list")
                            && (int) arguments[2] != ObjectStore.ALL_KEYS) {
                          String startAfter = (String) arguments[1];
                          var onPage = (Consumer<Page>) arguments[3];
                          arguments[3] =
                              (Consumer<Page>)
                                  page -> onPage.accept(rewriter.apply(startAfter, page));
                        }
                        return method.invoke(store, arguments);
                      }));
    }
    venue.restartBrokers();
  }
}
