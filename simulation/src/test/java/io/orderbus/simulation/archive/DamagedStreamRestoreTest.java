package io.orderbus.simulation.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.StreamDescriptor;
import io.orderbus.broker.recovery.ClusterRestorer;
import io.orderbus.broker.recovery.ClusterRestorer.GapPolicy;
import io.orderbus.broker.recovery.ClusterRestorer.StreamPlan;
import io.orderbus.broker.recovery.MapBucket;
import io.orderbus.client.Producer;
import java.util.TreeMap;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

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

  private ClusterRestorer createRestorer() {
    return new ClusterRestorer(new MapBucket(old.getObjects()), "old", "new");
  }
}
