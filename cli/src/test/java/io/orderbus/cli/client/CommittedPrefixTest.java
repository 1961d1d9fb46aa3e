package io.orderbus.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.AppendResult;
import io.orderbus.client.RejectReason;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommittedPrefixTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 117, 128})
  void findsEveryPrefixAndQueriesTheLastRecordFirst(long totalCount) {
    for (long count = 0; count <= totalCount; count++) {
      long committedCount = count;
      List<Long> queriedIndexes = new ArrayList<>();

      CommittedPrefix prefix =
          CommittedPrefix.search(
              totalCount,
              index -> {
                queriedIndexes.add(index);
                return index < committedCount
                    ? new AppendResult.Committed(3 * index)
                    : new AppendResult.Rejected(RejectReason.EPOCH_ENDED);
              });

      assertThat(prefix).isEqualTo(new CommittedPrefix(count, count == 0 ? null : 3 * (count - 1)));
      assertThat(queriedIndexes).startsWith(totalCount - 1).hasSizeLessThanOrEqualTo(8);
    }
  }
}
