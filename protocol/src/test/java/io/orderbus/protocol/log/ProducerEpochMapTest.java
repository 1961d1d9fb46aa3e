package io.orderbus.protocol.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ProducerEpochMapTest {
  private record Key(int streamId, long producerEpoch) {}

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 40})
  void matchesHashMapUnderRandomChanges(int keyRange) {
    SplittableRandom random = new SplittableRandom(keyRange);
    ProducerEpochMap<Integer> map = new ProducerEpochMap<>();
    Map<Key, Integer> expected = new HashMap<>();
    for (int step = 0; step < 50_000; step++) {
      Key key = new Key(random.nextInt(-1, keyRange), random.nextLong(-1, keyRange));
      assertThat(map.get(key.streamId, key.producerEpoch)).isEqualTo(expected.get(key));
      if (random.nextBoolean()) {
        map.put(key.streamId, key.producerEpoch, step);
        expected.put(key, step);
      } else {
        assertThat(map.remove(key.streamId, key.producerEpoch)).isEqualTo(expected.remove(key));
      }
      assertThat(map.size()).isEqualTo(expected.size());
    }

    assertThat(map.listValues()).containsExactlyInAnyOrderElementsOf(expected.values());
  }
}
