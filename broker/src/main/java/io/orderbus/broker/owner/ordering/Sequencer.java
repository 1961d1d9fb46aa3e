package io.orderbus.broker.owner.ordering;

import io.netty.buffer.ByteBuf;
import io.orderbus.broker.log.Producer;
import io.orderbus.broker.log.ProducerTable;
import io.orderbus.broker.log.StreamLog;
import io.orderbus.broker.log.TailCache;
import io.orderbus.broker.role.BrokerTuning;
import io.orderbus.broker.role.OffloadPacer;
import io.orderbus.broker.role.ProducerQueues;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.broker.role.StreamTimer;
import io.orderbus.node.ClusterClock;
import io.orderbus.node.TickClock;
import io.orderbus.protocol.InvariantViolationError;
import io.orderbus.protocol.log.BatchReader;
import io.orderbus.protocol.log.Checkpoint;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.log.PagingChange;
import io.orderbus.protocol.log.ProducerState;
import io.orderbus.protocol.log.ReaderChange;
import io.orderbus.protocol.log.TimestampResets;
import io.orderbus.protocol.metadata.SnapshotUpload;
import io.orderbus.transport.DeferredTask;
import io.orderbus.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;

/**
 * Orders a stream: turns batches and producer changes into entries at the end of the log. All
 * batches that arrive in one event loop iteration share an entry.
 */
public final class Sequencer {
  private record Waiter(long index, Runnable onCommitted) {}

  private static final int MAX_WAITER_COUNT = 4096;

  /**
   * A takeover without a warm copy reads from the last checkpoint, at the cost of a disk read for
   * each entry: the other streams' entries lie between them.
   */
  private static final int MAX_ENTRIES_PER_CHECKPOINT = 256;

  /** Checkpoints that the entry count causes add at most this fraction to the log. */
  private static final int CHECKPOINT_OVERHEAD_DIVISOR = 8;

  private final StreamLog log;
  private final ClusterClock clusterClock;
  private final TailCache cache;
  private final TickClock clock;
  private final StreamTimer timer;

  private final BrokerTuning tuning;
  private final Runnable onAppended;
  private final LongSupplier offloadedIndex;
  private final DeferredTask flushTask;
  private final ProducerQueues queues;
  private final Deque<Waiter> waiters = new ArrayDeque<>();

  /** The producer table after all entries and pending batches, committed or not. */
  private final ProducerTable producers;

  /** Space for a header, and then the body so far: the pending batches. */
  private final ByteBuf nextEntry;

  private int pendingRecordCount;
  private long endOffset;
  private long timestampMicros;
  private TimestampResets timestampResets;
  private long checkpointIndex;
  private int checkpointLength;
  private long bytesSinceCheckpoint;

  // The last checkpoint up to which the log is due for offload.
  private long objectEndIndex;
  private long objectEndOffset;
  private long objectEndNanos;
  private long bytesSinceObjectEnd;

  private long orderedBytes;
  private boolean closed;

  /**
   * Continues a log in which every entry is committed.
   *
   * @param onAppended runs at the end of each iteration that added entries
   */
  public Sequencer(StreamContext stream, Runnable onAppended) {
    EventLoop eventLoop = stream.broker().eventLoop();
    this.log = stream.log();
    this.clusterClock = stream.broker().controllers().getClock();
    this.cache = stream.broker().cache();
    this.clock = stream.broker().clock();
    this.timer = stream.timer();

    this.tuning = stream.broker().tuning();
    this.onAppended = onAppended;
    this.offloadedIndex = () -> stream.getMetadata().offloadedIndex();
    this.flushTask = new DeferredTask(eventLoop, this::flush);
    this.queues =
        new ProducerQueues(eventLoop.getAllocator(), stream.broker().queueBudget(), new LogSink());
    this.nextEntry =
        eventLoop.getAllocator().buffer(Entry.HEADER_BYTES).writerIndex(Entry.HEADER_BYTES);
    if (log.getCommitIndex() != log.getLastIndex()) {
      throw new InvariantViolationError(
          "takeover ended with commitIndex=%d below lastIndex=%d: streamId=%d"
              .formatted(log.getCommitIndex(), log.getLastIndex(), log.getStreamId()));
    }
    producers = new ProducerTable(log.getProducers().toCheckpoint());
    endOffset = log.getCommitOffset();
    timestampMicros = log.getCommitTimestampMicros();
    timestampResets = log.getTimestampResets();
    checkpointIndex = Math.max(log.getCheckpointIndex(), stream.getMetadata().offloadedIndex());
    // This keeps the distance between checkpoints bounded, however often the owner changes.
    endObject();
  }

  /** Returns the producer table after everything that was ordered, committed or not. */
  public ProducerTable getProducers() {
    return producers;
  }

  /** Returns the index of the last checkpoint, committed or not, that should end an object. */
  public long getObjectEndIndex() {
    return objectEndIndex;
  }

  /** Returns the size of the entries that were appended since the last call. */
  public long takeOrderedBytes() {
    long byteCount = orderedBytes;
    orderedBytes = 0;
    return byteCount;
  }

  /** Returns the position of the next control entry. */
  public LogPosition getNextPosition() {
    sealBatches();
    return new LogPosition(log.getLastIndex() + 1, endOffset);
  }

  /**
   * Orders the current batch, or queues it while the stream has its share of the broker's
   * uncommitted bytes. Returns false if its producer's queue is full.
   */
  public boolean append(BatchReader batch) {
    // A duplicate must not replace the queue of its producer, or wait in it.
    return (!queues.isEmpty() && isObsolete(batch)) || queues.offerBatch(batch);
  }

  /** Drops the queued batches. Call it when the producers are suspended, and so will retransmit. */
  public void dropQueuedBatches() {
    queues.clear();
  }

  private boolean isObsolete(BatchReader batch) {
    Producer producer = producers.findOpen(batch.getProducerEpoch());
    return producer == null || batch.getBaseSequence() <= producer.getLastSequence();
  }

  /** Orders the current batch if it has its epoch's next sequence, and otherwise ignores it. */
  private void orderBatch(BatchReader batch) {
    Producer producer = producers.findOpen(batch.getProducerEpoch());
    if (producer == null || batch.getBaseSequence() != producer.getLastSequence() + 1) {
      return;
    }
    flushTask.request();
    batch.copyBatchTo(nextEntry);
    producer.applyBatch(batch, endOffset);
    producer.recordActivity(clock.getTimeNanos());
    endOffset += batch.getRecordCount();
    pendingRecordCount += batch.getRecordCount();
    if (nextEntry.readableBytes() >= tuning.entryBytes()) {
      sealBatches();
    }
  }

  /** Appends the entry that opens or closes a producer. */
  public void appendProducerState(ProducerState state) {
    producers.applyState(state, getNextPosition());
    recordActivity(state.getNewestEpoch().producerEpoch());
    ProducerState.CODEC.encode(state, nextEntry);
    appendEntry(state.open() ? EntryType.PRODUCER_OPENED : EntryType.PRODUCER_CLOSED);
  }

  /** Records that {@code producerEpoch} is alive, if it is open. */
  public void recordActivity(long producerEpoch) {
    Producer producer = producers.findOpen(producerEpoch);
    if (producer != null) {
      producer.recordActivity(clock.getTimeNanos());
    }
  }

  public void appendPagingChange(PagingChange change) {
    producers.applyChange(change, getNextPosition());
    PagingChange.CODEC.encode(change, nextEntry);
    appendEntry(EntryType.PRODUCER_PAGING);
  }

  public void appendReaderChange(ReaderChange change) {
    sealBatches();
    producers.getReaders().applyChange(change);
    ReaderChange.CODEC.encode(change, nextEntry);
    appendEntry(EntryType.READER_CHANGE);
  }

  /**
   * Makes the timestamps continue at the cluster time, if they are ahead of it. Returns false if
   * the stream has no reset left for that.
   */
  public boolean resetTimestamps() {
    if (clusterClock.isInFuture(timestampMicros)) {
      if (timestampResets.isFull()) {
        return false;
      }
      sealBatches();
      appendEntry(EntryType.BARRIER, clusterClock.getTimeMicros());
    }
    return true;
  }

  public boolean hasBarrierCapacity() {
    return waiters.size() < MAX_WAITER_COUNT;
  }

  /**
   * Runs {@code onCommitted} once an entry that is appended after this call has committed. Then all
   * that was ordered before is committed, and no newer owner had committed anything at the call.
   */
  public void awaitBarrier(Runnable onCommitted) {
    waiters.add(new Waiter(log.getLastIndex() + 1, onCommitted));
    flushTask.request();
  }

  public void handleCommit() {
    while (!waiters.isEmpty() && waiters.getFirst().index <= log.getCommitIndex()) {
      waiters.removeFirst().onCommitted.run();
    }
    queues.serveQueues();
  }

  /** Ends the object if it is due, and {@code permitRequest} allows it. */
  public void update(OffloadPacer.Request permitRequest) {
    boolean isIdle =
        log.getLastIndex() <= objectEndIndex && nextEntry.capacity() == Entry.HEADER_BYTES;
    if (!isIdle && timer.hasElapsed(tuning.checkpointInterval().toNanos(), objectEndNanos)) {
      if (log.getLastIndex() <= objectEndIndex
          || permitRequest.tryAcquirePermit(bytesSinceObjectEnd)) {
        permitRequest.reset();
        orderCheckpoint();
      }
      sealBatches();
      nextEntry.capacity(Entry.HEADER_BYTES); // An idle stream holds no large buffer.
    }
  }

  /** Makes the entries due for offload whose offload the commit of {@code upload} waits for. */
  public void orderCheckpointFor(SnapshotUpload upload) {
    if (!upload.isCoveredBy(new LogPosition(objectEndIndex + 1, objectEndOffset))) {
      orderCheckpoint();
    }
  }

  /** Makes all that was ordered due for offload, with a checkpoint after it. */
  public void orderCheckpoint() {
    sealBatches();
    endObject();
  }

  /** Orders a checkpoint if more than {@code byteCount} follow the last one, and outweigh it. */
  public void limitBytesSinceCheckpoint(long byteCount) {
    if (bytesSinceCheckpoint
        > Math.max(byteCount, (long) CHECKPOINT_OVERHEAD_DIVISOR * checkpointLength)) {
      orderCheckpoint();
    }
  }

  /** Extends the log by an entry without records. The next periodic checkpoint follows it. */
  public void orderBarrier() {
    sealBatches();
    appendEntry(EntryType.BARRIER);
  }

  public void close() {
    closed = true;
    queues.clear();
    nextEntry.release();
  }

  private void flush() {
    if (closed) {
      return;
    }
    sealBatches();
    if (!waiters.isEmpty() && waiters.getLast().index > log.getLastIndex()) {
      appendEntry(EntryType.BARRIER);
    }
    onAppended.run();
  }

  private void sealBatches() {
    if (pendingRecordCount > 0) {
      appendEntry(EntryType.DATA);
    }
  }

  private void endObject() {
    appendCheckpoint();
    timer.requestTick();

    objectEndIndex = checkpointIndex;
    objectEndOffset = endOffset;
    objectEndNanos = clock.getTimeNanos();
    bytesSinceObjectEnd = 0;
  }

  /** Appends a checkpoint, unless the last entry is one. No batch may be pending. */
  private void appendCheckpoint() {
    if (log.getLastIndex() > checkpointIndex) {
      Checkpoint.CODEC.encode(
          producers
              .toCheckpoint()
              .withTimestampResets(timestampResets)
              .withOffloadedIndex(offloadedIndex.getAsLong()),
          nextEntry);
      checkpointLength = nextEntry.readableBytes();
      appendEntry(EntryType.CHECKPOINT);
      checkpointIndex = log.getLastIndex();
      bytesSinceCheckpoint = 0;
    }
  }

  private void appendEntry(EntryType type) {
    appendEntry(type, Math.max(timestampMicros, clusterClock.getTimeMicros()));
  }

  private void appendEntry(EntryType type, long entryMicros) {
    timer.requestTick();
    if (log.getLastIndex() == objectEndIndex) {
      // An idle stream has had no tick at the ends of its intervals.
      objectEndNanos =
          clock.getIntervalStartNanos(tuning.checkpointInterval().toNanos(), objectEndNanos);
    }
    long index = log.getLastIndex() + 1;
    long baseOffset = endOffset - pendingRecordCount;
    Entry entry =
        Entry.fillHeader(nextEntry, type, index, baseOffset, pendingRecordCount, entryMicros);
    log.append(entry);
    timestampResets = timestampResets.applyEntry(entry, timestampMicros);
    producers.recordTimestamp(type, entryMicros);
    timestampMicros = entryMicros;
    bytesSinceCheckpoint += nextEntry.readableBytes();
    bytesSinceObjectEnd += nextEntry.readableBytes();
    orderedBytes += nextEntry.readableBytes();
    nextEntry.writerIndex(Entry.HEADER_BYTES);
    pendingRecordCount = 0;
    if (type != EntryType.CHECKPOINT) {
      appendCheckpointIfDue();
    }
    flushTask.request();
  }

  private void appendCheckpointIfDue() {
    if (bytesSinceObjectEnd >= tuning.checkpointBytes()) {
      endObject();
    } else if (log.getLastIndex() - checkpointIndex >= MAX_ENTRIES_PER_CHECKPOINT
        && bytesSinceCheckpoint / CHECKPOINT_OVERHEAD_DIVISOR >= checkpointLength) {
      appendCheckpoint();
    }
  }

  private final class LogSink implements ProducerQueues.Sink {
    /**
     * A stream may hold as much as all leave unused, so one that is stalled blocks no other. A
     * stream without capacity has an uncommitted entry, whose commit serves the queues.
     */
    @Override
    public boolean hasCapacity() {
      long streamBytes = log.getUncommittedBytes() + nextEntry.readableBytes() - Entry.HEADER_BYTES;
      return streamBytes == 0
          || streamBytes < tuning.getOrderedLimitBytes() - cache.getUncommittedBytes();
    }

    @Override
    public void acceptBatch(BatchReader batch) {
      orderBatch(batch);
    }
  }
}
