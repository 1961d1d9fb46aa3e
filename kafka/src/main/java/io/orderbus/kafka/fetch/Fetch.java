package io.orderbus.kafka.fetch;

import io.orderbus.client.OrderbusException;
import io.orderbus.client.ReaderSet;
import io.orderbus.client.RecordHandler;
import io.orderbus.kafka.request.Caller;
import io.orderbus.kafka.request.RequestException;
import io.orderbus.kafka.topic.LeaderEpochs;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** One Fetch request: collects records until it has enough, a partition fails, or its time ends. */
final class Fetch {
  /** Bounds a response, whatever the client permits. */
  private static final int MAX_RESPONSE_BYTES = 16 << 20;

  /** The limits on bytes are checked after this many records, or after an entry of the log. */
  private static final int POLL_RECORD_COUNT = 64;

  /** A waiting fetch does not notice that its connection has closed. */
  private static final int MAX_WAIT_MILLIS = 30_000;

  private static final Duration OPEN_CHECK_INTERVAL = Duration.ofMillis(2);

  private final Caller caller;
  private final FetchRequestData request;
  private final ReaderSet readerSet;
  private final List<Partition> partitions = new ArrayList<>();
  private final List<Partition> openingPartitions = new ArrayList<>();
  private long byteCount;
  private boolean urgent;

  Fetch(Caller caller, FetchRequestData request, ReaderSet readerSet) {
    this.caller = caller;
    this.request = request;
    this.readerSet = readerSet;
  }

  /**
   * Adds a partition, whose result goes to {@code response}. Runs {@code discardReader} if it
   * fails.
   */
  void addPartition(
      FetchPartition partitionRequest,
      PartitionData response,
      TopicReader reader,
      Runnable discardReader) {
    var partition = new Partition(partitionRequest, response, reader, discardReader);
    partitions.add(partition);
    openingPartitions.add(partition);
  }

  void failPartition(PartitionData response, RuntimeException failure) {
    response.setErrorCode(
        RequestException.convertFailure(failure, Errors.NOT_LEADER_OR_FOLLOWER)
            .reportError(caller));
    urgent = true;
  }

  /** Blocks until the responses of all partitions are complete. */
  void collectRecords() {
    long deadlineNanos =
        System.nanoTime()
            + Duration.ofMillis(Math.min(request.maxWaitMs(), MAX_WAIT_MILLIS)).toNanos();
    int maxBytes = Math.clamp(request.maxBytes(), 1, MAX_RESPONSE_BYTES);
    while (byteCount < maxBytes) {
      openingPartitions.removeIf(Partition::tryStart);
      boolean isSatisfied = urgent || byteCount >= request.minBytes();
      long waitNanos = isSatisfied ? 0 : Math.max(0, deadlineNanos - System.nanoTime());
      if (readerSet.isEmpty() || !openingPartitions.isEmpty()) {
        waitNanos = Math.min(waitNanos, OPEN_CHECK_INTERVAL.toNanos());
      }
      if (readerSet.isEmpty()) {
        LockSupport.parkNanos(waitNanos);
      }
      if (readerSet.pollRecords(POLL_RECORD_COUNT, Duration.ofNanos(waitNanos)) == 0
          && waitNanos == 0) {
        break;
      }
    }
    partitions.forEach(Partition::finishResponse);
  }

  private final class Partition implements RecordHandler {
    private final FetchPartition partitionRequest;
    private final PartitionData response;
    private final TopicReader topicReader;
    private final Runnable discardReader;
    private TopicReader.@Nullable Opened opened;
    private @Nullable RecordEncoder encoder;

    Partition(
        FetchPartition partitionRequest,
        PartitionData response,
        TopicReader topicReader,
        Runnable discardReader) {
      this.partitionRequest = partitionRequest;
      this.response = response;
      this.topicReader = topicReader;
      this.discardReader = discardReader;
    }

    /** Returns whether the reader's open has ended. */
    boolean tryStart() {
      try {
        opened = topicReader.findOpened();
      } catch (CompletionException e) {
        discardReader.run();
        if (e.getCause() instanceof OrderbusException failure) {
          handleFailure(failure);
        } else {
          failPartition(response, e);
        }
        return true;
      }
      if (opened != null) {
        readerSet.addReader(opened.reader(), this);
      }
      return opened != null;
    }

    @Override
    public void handleRecord(long offset, long timestampMicros, ByteBuffer payload) {
      TopicReader.Opened source = Objects.requireNonNull(opened);
      if (encoder == null) {
        encoder = new RecordEncoder(source.generation());
      }
      byteCount -= encoder.getByteCount();
      encoder.addRecord(offset, timestampMicros, source.reader().getCurrentTag(), payload);
      byteCount += encoder.getByteCount();
      if (encoder.getByteCount() >= partitionRequest.partitionMaxBytes()) {
        readerSet.removeReader(source.reader());
        urgent = true;
      }
    }

    @Override
    public void handleFailure(OrderbusException failure) {
      if (encoder != null) {
        // The records come first. The reader fails again in the next fetch.
        urgent = true;
        return;
      }
      discardReader.run();
      Errors error =
          switch (failure.getCode()) {
            case EXPIRED -> Errors.OFFSET_OUT_OF_RANGE;
            case DATA_LOST ->
                partitionRequest.currentLeaderEpoch() == LeaderEpochs.NONE
                    ? Errors.OFFSET_OUT_OF_RANGE
                    : Errors.FENCED_LEADER_EPOCH;
            case UNREADABLE, CORRUPT_DATA -> Errors.CORRUPT_MESSAGE;
            default -> Errors.NOT_LEADER_OR_FOLLOWER;
          };
      failPartition(response, RequestException.convertFailure(failure, error));
    }

    void finishResponse() {
      if (opened == null) {
        return;
      }
      readerSet.removeReader(opened.reader());
      long highWatermark = opened.getHighWatermark();
      response
          .setHighWatermark(highWatermark)
          .setLastStableOffset(highWatermark)
          .setLogStartOffset(opened.startOffset());
      if (encoder != null) {
        response.setRecords(encoder.finishRecords());
      }
    }
  }
}
