package io.orderbus.simulation.archive;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.ObjectKey;
import io.orderbus.client.ClusterStatus;
import io.orderbus.client.Producer;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.simulation.cluster.SimulatedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** S3 may truncate a listing before the requested number of keys. */
final class ShortListingTest {
  private final ArchiveCluster venue = new ArchiveCluster();
  private final SimulatedCluster cluster = venue.cluster;
  private final Producer producer = venue.openProducer("gateway");

  @Test
  void findsAnObjectThatFollowsThePagesOfTheObjectsInsideIt() {
    venue.appendObjects(producer, 1);
    ObjectKey outer = venue.listKeys().getLast();
    // Such a key remains after a failover. Only a read of its range needs its content.
    var inner =
        new ObjectKey(
            outer.clusterId(),
            outer.streamId(),
            new LogPosition(outer.start().index() + 1, 0),
            new LogPosition(outer.start().index() + 2, 0));
    venue.getObjects().put(inner.toString(), new byte[0]);

    cluster.getObjectStore().setMaxPageKeyCount(1);
    cluster.runFor(ofSeconds(4));

    assertThat(listProblems()).noneMatch(problem -> problem.kind().equals("history_unreadable"));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void offloadsWithShortPages(int pageKeyCount) {
    venue.appendObjects(producer, 1);
    cluster.getObjectStore().setMaxPageKeyCount(pageKeyCount);

    venue.appendRecords(producer, 10);
    cluster.runFor(ofSeconds(30));

    assertThat(venue.getMetadata().offloadedOffset()).isEqualTo(20);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void deletesExpiredObjectsWithShortPages(int pageKeyCount) {
    venue.appendObjects(producer, 2);
    cluster.getObjectStore().setMaxPageKeyCount(pageKeyCount);

    venue.expireAllRecords();
    cluster.runFor(ofSeconds(10));

    assertThat(venue.listKeys()).isNotEmpty().allMatch(key -> key.start().offset() == 20);
  }

  @Test
  void offloadsWithPagesOfOneKey() {
    offloadsWithShortPages(1);
  }

  @Test
  void storesASnapshotWithPagesOfOneKey() {
    cluster.getObjectStore().setMaxPageKeyCount(1);
    var snapshots = new SnapshotCluster(venue);
    byte[] content = SnapshotCluster.createContent(1, 100);
    Producer matcher = venue.openProducer(SnapshotCluster.MATCHER);
    venue.appendRecords(matcher, 10);

    snapshots.storeSnapshot(matcher, 5, content);

    assertThat(snapshots.loadContent()).isEqualTo(content);
  }

  @Test
  void reportsAMissingObjectWithPagesOfOneKey() {
    venue.appendObjects(producer, 3);
    cluster.getObjectStore().setMaxPageKeyCount(1);

    venue.getObjects().remove(venue.listKeys().get(venue.listKeys().size() - 2).toString());
    cluster.runFor(ofSeconds(30));

    assertThat(listProblems()).anyMatch(problem -> problem.kind().equals("history_unreadable"));
  }

  private List<ClusterStatus.Problem> listProblems() {
    return venue.waitForResult(venue.client.getAdmin().getClusterStatusAsync()).problems();
  }
}
