package io.orderbus.kafka.fetch;

import io.orderbus.client.OrderbusException;
import io.orderbus.client.ReaderSet;
import io.orderbus.client.RecordHandler;
import io.orderbus.kafka.request.BufferBudget;
import io.orderbus.kafka.request.Caller;
import io.orderbus.kafka.request.RequestException;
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

  private static final int POLL_RECORD_COUNT = 64;

  /** The shared budget is updated in steps of at least this many bytes. */
  private static final int ACCOUNTING_STEP_BYTES = 16 << 10;

  /** A waiting fetch does not notice that its connection has closed. */
  private static final int MAX_WAIT_MILLIS = 30_000;

  private static final Duration OPEN_CHECK_INTERVAL = Duration.ofMillis(2);

  /** How long after its start an open can delay a response that is otherwise complete. */
  private static final Duration MAX_OPEN_DELAY = Duration.ofMillis(500);

  private final Caller caller;
  private final BufferBudget.Account account;
  private final FetchRequestData request;
  private final ReaderSet readerSet;
  private final List<Partition> partitions = new ArrayList<>();
  private final List<Partition> openingPartitions = new ArrayList<>();
  private long maxBytes;
  private long byteCount;
  private long accountedBytes;
  private boolean urgent;

  Fetch(
      Caller caller, BufferBudget.Account account, FetchRequestData request, ReaderSet readerSet) {
    this.caller = caller;
    this.account = account;
    this.request = request;
    this.readerSet = readerSet;
    this.maxBytes = Math.clamp(request.maxBytes(), 1, MAX_RESPONSE_BYTES);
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
    openingPartitions.forEach(Partition::awaitOpen);
    partitions.forEach(Partition::finishResponse);
    // The connection accounts for the encoded response.
    account.addBytes(-accountedBytes);
  }

  private void accountForRecords() {
    if (byteCount - accountedBytes >= ACCOUNTING_STEP_BYTES) {
      account.addBytes(byteCount - accountedBytes);
      accountedBytes = byteCount;
      if (account.isBudgetShort()) {
        maxBytes = byteCount;
      }
    }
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

    /** A response without an error needs the high watermark, which the open finds. */
    void awaitOpen() {
      while (!tryStart()) {
        if (System.nanoTime() - topicReader.getStartNanos() > MAX_OPEN_DELAY.toNanos()) {
          failPartition(
              response,
              new RequestException(Errors.NOT_LEADER_OR_FOLLOWER, "the reader is still opening"));
          return;
        }
        LockSupport.parkNanos(OPEN_CHECK_INTERVAL.toNanos());
      }
    }

    @Override
    public void handleRecord(long offset, long timestampMicros, ByteBuffer payload) {
      TopicReader.Opened source = Objects.requireNonNull(opened);
      if (encoder == null) {
        encoder = new RecordEncoder(source.leaderEpoch());
      }
      byteCount -= encoder.getByteCount();
      encoder.addRecord(offset, timestampMicros, source.reader().getCurrentTag(), payload);
      byteCount += encoder.getByteCount();
      accountForRecords();
      if (byteCount >= maxBytes) {
        partitions.forEach(Partition::stopReading);
      } else if (encoder.getByteCount() >= partitionRequest.partitionMaxBytes()) {
        stopReading();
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
            case UNREADABLE, CORRUPT_DATA -> Errors.CORRUPT_MESSAGE;
            // After DATA_LOST, the next open finds out whether the client's offset is affected.
            default -> Errors.NOT_LEADER_OR_FOLLOWER;
          };
      failPartition(response, RequestException.convertFailure(failure, error));
    }

    void stopReading() {
      if (opened != null) {
        readerSet.removeReader(opened.reader());
      }
    }

    void finishResponse() {
      if (opened == null) {
        return;
      }
      stopReading();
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
