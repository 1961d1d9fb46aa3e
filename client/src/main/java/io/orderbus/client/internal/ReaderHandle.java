package io.orderbus.client.internal;

import io.orderbus.client.OrderbusException;
import io.orderbus.client.OrderbusException.Code;
import io.orderbus.client.ProducerEvent;
import io.orderbus.client.ReaderPosition;
import io.orderbus.client.RecordHandler;
import io.orderbus.client.StreamReader;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.log.RecordReader;
import io.orderbus.protocol.log.TagFilter;
import io.orderbus.transport.EventLoop;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The {@link StreamReader} that an application holds: a queue of verified entries, which the event
 * loop fills and one polling thread consumes.
 *
 * <p>Whoever takes an entry out of {@link #entries} or {@link #parkedEntry} owns it, so a close on
 * another thread never releases the bytes that a handler is reading.
 */
final class ReaderHandle implements StreamReader {
  private record Failure(Code code, String message) {}

  private final EventLoop eventLoop;
  private final OperationRunner operations;
  private final ReaderPosition startPosition;
  private final TagFilter tags;
  private final Runnable creditTask;
  private final Runnable closeTask;
  private final Queue<Entry> entries = new ConcurrentLinkedQueue<>();

  /** The partly consumed entry, between polls. */
  private final AtomicReference<@Nullable Entry> parkedEntry = new AtomicReference<>();

  private final AtomicReference<@Nullable Thread> waitingThread = new AtomicReference<>();
  private final AtomicLong consumedBytes = new AtomicLong();
  private volatile @Nullable Failure failure;
  private volatile boolean closed;
  private volatile boolean connected;
  private volatile long knownEndOffset;

  /** Stays 0 for a reader without events, which gets no control entries. */
  private volatile long knownEndIndex;

  /** Entries below this index precede the reader's start time, and only advance its position. */
  private volatile long startIndex = Long.MAX_VALUE;

  // Confined to the polling thread.
  private final RecordReader records = new RecordReader();
  private ByteBuffer payload = ByteBuffer.allocate(0);
  private long timestampMicros;
  private final Queue<ProducerEvent> events = new ArrayDeque<>();
  private long nextIndex;
  private long nextOffset;
  private long creditedBytes;

  /** Both tasks will run on the event loop: one as entries are consumed, the other on a close. */
  ReaderHandle(
      ClientContext context,
      Route route,
      LogPosition start,
      TagFilter tags,
      Runnable creditTask,
      Runnable closeTask) {
    this.eventLoop = context.getEventLoop();
    this.operations = context.getOperations();
    this.startPosition = context.createPosition(route, start.offset());
    this.nextOffset = start.offset();
    this.nextIndex = Math.max(1, start.index());
    this.tags = tags;
    this.creditTask = creditTask;
    this.closeTask = closeTask;
  }

  @Override
  public int pollRecords(RecordHandler handler, int maxRecordCount) {
    if (maxRecordCount < 1) {
      throw new IllegalArgumentException("maxRecordCount=%d is below 1".formatted(maxRecordCount));
    }
    // Read first: every entry that precedes a failure is then visible below.
    Failure knownFailure = failure;
    int recordCount = 0;
    Entry entry = parkedEntry.getAndSet(null);
    try {
      while (recordCount < maxRecordCount && !closed) {
        if (entry == null && (entry = takeEntry()) == null) {
          break;
        }
        if (!events.isEmpty()) {
          handler.handleProducerEvent(events.element());
          events.remove();
        } else {
          int index = records.getPayloadIndex();
          payload.order(ByteOrder.BIG_ENDIAN).limit(index + records.getPayloadLength());
          nextOffset = records.getOffset();
          handler.handleRecord(nextOffset, timestampMicros, payload.position(index));
          nextOffset++;
        }
        recordCount++;
        if (events.isEmpty() && !moveToNextRecord()) {
          finishEntry(entry);
          entry = null;
        }
      }
    } finally {
      parkedEntry.set(entry);
      releaseEntriesIfClosed();
    }
    if (recordCount == 0 && knownFailure != null) {
      throw new OrderbusException(knownFailure.code(), knownFailure.message());
    }
    return recordCount;
  }

  @Override
  public int pollRecords(RecordHandler handler, int maxRecordCount, Duration timeout) {
    operations.checkBlockingAllowed();
    long startNanos = eventLoop.getTimeNanos();
    long timeoutNanos = Math.max(0, TimeUnit.NANOSECONDS.convert(timeout));
    while (true) {
      int recordCount = pollRecords(handler, maxRecordCount);
      long remainingNanos = timeoutNanos - (eventLoop.getTimeNanos() - startNanos);
      if (recordCount > 0 || remainingNanos <= 0) {
        return recordCount;
      }
      if (Thread.currentThread().isInterrupted()) {
        throw new OrderbusException(Code.INTERRUPTED, "interrupted while waiting for a record");
      }
      waitingThread.set(Thread.currentThread());
      if (entries.isEmpty() && failure == null) {
        LockSupport.parkNanos(this, remainingNanos);
      }
      waitingThread.set(null);
    }
  }

  @Override
  public long getNextOffset() {
    return nextOffset;
  }

  @Override
  public ReaderPosition getPosition() {
    return startPosition.withOffset(nextOffset);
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
  public State getState() {
    if (!connected || failure != null) {
      return State.DISCONNECTED;
    }
    long endOffset = knownEndOffset;
    boolean lacksEvents =
        !events.isEmpty() || (nextOffset == endOffset && nextIndex < knownEndIndex);
    return nextOffset < endOffset || lacksEvents || !entries.isEmpty()
        ? State.BEHIND
        : State.CAUGHT_UP;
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

  long getConsumedBytes() {
    return consumedBytes.get();
  }

  void setConnected(boolean connected) {
    this.connected = connected;
  }

  /** For the event loop. */
  void raiseKnownEnd(long endOffset, long endIndex) {
    knownEndIndex = Math.max(knownEndIndex, endIndex);
    knownEndOffset = Math.max(knownEndOffset, endOffset);
  }

  /** Passes the entries from {@code index} on to the handler. For the event loop. */
  void startDelivery(long index) {
    startIndex = index;
  }

  boolean hasStartedDelivery() {
    return startIndex != Long.MAX_VALUE;
  }

  /** Takes ownership of a verified entry that continues the stream. */
  void addEntry(Entry entry) {
    knownEndOffset = Math.max(knownEndOffset, entry.getEndOffset());
    entries.add(entry); // From here on, the polling thread may release it.
    releaseEntriesIfClosed();
    wakePollingThread();
  }

  /** Makes polls throw once they have consumed the entries added so far. */
  void failAfterEntries(Code code, String message) {
    failure = new Failure(code, message);
    wakePollingThread();
  }

  /** Makes polls throw from now on. Thread-safe. */
  void discardEntries(String message) {
    closed = true;
    failAfterEntries(Code.CLOSED, message);
    releaseEntriesIfClosed();
  }

  /** Takes the next entry that has an event or a record for the handler, and moves to that. */
  private @Nullable Entry takeEntry() {
    for (Entry entry = entries.poll(); entry != null; entry = entries.poll()) {
      timestampMicros = entry.getTimestampMicros();
      if (entry.getIndex() >= startIndex) {
        records.reset(entry);
        ProducerEvents.decodeEvents(entry).forEach(events::add);
        if (!events.isEmpty() || moveToNextRecord()) {
          payload = records.getBody().nioBuffer().slice().asReadOnlyBuffer();
          return entry;
        }
      }
      finishEntry(entry);
    }
    return null;
  }

  /** An entry may start before the reader's offset, and a broker may send one unfiltered. */
  private boolean moveToNextRecord() {
    while (records.nextRecord()) {
      if (records.getOffset() >= nextOffset && tags.isSelected(records.getTag())) {
        return true;
      }
    }
    return false;
  }

  private void finishEntry(Entry entry) {
    nextOffset = entry.getEndOffset();
    nextIndex = entry.getIndex() + 1;
    long totalBytes = consumedBytes.addAndGet(entry.getLength());
    entry.bytes().release();
    if (totalBytes - creditedBytes >= ReaderMachine.CREDIT_STEP_BYTES) {
      creditedBytes = totalBytes;
      eventLoop.execute(creditTask);
    }
  }

  private void releaseEntriesIfClosed() {
    if (!closed) {
      return;
    }
    Entry parked = parkedEntry.getAndSet(null);
    if (parked != null) {
      parked.bytes().release();
    }
    for (Entry entry = entries.poll(); entry != null; entry = entries.poll()) {
      entry.bytes().release();
    }
  }

  private void wakePollingThread() {
    if (waitingThread.get() != null) {
      LockSupport.unpark(waitingThread.getAndSet(null));
    }
  }
}
