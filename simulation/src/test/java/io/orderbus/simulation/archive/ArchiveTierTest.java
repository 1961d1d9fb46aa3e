package io.orderbus.simulation.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.orderbus.archive.ObjectStore.ArchiveTierException;
import io.orderbus.archive.ObjectStore.Summary;
import io.orderbus.broker.offline.ClusterRestorer;
import io.orderbus.broker.offline.ClusterRestorer.GapPolicy;
import io.orderbus.broker.offline.MapBucket;
import io.orderbus.broker.offline.Problem;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The offline commands meet an object in an archive tier. */
final class ArchiveTierTest {
  private final ArchiveCluster archive = new ArchiveCluster();

  @BeforeEach
  void offloadObjects() {
    archive.appendObjects(archive.openProducer("gateway"), 2);
  }

  @Test
  void verifyReportsArchivedObjectWithoutAGap() {
    String key = archive.listKeys().getFirst().toString();

    assertThat(createBucket(key).verifyCluster("old").getFirst().problems())
        .singleElement()
        .returns(Problem.Kind.ARCHIVED, Problem::kind)
        .returns(key, Problem::key);
  }

  @Test
  void restoreNamesArchivedObjectInsteadOfOmittingItsRecords() {
    String key = archive.listKeys().getLast().toString();
    var restorer = new ClusterRestorer(createBucket(key), "old", "new");

    for (GapPolicy policy : GapPolicy.values()) {
      assertThat(restorer.planStreams(policy)).isEmpty();
      Problem problem = restorer.getOmittedStreams().getFirst().problem();
      assertThat(problem.kind()).isEqualTo(Problem.Kind.ARCHIVED);
      assertThat(problem.message()).contains(key);
    }
  }

  private MapBucket createBucket(String archivedKey) {
    return new MapBucket(archive.getObjects()) {
      @Override
      public synchronized <T> T readObject(Summary object, Function<ByteBuf, T> decoder) {
        if (object.key().equals(archivedKey)) {
          throw new ArchiveTierException(archivedKey);
        }
        return super.readObject(object, decoder);
      }
    };
  }
}
