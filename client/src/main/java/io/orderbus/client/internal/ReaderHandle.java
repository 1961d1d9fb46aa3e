package io.orderbus.client.internal;

import io.orderbus.client.OrderbusException;
import io.orderbus.client.OrderbusException.Code;
import io.orderbus.client.ProducerEvent;
import io.orderbus.client.ReaderOptions;
import io.orderbus.client.ReaderPosition;
import io.orderbus.client.RecordHandler;
import io.orderbus.client.StreamReader;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.log.RecordReader;
import io.orderbus.protocol.log.TagFilter;
import io.orderbus.protocol.message.ReaderCaller;
import io.orderbus.protocol.message.ReaderCommands.CommitReader;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.EndOffset;
import io.orderbus.transport.EventLoop;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The {@link StreamReader} that an application holds: a queue of verified entries, which the event
 * loop fills and one polling thread consumes.
 *
 * <p>Whoever takes an entry out of {@link #deliveries} or {@link #parkedDelivery} owns it, so a
 * close on another thread never releases the bytes that a handler is reading.
 */
final class ReaderHandle implements StreamReader {
  /** The reader's state machine. Its methods run on the event loop. */
  interface Machine {
    int getCreditStepBytes();

    /** Runs each time that {@link #getCreditStepBytes} are consumed. */
    void grantCredits();

    void stop();
  }

  /** Can end a poll within an entry. */
  interface Poller {
    boolean hasStopped();
  }

  private record Failure(Code code, String message) {}

  private final EventLoop eventLoop;
  private final OperationRunner operations;
  private final Route route;
  private final ReaderOptions options;
  private final long readerEpoch;
  private final ReaderPosition startPosition;
  private final long startMicros;
  private final KnownResets resets = new KnownResets();
  private final TagFilter tags;
  private final int creditStepBytes;
  private final Runnable creditTask;
  private final Runnable closeTask;
  private final Queue<Delivery> deliveries = new ConcurrentLinkedQueue<>();

  /** The partly consumed entry, between polls. */
  private final AtomicReference<@Nullable Delivery> parkedDelivery = new AtomicReference<>();

  private final PollWaiter waiter;
  private final AtomicReference<@Nullable Runnable> inputListener = new AtomicReference<>();
  private final AtomicLong consumedBytes = new AtomicLong();
  private volatile @Nullable Failure failure;
  private volatile boolean closed;
  private volatile boolean connected;
  private volatile boolean waitingForQuota;
  private volatile long knownEndOffset;

  /** Stays 0 for a reader without events, which gets no control entries. */
  private volatile long knownEndIndex;

  /** The stream's end at the latest request for a watermark. */
  private volatile @Nullable EndOffset idleEnd;

  /** Entries below this index precede the reader's start time, and only advance its position. */
  private volatile long startIndex = Long.MAX_VALUE;

  /** The records below this offset expired before the reader had its first one. */
  private volatile long movedStartOffset;

  // Confined to the polling thread.
  private final RecordReader records = new RecordReader();
  private final RecordReader lookahead = new RecordReader();
  private long timestampMicros = Long.MIN_VALUE;
  private long watermarkMicros = Long.MIN_VALUE;
  private List<ProducerEvent> events = List.of();
  private int eventIndex;
  private List<String> producerNames = List.of();
  private int producerNameIndex;
  private long namedEpoch;
  private long nextIndex;
  private long nextOffset;
  private long creditedBytes;

  /** The index of the latest entry that was taken, whose timestamp is {@link #timestampMicros}. */
  private long takenIndex;

  /** The base offset of the first entry that has reached the start time. */
  private long startedOffset = Long.MAX_VALUE;

  /**
   * {@code readerEpoch} is that of the claim of a named reader. {@code startMicros} is 0 for a
   * reader without a start time.
   */
  ReaderHandle(
      ClientContext context,
      Route route,
      ReaderOptions options,
      long readerEpoch,
      LogPosition start,
      long startMicros,
      Machine machine) {
    this.eventLoop = context.getEventLoop();
    this.operations = context.getOperations();
    this.waiter = new PollWaiter(context);
    this.route = route;
    this.options = options;
    this.readerEpoch = readerEpoch;
    this.startPosition = context.createPosition(route, start.offset());
    this.startMicros = startMicros;
    this.nextOffset = start.offset();
    this.nextIndex = Math.max(1, start.index());
    this.tags = new TagFilter(options.getTags());
    this.creditStepBytes = machine.getCreditStepBytes();
    this.creditTask = machine::grantCredits;
    this.closeTask = machine::stop;
  }

  @Override
  public int pollRecords(RecordHandler handler, int maxRecordCount) {
    PollWaiter.checkMaxRecordCount(maxRecordCount);
    int recordCount = 0;
    while (recordCount < maxRecordCount && prepareRecord()) {
      recordCount += pollEntry(handler, maxRecordCount - recordCount, /* poller= */ null);
    }
    OrderbusException finalFailure = recordCount == 0 ? findFinalFailure() : null;
    if (finalFailure != null) {
      throw finalFailure;
    }
    return recordCount;
  }

  @Override
  public int pollRecords(RecordHandler handler, int maxRecordCount, Duration timeout) {
    operations.checkBlockingAllowed();
    waiter.startTimeout(timeout);
    int recordCount = pollRecords(handler, maxRecordCount);
    while (recordCount == 0 && waiter.awaitSignal()) {
      recordCount = pollRecords(handler, maxRecordCount);
    }
    return recordCount;
  }

  @Override
  public long getNextOffset() {
    return nextOffset;
  }

  @Override
  public ReaderPosition getPosition() {
    return new ReaderPosition(
        startPosition.incarnation(),
        startPosition.streamId(),
        startPosition.generation(),
        nextOffset,
        keepsStartTime(nextOffset) ? startMicros : 0);
  }

  @Override
  public void commitPosition(long offset) {
    operations.awaitResult(() -> commitPositionAsync(offset));
  }

  @Override
  public CompletableFuture<Void> commitPositionAsync(long offset) {
    String name =
        options
            .getName()
            .orElseThrow(() -> new IllegalStateException("only a named reader can commit"));
    if (offset < 0 || offset > nextOffset) {
      throw new IllegalArgumentException(
          "offset=%d must be from 0 to nextOffset=%d".formatted(offset, nextOffset));
    }
    long reachedMicros = offset == nextOffset ? Math.max(0, timestampMicros) : 0;
    var commit =
        new CommitReader(
            startPosition.streamId(),
            name,
            readerEpoch,
            offset,
            reachedMicros,
            keepsStartTime(offset),
            ReaderCaller.NONE);
    return operations.submit(
        operation ->
            operation.call(
                route::getBrokers, commit, Result.Done.class, done -> operation.complete(null)));
  }

  @Override
  public long getCurrentTag() {
    return records.getTag();
  }

  @Override
  public long getCurrentProducerEpoch() {
    return records.getProducerEpoch();
  }

  @Override
  public String getCurrentProducerName() {
    checkRecordMetadata();
    return producerNames.get(producerNameIndex);
  }

  @Override
  public long getCurrentSequence() {
    checkRecordMetadata();
    return records.getSequence();
  }

  @Override
  public boolean isCurrentBatchEnd() {
    checkRecordMetadata();
    if (records.isBatchEnd() || tags.isSelectingAll()) {
      return records.isBatchEnd();
    }
    // A broker may have sent the entry unfiltered, with omitted records at the end of the batch.
    while (lookahead.getOffset() <= records.getOffset()
        || !(lookahead.isBatchEnd() || tags.isSelected(lookahead.getTag()))) {
      lookahead.nextRecord();
    }
    return !tags.isSelected(lookahead.getTag());
  }

  @Override
  public long getWatermarkMicros() {
    EndOffset end = idleEnd;
    if (end != null
        && nextOffset == Math.max(end.endOffset(), startPosition.offset())
        && parkedDelivery.get() == null
        && (!options.hasProducerEvents()
            || nextIndex >= end.endIndex()
            || nextOffset > end.endOffset())
        && takenIndex < end.endIndex()) {
      watermarkMicros = end.timestampMicros(); // It is lower after a reset of the timestamps.
      return watermarkMicros;
    }
    return resets.limitWatermark(takenIndex, watermarkMicros);
  }

  @Override
  public State getState() {
    if (!connected || failure != null) {
      return State.DISCONNECTED;
    }
    long endOffset = knownEndOffset;
    boolean lacksEvents =
        eventIndex < events.size() || (nextOffset == endOffset && nextIndex < knownEndIndex);
    return nextOffset < endOffset || lacksEvents || !deliveries.isEmpty()
        ? State.BEHIND
        : State.CAUGHT_UP;
  }

  @Override
  public boolean isWaitingForQuota() {
    return waitingForQuota && failure == null;
  }

  @Override
  public long getKnownEndOffset() {
    return knownEndOffset;
  }

  @Override
  public void close() {
    discardEntries("the reader is closed");
    eventLoop.execute(closeTask);
  }

  /** Moves to the next record or event, and returns whether there is one. */
  boolean prepareRecord() {
    if (parkedDelivery.get() == null && !closed) {
      parkedDelivery.set(takeDelivery());
      releaseEntriesIfClosed();
    }
    return parkedDelivery.get() != null && !closed;
  }

  /** Polls what remains of the entry that {@link #prepareRecord} has moved to. */
  int pollEntry(RecordHandler handler, int maxRecordCount, @Nullable Poller poller) {
    int recordCount = 0;
    Delivery delivery = parkedDelivery.getAndSet(null);
    try {
      while (delivery != null
          && recordCount < maxRecordCount
          && !closed
          && (poller == null || !poller.hasStopped())) {
        if (eventIndex < events.size()) {
          handler.handleProducerEvent(events.get(eventIndex));
          eventIndex++;
        } else {
          int index = records.getPayloadIndex();
          ByteBuffer payload = delivery.payload();
          payload.order(ByteOrder.BIG_ENDIAN).limit(index + records.getPayloadLength());
          nextOffset = records.getOffset();
          handler.handleRecord(nextOffset, timestampMicros, payload.position(index));
          nextOffset++;
        }
        recordCount++;
        if (eventIndex == events.size() && !moveToNextRecord()) {
          finishDelivery(delivery);
          delivery = null;
        }
      }
    } finally {
      parkedDelivery.set(delivery);
      releaseEntriesIfClosed();
    }
    return recordCount;
  }

  /** Returns the reader's failure, once no record precedes it. */
  @Nullable OrderbusException findFinalFailure() {
    // Read first: every entry that precedes a failure is then visible below.
    Failure knownFailure = failure;
    return knownFailure == null || prepareRecord()
        ? null
        : new OrderbusException(knownFailure.code(), knownFailure.message());
  }

  boolean isOpenedBy(OperationRunner clientOperations) {
    return operations.equals(clientOperations);
  }

  boolean hasWatermarkInterval() {
    return options.getWatermarkInterval().isPresent();
  }

  /** Sets what runs, on any thread, after each new entry, watermark or failure. */
  void setInputListener(Runnable listener) {
    if (!inputListener.compareAndSet(null, listener)) {
      throw new IllegalArgumentException("the reader is already in a set");
    }
  }

  void removeInputListener() {
    inputListener.set(null);
  }

  long getConsumedBytes() {
    return consumedBytes.get();
  }

  void setWaitingForQuota(boolean waitingForQuota) {
    this.waitingForQuota = waitingForQuota;
  }

  void setConnected(boolean connected) {
    this.connected = connected;
  }

  /** For the event loop. */
  void raiseKnownEnd(long endOffset, long endIndex) {
    knownEndIndex = Math.max(knownEndIndex, endIndex);
    knownEndOffset = Math.max(knownEndOffset, endOffset);
  }

  void setIdleEnd(EndOffset end) {
    idleEnd = end;
    signalInput();
  }

  KnownResets getResets() {
    return resets;
  }

  boolean hasFailure() {
    return failure != null;
  }

  /** Lets the next poll advance to {@code offset}. For the event loop. */
  void moveStart(long offset) {
    movedStartOffset = offset;
    signalInput();
  }

  /** Passes the entries from {@code index} on to the handler. For the event loop. */
  void startDelivery(long index) {
    startIndex = index;
  }

  boolean hasStartedDelivery() {
    return startIndex != Long.MAX_VALUE;
  }

  /** Takes ownership of a {@code delivery} that continues the stream. */
  void addDelivery(Delivery delivery) {
    knownEndOffset = Math.max(knownEndOffset, delivery.entry().getEndOffset());
    deliveries.add(delivery); // From here on, the polling thread may release it.
    releaseEntriesIfClosed();
    signalInput();
  }

  /** Makes polls throw once they have consumed the entries added so far. */
  void failAfterEntries(Code code, String message) {
    failure = new Failure(code, message);
    signalInput();
  }

  /** Makes polls throw from now on. Thread-safe. */
  void discardEntries(String message) {
    closed = true;
    failAfterEntries(Code.CLOSED, message);
    releaseEntriesIfClosed();
  }

  /** Timestamps can decrease after the start, so a later position must not have its time. */
  private boolean keepsStartTime(long offset) {
    return startMicros != 0 && offset <= startedOffset;
  }

  private void checkRecordMetadata() {
    if (!options.hasRecordMetadata()) {
      throw new IllegalStateException("the reader lacks ReaderOptions.withRecordMetadata");
    }
  }

  /** Takes the next entry that has an event or a record for the handler, and moves to that. */
  private @Nullable Delivery takeDelivery() {
    for (Delivery next = deliveries.poll(); next != null; next = deliveries.poll()) {
      Entry entry = next.entry();
      timestampMicros = entry.getTimestampMicros();
      if (entry.getIndex() > 0) {
        takenIndex = entry.getIndex();
        watermarkMicros = timestampMicros; // It is lower after a reset of the timestamps.
      }
      if (entry.getIndex() >= startIndex) {
        startedOffset = Math.min(startedOffset, entry.getBaseOffset());
        nextOffset = Math.max(nextOffset, movedStartOffset);
        records.reset(entry, next.body());
        if (options.hasRecordMetadata()) {
          lookahead.reset(entry, next.body());
        }
        events = next.events();
        eventIndex = 0;
        producerNames = next.producerNames();
        producerNameIndex = -1;
        namedEpoch = 0;
        if (!events.isEmpty() || moveToNextRecord()) {
          return next;
        }
      }
      finishDelivery(next);
    }
    nextOffset = Math.max(nextOffset, movedStartOffset);
    return null;
  }

  /** An entry may start before the reader's offset, and a broker may send one unfiltered. */
  private boolean moveToNextRecord() {
    boolean hasNames = !producerNames.isEmpty();
    while (records.nextRecord()) {
      if (hasNames && records.getProducerEpoch() != namedEpoch) {
        namedEpoch = records.getProducerEpoch();
        producerNameIndex++;
      }
      if (records.getOffset() >= nextOffset && tags.isSelected(records.getTag())) {
        return true;
      }
    }
    return false;
  }

  private void finishDelivery(Delivery delivery) {
    Entry entry = delivery.entry();
    nextOffset = Math.max(nextOffset, entry.getEndOffset());
    nextIndex = entry.getIndex() + 1;
    long totalBytes = consumedBytes.addAndGet(entry.getLength());
    delivery.release();
    if (totalBytes - creditedBytes >= creditStepBytes) {
      creditedBytes = totalBytes;
      eventLoop.execute(creditTask);
    }
  }

  private void releaseEntriesIfClosed() {
    if (!closed) {
      return;
    }
    Delivery parked = parkedDelivery.getAndSet(null);
    if (parked != null) {
      parked.release();
    }
    for (Delivery next = deliveries.poll(); next != null; next = deliveries.poll()) {
      next.release();
    }
  }

  private void signalInput() {
    waiter.signal();
    Runnable listener = inputListener.get();
    if (listener != null) {
      listener.run();
    }
  }
}
