package io.orderbus.cli.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.orderbus.client.AppendResult;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.Producer;
import io.orderbus.client.RecordBatch;
import io.orderbus.client.RejectReason;
import io.orderbus.client.WriteId;
import io.orderbus.server.process.CommandException;
import io.orderbus.server.process.ExitCode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Appends records as pipelined batches, and stops at the first failure. So the committed records
 * are always a prefix of the input.
 */
final class RecordPublisher {
  private static final int TARGET_BATCH_BYTES = 128 << 10;
  private static final int MAX_PENDING_BYTES = 4 << 20;
  private static final int MAX_PENDING_BATCH_COUNT = 256;

  /**
   * Records from {@code firstRecord} to {@code lastRecord}, inclusive, that commit together or not.
   */
  record UnknownRange(
      @JsonProperty("first_line") long firstRecord,
      @JsonProperty("last_line") long lastRecord,
      int streamId,
      long epoch,
      long sequence) {}

  /**
   * What became of the input. The records after the committed and the unknown ones will never
   * commit.
   *
   * @param firstOffset of record 1, if it is committed
   * @param lastOffset of the last committed record
   * @param error why the input was not committed to its end, or null if it was
   */
  record Report(
      @JsonProperty("committed_lines") long committedRecordCount,
      @Nullable Long firstOffset,
      @Nullable Long lastOffset,
      List<UnknownRange> unknown,
      @Nullable String error,
      int exitCode) {

    /** Returns whether a write was rejected or timed out, so a lost connection may be the cause. */
    boolean hasFailedWrite() {
      return exitCode == ExitCode.REJECTED.getValue()
          || exitCode == ExitCode.UNKNOWN_OUTCOME.getValue()
          || exitCode == ExitCode.UNAVAILABLE.getValue();
    }

    /** Adds {@code cause} to the error. An unknown outcome keeps its exit code. */
    Report withAuthenticationFailure(String cause) {
      return new Report(
          committedRecordCount,
          firstOffset,
          lastOffset,
          unknown,
          error + "; " + cause,
          unknown.isEmpty() ? ExitCode.PERMISSION_DENIED.getValue() : exitCode);
    }
  }

  private record PendingBatch(
      long firstRecord, int recordCount, int byteCount, CompletableFuture<AppendResult> result) {}

  private final Producer producer;
  private final RecordSource source;
  private final @Nullable Long tag;
  private final RecordBatch batch = new RecordBatch();
  private final Deque<PendingBatch> pendingBatches = new ArrayDeque<>();
  private final List<UnknownRange> unknownRanges = new ArrayList<>();
  private int pendingBytes;
  private long skippedCount;

  // Both counts include the skipped lines.
  private long sentRecordCount;
  private long committedRecordCount;
  private @Nullable Long firstOffset;
  private @Nullable Long lastOffset;
  private @Nullable CommandException failure;
  private boolean isStoppedEarly;

  /** A {@code tag} replaces the tags of {@code source}. */
  RecordPublisher(Producer producer, RecordSource source, @Nullable Long tag) {
    this.source = source;
    this.tag = tag;
    this.producer = producer;
  }

  /** Publishes all records of the source, and closes the producer. */
  Report publishRecords() {
    producer.enableHalting();
    try {
      sendRecords();
    } catch (CommandException e) {
      failure = e;
    } catch (OrderbusException e) {
      failure = new CommandException(ExitCode.of(e), CommandException.formatMessage(e));
    } catch (IOException e) {
      failure = new CommandException(ExitCode.FAILURE, "cannot read the input: " + e.getMessage());
    }
    // Closing gives every batch its result, and resolves the unknown ones if it can.
    producer.close();
    pendingBatches.forEach(this::recordResult);
    return createReport();
  }

  private void sendRecords() throws IOException {
    while (!isStoppedEarly && waitForInput()) {
      try {
        for (ByteBuffer payload; !isStoppedEarly && (payload = source.pollRecord()) != null; ) {
          countSkippedLines();
          batch.addRecord(tag == null ? source.getTag() : tag, payload);
          if (batch.getByteCount() >= TARGET_BATCH_BYTES) {
            sendBatch();
          }
        }
      } catch (CommandException e) {
        sendBatch();
        throw e;
      }
      // The next read may block, so no record waits in the batch for it.
      sendBatch();
    }
  }

  /** Returns false at the end of the input, or once a batch fails. The read then stays blocked. */
  private boolean waitForInput() throws IOException {
    var read = new CompletableFuture<Boolean>();
    Thread.startVirtualThread(
        () -> {
          try {
            read.complete(source.fillBuffer());
          } catch (Throwable e) {
            read.completeExceptionally(e);
          }
        });
    try {
      while (!read.isDone() && !pendingBatches.isEmpty() && !isStoppedEarly) {
        CompletableFuture.anyOf(read, pendingBatches.getFirst().result()).join();
        collectResults(MAX_PENDING_BATCH_COUNT);
      }
      return !isStoppedEarly && read.join();
    } catch (CompletionException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /**
   * Commits all records before a skipped line. So the unknown records are always consecutive lines,
   * which is how one outcome query numbers them.
   */
  private void countSkippedLines() {
    long lineCount = source.getSkippedCount() - skippedCount;
    if (lineCount == 0) {
      return;
    }
    sendBatch();
    collectResults(1);
    if (!isStoppedEarly) {
      skippedCount += lineCount;
      sentRecordCount += lineCount;
      committedRecordCount += lineCount;
    }
  }

  private void sendBatch() {
    if (batch.getRecordCount() == 0) {
      return;
    }
    collectResults(MAX_PENDING_BATCH_COUNT);
    if (isStoppedEarly) {
      return;
    }
    pendingBatches.add(
        new PendingBatch(
            sentRecordCount + 1,
            batch.getRecordCount(),
            batch.getByteCount(),
            producer.appendBatchAsync(batch)));
    sentRecordCount += batch.getRecordCount();
    pendingBytes += batch.getByteCount();
    batch.clear();
  }

  /** Removes the committed batches, and waits until there is capacity for another. */
  private void collectResults(int maxBatchCount) {
    while (!pendingBatches.isEmpty()
        && (pendingBatches.getFirst().result().isDone()
            || pendingBytes >= MAX_PENDING_BYTES
            || pendingBatches.size() >= maxBatchCount)) {
      if (!(pendingBatches.getFirst().result().join() instanceof AppendResult.Committed)) {
        isStoppedEarly = true;
        return;
      }
      recordResult(pendingBatches.removeFirst());
    }
  }

  private void recordResult(PendingBatch pending) {
    pendingBytes -= pending.byteCount();
    long lastRecord = pending.firstRecord() + pending.recordCount() - 1;
    switch (getLatestResult(pending)) {
      case AppendResult.Committed(long offset) -> {
        // Batches commit in send order, so this also resolves every earlier one.
        unknownRanges.clear();
        committedRecordCount = lastRecord;
        firstOffset =
            pending.firstRecord() == skippedCount + 1 ? Long.valueOf(offset) : firstOffset;
        lastOffset = offset + pending.recordCount() - 1;
      }
      case AppendResult.Unknown(WriteId id, _) ->
          unknownRanges.add(
              new UnknownRange(
                  pending.firstRecord(),
                  lastRecord,
                  id.streamId(),
                  id.producerEpoch(),
                  id.sequence()));
      case AppendResult.Rejected(RejectReason reason) -> {
        if (pending.firstRecord() == committedRecordCount + 1) {
          failure =
              new CommandException(
                  reason == RejectReason.PERMISSION_DENIED
                      ? ExitCode.PERMISSION_DENIED
                      : ExitCode.REJECTED,
                  "%s %d was rejected: %s"
                      .formatted(source.getUnitName(), pending.firstRecord(), reason));
        }
      }
    }
  }

  private static AppendResult getLatestResult(PendingBatch pending) {
    AppendResult result = pending.result().join();
    return result instanceof AppendResult.Unknown(_, var outcome)
            && outcome.state() == Future.State.SUCCESS
        ? outcome.resultNow()
        : result;
  }

  private Report createReport() {
    CommandException cause = failure;
    if (!unknownRanges.isEmpty()) {
      cause =
          new CommandException(ExitCode.UNKNOWN_OUTCOME, "no quorum answered within the timeout");
    } else if (cause == null && isStoppedEarly) {
      cause = new CommandException(ExitCode.UNAVAILABLE, "a write exceeded the timeout");
    }
    return new Report(
        committedRecordCount,
        firstOffset,
        lastOffset,
        unknownRanges,
        cause == null ? null : cause.getMessage(),
        (cause == null ? ExitCode.SUCCESS : cause.getExitCode()).getValue());
  }
}
