package io.orderbus.kafka.fetch;

import io.orderbus.client.OrderbusClient;
import io.orderbus.client.ReaderOptions;
import io.orderbus.client.StreamHistory;
import io.orderbus.client.StreamReader;
import io.orderbus.kafka.request.RequestException;
import io.orderbus.kafka.topic.LeaderEpochs;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** A connection's reader of one topic, which stays open between its fetches. */
final class TopicReader {
  /**
   * @param startOffset the stream's first retained offset at the open
   * @param endOffset its end at the open
   */
  record Opened(StreamReader reader, int leaderEpoch, long startOffset, long endOffset) {
    long getHighWatermark() {
      return Math.max(endOffset, Math.max(reader.getKnownEndOffset(), reader.getNextOffset()));
    }
  }

  /** Where a reader stood when it was closed. */
  record LastPosition(int leaderEpoch, long offset) {}

  private final long startNanos = System.nanoTime();
  private final long firstOffset;
  private final int clientEpoch;
  private final @Nullable LastPosition previous;
  private final CompletableFuture<Opened> opening;
  private long lastUseNanos;

  /**
   * Starts the open, and does not wait for it.
   *
   * @param previous that of the connection's previous reader of {@code topic}
   */
  TopicReader(
      OrderbusClient client,
      String topic,
      FetchPartition request,
      @Nullable LastPosition previous) {
    this.previous = previous;
    firstOffset = request.fetchOffset();
    clientEpoch = request.currentLeaderEpoch();
    opening =
        CompletableFuture.supplyAsync(() -> openReader(client, topic), Thread::startVirtualThread);
  }

  /** Returns whether this reader can answer {@code request}. */
  boolean isContinuedBy(FetchPartition request) {
    boolean isOpen = opening.isDone() && !opening.isCompletedExceptionally();
    return request.currentLeaderEpoch() == clientEpoch
        && request.fetchOffset()
            == (isOpen ? opening.join().reader().getNextOffset() : firstOffset);
  }

  /** Returns null while the open is in progress, and throws if it has failed. */
  @Nullable Opened findOpened() {
    return opening.getNow(null);
  }

  /** Returns the position for the next reader, or null once the client has been told to reset. */
  @Nullable LastPosition findLastPosition() {
    return switch (opening.state()) {
      case SUCCESS ->
          new LastPosition(opening.join().leaderEpoch(), opening.join().reader().getNextOffset());
      case FAILED ->
          opening.exceptionNow() instanceof RequestException failure
                  && failure.getError() == Errors.OFFSET_OUT_OF_RANGE
              ? null
              : previous;
      default -> previous;
    };
  }

  long getStartNanos() {
    return startNanos;
  }

  void setLastUseNanos(long nowNanos) {
    lastUseNanos = nowNanos;
  }

  long getLastUseNanos() {
    return lastUseNanos;
  }

  void close() {
    opening.thenAccept(opened -> opened.reader().close());
  }

  private Opened openReader(OrderbusClient client, String topic) {
    StreamHistory history = LeaderEpochs.checkSettled(client.getStreamHistory(topic));
    LeaderEpochs.checkEpoch(clientEpoch, history);
    checkNotTruncated(topic, history);
    long startOffset = history.start().offset();
    long endOffset = client.getEndOffset(topic);
    if (firstOffset < startOffset || firstOffset > endOffset) {
      // The end may be that of a newer history, in which the client must validate, not reset.
      LeaderEpochs.checkEpoch(
          clientEpoch, LeaderEpochs.checkSettled(client.getStreamHistory(topic)));
      throw new RequestException(
          Errors.OFFSET_OUT_OF_RANGE,
          "offset %d of %s is not from %d to %d"
              .formatted(firstOffset, topic, startOffset, endOffset));
    }
    StreamReader reader =
        client.openReader(
            topic, ReaderOptions.fromPosition(history.start().withOffset(firstOffset)));
    return new Opened(reader, LeaderEpochs.getEpoch(history), startOffset, endOffset);
  }

  /** A client whose position has no epoch continues at its offset in any history. */
  private void checkNotTruncated(String topic, StreamHistory history) {
    if (previous != null
        && previous.offset == firstOffset
        && LeaderEpochs.findTruncationOffset(history, previous.leaderEpoch).orElse(firstOffset)
            < firstOffset) {
      throw new RequestException(
          Errors.OFFSET_OUT_OF_RANGE,
          "offset %d of %s follows records that were lost or deleted"
              .formatted(firstOffset, topic));
    }
  }
}
