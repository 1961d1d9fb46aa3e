package io.orderbus.kafka.topic;

import static io.orderbus.kafka.topic.LeaderEpochs.computeEpoch;
import static io.orderbus.kafka.topic.LeaderEpochs.findTruncationOffset;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.ReaderPosition;
import io.orderbus.client.StreamHistory;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.metadata.LostHistory;
import io.orderbus.protocol.metadata.Origin;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class LeaderEpochsTest {
  private static final int STREAM_ID = 7;

  /** Its records from offset 3 on are retained. It had a loss at 20, and a promotion at 15. */
  private static final StreamHistory HISTORY =
      new StreamHistory(new ReaderPosition(1, STREAM_ID, 2, 3), List.of(20L, 15L), List.of(1, 256));

  @Test
  void truncatesAtTheLowestLaterResumedOffset() {
    assertThat(findTruncationOffset(HISTORY, computeEpoch(STREAM_ID, 0))).hasValue(15);
    assertThat(findTruncationOffset(HISTORY, computeEpoch(STREAM_ID, 1))).hasValue(15);
    assertThat(findTruncationOffset(HISTORY, LeaderEpochs.getEpoch(HISTORY))).isEmpty();
  }

  @Test
  void truncatesAnotherBranchOrStreamAtTheStart() {
    assertThat(findTruncationOffset(HISTORY, computeEpoch(STREAM_ID, 2))).hasValue(3);
    assertThat(findTruncationOffset(HISTORY, computeEpoch(STREAM_ID, 512))).hasValue(3);
    assertThat(findTruncationOffset(HISTORY, computeEpoch(STREAM_ID - 1, 0))).hasValue(3);
  }

  @Test
  void keepsThePositionOfAConsumerThatRunsThroughAnUpgrade() {
    assertThat(findTruncationOffset(HISTORY, /* epoch= */ 2)).isEmpty();
    assertThat(findTruncationOffset(HISTORY, /* epoch= */ 0)).hasValue(15);
  }

  /** librdkafka ignores metadata with a lower epoch, also for a new topic id. */
  @Test
  void epochRisesWithEachLossPromotionRestoreAndRecreation() {
    for (int seed = 0; seed < 1000; seed++) {
      var random = new Random(seed);
      int streamId = 1;
      int lastStreamId = 1;
      List<Origin> origins = new ArrayList<>();
      for (int step = 0; step < 20; step++) {
        int previousEpoch = computeEpoch(streamId, Origin.countSkips(origins));
        int event = random.nextInt(4);
        if (event == 0) {
          lastStreamId += 1 + random.nextInt(3);
          streamId = lastStreamId;
          origins.clear();
        } else {
          int skipCount = 1;
          if (event > 1) {
            LostHistory lost =
                event == 2
                    ? LostHistory.RESTORE
                    : LostHistory.startPromotion(
                        LostHistory.FEATURE_LEVEL, lastStreamId, random.nextBoolean());
            lastStreamId = lost.skipStreamIds(lastStreamId);
            skipCount = lost.countGenerationSkips(origins, /* knownGenerationId= */ 0);
          }
          origins.add(new Origin("east", LogPosition.FIRST, skipCount, /* historyId= */ 0));
        }
        assertThat(computeEpoch(streamId, Origin.countSkips(origins)))
            .as("seed=%d, step=%d, event=%d", seed, step, event)
            .isGreaterThan(previousEpoch);
      }
    }
  }
}
