package io.orderbus.examples;

import io.orderbus.client.AppendListener;
import io.orderbus.client.AppendStatus;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.Producer;
import io.orderbus.client.ProducerEvent;
import io.orderbus.client.ProducerOptions;
import io.orderbus.client.ProducerPosition;
import io.orderbus.client.ReaderOptions;
import io.orderbus.client.RecordBatch;
import io.orderbus.client.RecordHandler;
import io.orderbus.client.RejectReason;
import io.orderbus.client.SnapshotReader;
import io.orderbus.client.StreamReader;
import io.orderbus.client.WriteId;
import io.orderbus.examples.Message.ExecutionReport;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One instance of a stream's matcher. Run two or more: all keep a current {@link MatchingEngine},
 * and the active one appends its reports exactly once.
 *
 * <p>A standby takes over when the stream shows that the matcher's epoch has ended, which the
 * session timeout ensures after a crash or a hang. Each batch of reports commits atomically with a
 * cursor: the number of reports so far. Opening the producer fences the previous instance and
 * returns its last cursor, so the standby continues there without a replay. A fenced instance
 * becomes a standby.
 *
 * <p>The active instance stores snapshots of its engine, and a new instance replays only the
 * records after the latest. For one thread, except where noted.
 */
public final class Matcher implements Runnable {
  /**
   * The settings of an instance.
   *
   * @param snapshotIntervalRecordCount the least number of records between two snapshots
   * @param nanoClock monotonic time
   * @param snapshotExecutor allocates and decodes a loaded snapshot, which must not delay the
   *     client's thread
   */
  public record Options(
      long snapshotIntervalRecordCount, LongSupplier nanoClock, Executor snapshotExecutor) {
    public static final Options DEFAULT = new Options(1_000_000, System::nanoTime);

    public Options(long snapshotIntervalRecordCount, LongSupplier nanoClock) {
      this(snapshotIntervalRecordCount, nanoClock, ForkJoinPool.commonPool());
    }
  }

  public static final String PRODUCER_NAME = "matcher";
  public static final Duration SESSION_TIMEOUT = Duration.ofSeconds(1);

  private static final Logger LOG = LoggerFactory.getLogger(Matcher.class);
  private static final int MAX_BATCH_RECORD_COUNT = 1024;
  private static final long IDLE_PARK_NANOS = 100_000;

  private final OrderbusClient client;
  private final String streamName;
  private final StreamReader reader;
  private final Options options;
  private final MatchingEngine engine;
  private final Handler handler = new Handler();
  private final RecordBatch batch = new RecordBatch();
  private final ByteBuffer buffer = ByteBuffer.allocate(MessageCodec.MAX_MESSAGE_BYTES);

  /** Null while this instance is a standby. */
  private volatile @Nullable Producer producer;

  private @Nullable CompletableFuture<Producer> takeover;
  private long takeoverEpoch;
  private long lastEvictedEpoch;
  private long nextReportNumber;
  private CompletableFuture<?> snapshotUpload = CompletableFuture.completedFuture(null);
  private long snapshotOffset;

  /** The ended matcher epoch that a standby has seen since {@code endedEpochNanos}, or -1. */
  private long endedEpoch = -1;

  private long endedEpochNanos;
  private volatile boolean stopRequested;

  private Matcher(
      OrderbusClient client,
      String streamName,
      Options options,
      MatchingEngine engine,
      StreamReader reader) {
    this.client = client;
    this.streamName = streamName;
    this.options = options;
    this.engine = engine;
    this.reader = reader;
    this.snapshotOffset = reader.getNextOffset();
  }

  /** Opens a standby. It becomes active once it has caught up, unless another instance is. */
  public static CompletableFuture<Matcher> openAsync(OrderbusClient client, String streamName) {
    return openAsync(client, streamName, Options.DEFAULT);
  }

  public static CompletableFuture<Matcher> openAsync(
      OrderbusClient client, String streamName, Options options) {
    CancellableOpen open = new CancellableOpen();
    BiFunction<MatchingEngine, Long, CompletableFuture<Matcher>> openAtOffset =
        (engine, offset) ->
            open.addStep(
                    client.openReaderAsync(
                        streamName, ReaderOptions.fromOffset(offset).withProducerEvents()),
                    StreamReader::close)
                .thenApply(reader -> new Matcher(client, streamName, options, engine, reader));
    Function<SnapshotReader, CompletableFuture<Matcher>> openFromSnapshot =
        snapshot ->
            snapshot
                .readAllBytesAsync()
                .thenComposeAsync(
                    content ->
                        openAtOffset.apply(
                            MatchingEngine.decodeSnapshot(content), snapshot.getInfo().offset()),
                    options.snapshotExecutor());
    return open.finishWith(
        open.addStep(
                client.getSnapshotStore().openSnapshotAsync(streamName, PRODUCER_NAME),
                snapshot -> snapshot.ifPresent(SnapshotReader::close))
            .thenComposeAsync(
                snapshot ->
                    snapshot
                        .map(openFromSnapshot)
                        .orElseGet(() -> openAtOffset.apply(new MatchingEngine(), 0L)),
                options.snapshotExecutor()));
  }

  /** Polls until {@link #requestStop}, and then closes the producer, so a standby takes over. */
  @Override
  public void run() {
    try (reader) {
      while (!stopRequested) {
        if (pollStream() == 0) {
          LockSupport.parkNanos(IDLE_PARK_NANOS);
        }
      }
    } finally {
      if (takeover != null) {
        // A pending open would continue, and could fence the instance that takes over instead.
        takeover.cancel(false);
        takeover.thenAccept(Producer::close);
      } else if (producer != null) {
        producer.close();
      }
    }
  }

  /** Makes {@link #run} return. For any thread. */
  public void requestStop() {
    stopRequested = true;
  }

  /** For any thread. */
  public boolean isActive() {
    return producer != null;
  }

  /** Does the work that is ready, without blocking. Returns the number of records and events. */
  public int pollStream() {
    int polledCount = reader.pollRecords(handler, MAX_BATCH_RECORD_COUNT);
    if (producer == null) {
      pollTakeover();
    } else if (producer.getState() == Producer.State.FENCED || lastEvictedEpoch >= takeoverEpoch) {
      // A standby takes over after an eviction, and an evicted producer finds that only by a write.
      producer.closeAsync();
      producer = null;
    } else {
      producer.confirmLiveness();
      // After a failed append the producer rejects every batch, so no report can be skipped.
      producer.tryResume().ifPresent(this::continueFrom);
      appendReports(producer);
      storeSnapshotIfDue(producer);
    }
    return polledCount;
  }

  private void pollTakeover() {
    if (takeover == null) {
      if (isTakeoverDue()) {
        ProducerOptions producerOptions =
            ProducerOptions.DEFAULT
                .withListener(handler)
                .withSessionTimeout(SESSION_TIMEOUT)
                .withApplicationHeartbeats();
        takeover = client.openProducerAsync(streamName, PRODUCER_NAME, producerOptions);
      }
    } else if (takeover.isDone()) {
      // An open that timed out is repeated. If it took effect, its session timeout ends it first.
      if (!isUnavailable(takeover)) {
        producer = takeover.join();
        takeoverEpoch = producer.getInitialPosition().producerEpoch();
        continueFrom(producer.getInitialPosition());
      }
      takeover = null;
    }
  }

  /**
   * An instance whose writes are refused ends its epoch and opens the next. A standby's writes
   * would be refused too, so it takes over only if that open stays absent for the session timeout.
   */
  private boolean isTakeoverDue() {
    if (reader.getState() != StreamReader.State.CAUGHT_UP
        || !engine.hasMatcherEnded(takeoverEpoch)) {
      return false;
    }
    long nowNanos = options.nanoClock().getAsLong();
    if (endedEpoch != engine.getLastMatcherEpoch()) {
      endedEpoch = engine.getLastMatcherEpoch();
      endedEpochNanos = nowNanos;
    }
    return !engine.mayMatcherReopen() || nowNanos - endedEpochNanos >= SESSION_TIMEOUT.toNanos();
  }

  /** Only the encoding delays this thread. After a failure, the previous snapshot stays valid. */
  private void storeSnapshotIfDue(Producer active) {
    long offset = reader.getNextOffset();
    if (offset - snapshotOffset >= options.snapshotIntervalRecordCount()
        && snapshotUpload.isDone()) {
      snapshotOffset = offset;
      snapshotUpload =
          client
              .getSnapshotStore()
              .storeSnapshotAsync(active, offset, ByteBuffer.wrap(engine.encodeSnapshot()))
              .whenComplete(
                  (_, failure) -> {
                    if (failure != null) {
                      LOG.warn(
                          "cannot store the snapshot at offset={}: {}", offset, failure.toString());
                    }
                  });
    }
  }

  private void continueFrom(ProducerPosition position) {
    nextReportNumber = position.cursor().orElse(0);
  }

  private void appendReports(Producer active) {
    while (fillBatch()) {
      long cursor = nextReportNumber + batch.getRecordCount();
      if (active.tryAppendBatch(batch.setCursor(cursor), 0) != AppendStatus.ACCEPTED) {
        return;
      }
      nextReportNumber = cursor;
    }
  }

  /** Returns whether there is a report to append. Each is tagged for its gateway. */
  private boolean fillBatch() {
    batch.clear();
    // An instance that is fenced, and does not know yet, can read its successor's reports.
    if (nextReportNumber >= engine.getCommittedReportCount()) {
      for (ExecutionReport report : engine.getPendingReports(nextReportNumber)) {
        batch.addRecord(report.gatewayId(), MessageCodec.encodeMessage(report, buffer));
        if (batch.getRecordCount() == MAX_BATCH_RECORD_COUNT) {
          break;
        }
      }
    }
    return batch.getRecordCount() > 0;
  }

  /** Returns whether a completed request failed for lack of a quorum. */
  static boolean isUnavailable(CompletableFuture<?> request) {
    return request.isCompletedExceptionally()
        && request.exceptionNow() instanceof OrderbusException failure
        && failure.getCode() == OrderbusException.Code.UNAVAILABLE;
  }

  /** Ignores the results of appends: a failure shows in {@link Producer#tryResume}. */
  private final class Handler implements RecordHandler, AppendListener {
    @Override
    public void handleRecord(long offset, long timestampMicros, ByteBuffer payload) {
      engine.applyRecord(offset, reader.getCurrentProducerEpoch(), payload);
    }

    @Override
    public void handleProducerEvent(ProducerEvent event) {
      engine.applyEvent(event);
      if (event.type() == ProducerEvent.Type.EVICTED
          && event.producerName().equals(PRODUCER_NAME)) {
        lastEvictedEpoch = event.producerEpoch();
      }
    }

    @Override
    public void handleCommitted(long correlationId, long offset) {}

    @Override
    public void handleRejected(long correlationId, RejectReason reason) {}

    @Override
    public void handleUnknown(long correlationId, WriteId writeId) {}
  }
}
