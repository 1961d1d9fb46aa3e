package io.orderbus.kafka.topic;

import io.orderbus.client.OrderbusException;
import io.orderbus.client.StreamHistory;
import io.orderbus.kafka.request.RequestException;
import java.util.List;
import java.util.OptionalLong;
import org.apache.kafka.common.protocol.Errors;

/**
 * A stream's generation is its topic's leader epoch. So a consumer that validates its position
 * after a new epoch finds where an accepted loss has truncated the stream.
 */
public final class LeaderEpochs {
  /** The value of a client that tracks no epochs. */
  public static final int NONE = -1;

  private LeaderEpochs() {}

  /** Returns the stream's history. Fails while the end of its last generation is being assessed. */
  public static StreamHistory checkSettled(StreamHistory history) {
    if (history.resumedOffsets().size() != history.start().generation()) {
      throw new OrderbusException(
          OrderbusException.Code.UNAVAILABLE,
          "a loss in stream_id=%d is being assessed".formatted(history.start().streamId()));
    }
    return history;
  }

  /** Throws a {@link RequestException} if a client's epoch differs from {@code generation}. */
  public static void checkEpoch(int clientEpoch, int generation) {
    if (clientEpoch != NONE && clientEpoch != generation) {
      throw new RequestException(
          clientEpoch < generation ? Errors.FENCED_LEADER_EPOCH : Errors.UNKNOWN_LEADER_EPOCH,
          "the request has leader epoch %d, and the stream generation %d"
              .formatted(clientEpoch, generation));
    }
  }

  /** Returns the first offset whose record of {@code epoch} a later loss has removed, if any. */
  public static OptionalLong findTruncationOffset(List<Long> resumedOffsets, int epoch) {
    return epoch < 0
        ? OptionalLong.empty()
        : resumedOffsets.stream().skip(epoch).mapToLong(Long::longValue).min();
  }
}
