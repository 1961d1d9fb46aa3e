package io.orderbus.simulation.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.netty.buffer.ByteBuf;
import io.orderbus.archive.BucketMarkers;
import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.StreamDescriptor;
import io.orderbus.broker.offline.ClusterRestorer;
import io.orderbus.broker.offline.ClusterRestorer.GapPolicy;
import io.orderbus.broker.offline.ClusterRestorer.StreamPlan;
import io.orderbus.broker.offline.MapBucket;
import io.orderbus.broker.offline.Problem;
import io.orderbus.client.Producer;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

final class DamagedStreamRestoreTest {
  private final ArchiveCluster old = new ArchiveCluster();
  private final Producer producer = old.openProducer("gateway");

  @ParameterizedTest
  @EnumSource(names = {"TRUNCATE", "KEEP"})
  void restoresOtherStreamsBesideOneWithoutCheckpoint(GapPolicy policy) {
    old.createStream("trades");
    old.appendObjects(producer, 1);
    old.expireAllRecords();
    old.listKeys().forEach(key -> old.getObjects().remove(key.toString()));

    assertThat(createRestorer().planStreams(policy))
        .extracting(StreamPlan::storedName)
        .containsExactly("trades");
  }

  @ParameterizedTest
  @ValueSource(strings = {"old/0000000001/", "old/streams/0000000001-"})
  void restoresOtherStreamsBesideAnArchivedOne(String archivedPrefix) {
    old.createStream("trades");
    old.appendObjects(producer, 1);
    MapBucket bucket =
        new MapBucket(old.getObjects()) {
          @Override
          public synchronized <T> T readObject(
              ObjectStore.Summary object, Function<ByteBuf, T> decoder) {
            if (object.key().startsWith(archivedPrefix)) {
              throw new ObjectStore.ArchiveTierException(object.key());
            }
            return super.readObject(object, decoder);
          }
        };
    var restorer = new ClusterRestorer(bucket, "old", "new");

    assertThat(restorer.planStreams(GapPolicy.KEEP))
        .extracting(StreamPlan::storedName)
        .containsExactly("trades");
    assertThat(restorer.getOmittedStreams())
        .extracting(stream -> stream.problem().kind())
        .containsExactly(Problem.Kind.ARCHIVED);
  }

  @Test
  void omitsStreamWhoseOriginIsOnlyInACorruptDescriptor() {
    old.appendObjects(producer, 1);
    old.acceptLossOfAllDisks();
    old.appendObjects(old.openProducer("gateway"), 1);

    old.getObjects().get(StreamDescriptor.of("old", old.getMetadata()).formatKey())[20] ^= 1;

    assertThat(createRestorer().planStreams(GapPolicy.KEEP)).isEmpty();
  }

  @Test
  void readsTheDescriptorThatReplacesTheListedOne() {
    old.appendObjects(producer, 1);
    var objects = new TreeMap<>(old.getObjects());
    old.expireAllRecords();
    old.appendObjects(producer, 1);
    MapBucket bucket =
        new MapBucket(objects) {
          @Override
          public synchronized <T> T readObject(
              ObjectStore.Summary object, Function<ByteBuf, T> decoder) {
            objects.clear();
            objects.putAll(old.getObjects());
            return super.readObject(object, decoder);
          }
        };

    StreamPlan plan =
        new ClusterRestorer(bucket, "old", "new").planStreams(GapPolicy.TRUNCATE).getFirst();

    assertThat(plan.problems()).isEmpty();
    assertThat(plan.continuation().end().offset()).isEqualTo(20);
  }

  @Test
  void reportsNoGapForObjectsThatExpireAfterTheDescriptorWasRead() {
    old.appendObjects(producer, 1);
    var objects = new TreeMap<>(old.getObjects());
    old.expireAllRecords();
    old.appendObjects(producer, 1);
    MapBucket bucket =
        new MapBucket(objects) {
          @Override
          public synchronized ObjectStore.Page listPage(String prefix, String startAfter) {
            if (prefix.equals(ObjectKey.formatPrefix("old", 1))) {
              objects.clear();
              objects.putAll(old.getObjects());
            }
            return super.listPage(prefix, startAfter);
          }
        };

    StreamPlan plan =
        new ClusterRestorer(bucket, "old", "new").planStreams(GapPolicy.FAIL).getFirst();

    assertThat(plan.problems()).isEmpty();
    assertThat(plan.descriptor().start().offset()).isEqualTo(10);
  }

  @Test
  void refusesClusterIdOfAnOriginWhoseObjectsHaveExpired() {
    old.appendObjects(producer, 1);
    var objects = old.restoreAs("new", GapPolicy.FAIL).getObjects();
    objects.keySet().removeIf(key -> key.contains("old"));
    var restorer = new ClusterRestorer(new MapBucket(objects), "new", "old");

    assertThatIllegalArgumentException()
        .isThrownBy(() -> restorer.planStreams(GapPolicy.KEEP))
        .withMessageContaining("Choose another cluster_id");
  }

  @Test
  void refusesClusterIdThatAnotherIncarnationHasClaimed() {
    old.appendObjects(producer, 1);
    old.getObjects().put(new BucketMarkers("new", 1).formatClaimKey(), new byte[1]);
    ClusterRestorer restorer = createRestorer();

    assertThatIllegalArgumentException()
        .isThrownBy(() -> restorer.storePlans(restorer.planStreams(GapPolicy.FAIL), 2))
        .withMessageContaining("Choose another cluster_id");
  }

  @Test
  void verifiesUploadThatEndsAfterTheFirstRecheck() {
    old.appendObjects(producer, 3);
    String key = old.listKeys().get(1).toString();
    byte[] content = old.getObjects().remove(key);
    AtomicInteger recheckCount = new AtomicInteger();
    MapBucket bucket =
        new MapBucket(old.getObjects()) {
          @Override
          public synchronized ObjectStore.Page listPage(String prefix, String startAfter) {
            if (prefix.equals(StreamDescriptor.formatPrefix("old", 1))
                && recheckCount.incrementAndGet() == 4) {
              old.getObjects().put(key, content);
            }
            return super.listPage(prefix, startAfter);
          }
        };

    assertThat(bucket.verifyCluster("old").getFirst().problems()).isEmpty();
  }

  private ClusterRestorer createRestorer() {
    return new ClusterRestorer(new MapBucket(old.getObjects()), "old", "new");
  }
}
