package io.orderbus.kafka.topic;

import io.orderbus.client.OrderbusException;
import io.orderbus.client.StreamHistory;
import io.orderbus.kafka.request.RequestException;
import io.orderbus.protocol.metadata.LostHistory;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;

/**
 * A topic's leader epoch identifies a stream and its generation. So a consumer that validates its
 * position after a new epoch finds where a loss, a promotion or a re-creation has truncated the
 * topic. A later history gets a higher epoch, because librdkafka ignores a lower one.
 */
public final class LeaderEpochs {
  /** The value of a client that tracks no epochs. */
  public static final int NONE = -1;

  /** An endpoint of release 0.5.0 used the generation itself, which is below this. */
  private static final int FIRST_EPOCH = 1 << 7;

  private static final int EPOCHS_PER_STREAM = 1 << 7;
  private static final int EPOCHS_PER_RANGE = 1 << 25;

  // Beyond these, the epochs start again at a lower value.
  private static final int RANGE_COUNT = 63;
  private static final int STREAMS_PER_RANGE = 250_000;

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

  /** Returns the epoch of the newest generation whose start is known. */
  public static int getEpoch(StreamHistory history) {
    return computeEpoch(history.start().streamId(), history.getGenerationId());
  }

  /**
   * Each promotion moves the stream ids and generation ids to a higher {@linkplain LostHistory
   * range}. A range's first epochs are those of the streams that the promotion has continued, and
   * its later ones those of the streams that were created in it, in that order.
   */
  static int computeEpoch(int streamId, int generationId) {
    int streamRange = streamId / LostHistory.STREAM_IDS_PER_RANGE;
    int generationRange = generationId / LostHistory.GENERATIONS_PER_RANGE;
    int streamIndex = streamId % LostHistory.STREAM_IDS_PER_RANGE % STREAMS_PER_RANGE;
    int epochInRange =
        generationRange > streamRange
            ? generationId % LostHistory.GENERATIONS_PER_RANGE
            : streamIndex * EPOCHS_PER_STREAM + generationId;
    return FIRST_EPOCH
        + Math.max(streamRange, generationRange) % RANGE_COUNT * EPOCHS_PER_RANGE
        + epochInRange;
  }

  /**
   * Throws a {@link RequestException} unless a client's epoch is that of {@code history}. After
   * {@code UNKNOWN_LEADER_EPOCH}, Java's consumer would not ask for the current one.
   */
  public static void checkEpoch(int clientEpoch, StreamHistory history) {
    if (clientEpoch != NONE && clientEpoch != getEpoch(history)) {
      throw new RequestException(
          Errors.FENCED_LEADER_EPOCH,
          "the request has leader epoch %d, and the topic %d"
              .formatted(clientEpoch, getEpoch(history)));
    }
  }

  /**
   * Returns the offset from which the records that were read in {@code epoch} may differ from those
   * of {@code history}, if any. For an epoch of another stream, or of a generation that this
   * cluster never had, that is the first retained one.
   */
  public static OptionalLong findTruncationOffset(StreamHistory history, int epoch) {
    List<Integer> epochs =
        Stream.concat(Stream.of(0), history.generationIds().stream())
            .map(generationId -> computeEpoch(history.start().streamId(), generationId))
            .toList();
    int generation = epoch < FIRST_EPOCH ? epoch : epochs.indexOf(epoch);
    return generation < 0 || generation > history.resumedOffsets().size()
        ? OptionalLong.of(history.start().offset())
        : history.resumedOffsets().stream().skip(generation).mapToLong(Long::longValue).min();
  }
}
