package io.orderbus.broker.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.orderbus.protocol.InvariantViolationError;
import io.orderbus.protocol.log.BatchReader;
import io.orderbus.protocol.log.Checkpoint;
import io.orderbus.protocol.log.CommittedBatch;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.log.PagingChange;
import io.orderbus.protocol.log.ProducerState;
import io.orderbus.protocol.log.ReaderChange;
import io.orderbus.protocol.log.TimestampResets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The tail of one stream in memory: recent committed entries, then uncommitted ones, and the
 * producer table as of the commit index. A new instance is the empty log, which is a true prefix of
 * every stream. The committed part only grows, across all changes of owner and role.
 *
 * <p>An entry that this class returns is valid until the next commit on any stream. Only a
 * follower's uncommitted entries can lack their records.
 */
public final class StreamLog {
  /** Observes commits. It must not change the log. */
  public interface Listener {
    /** Called for each batch in order, after the producer table has it. */
    void handleCommittedBatch(Producer producer, BatchReader batch, long baseOffset);

    /**
     * Called after the commit index has advanced.
     *
     * @param producersChanged whether a producer was opened or closed, or entries were skipped
     */
    void handleCommit(boolean producersChanged);
  }

  private static final int MAX_UNCACHED_CHECKPOINTS = 1024;

  private final int streamId;
  private final TailCache cache;
  private final TailCache.Slot cacheSlot;
  private final ByteBufAllocator allocator;
  private final Listener listener;
  private final EntryRing entries;

  /** A {@link EntryType#BATCH_HEADERS} entry evicts the checkpoints before it. */
  private final List<LogPosition> uncachedCheckpoints = new ArrayList<>();

  private final List<Runnable> nextCommitListeners = new ArrayList<>();

  private ProducerTable producers = new ProducerTable(new Checkpoint(List.of()));
  private TimestampResets timestampResets = TimestampResets.NONE;
  private long commitIndex;
  private long commitOffset;
  private long commitTimestampMicros;
  private long appendedEndOffset;
  private long checkpointIndex;
  private long checkpointOffset;
  private long committedBytes;
  private long uncommittedBytes;
  private long offloadedIndex;
  private boolean owned;

  /** The last committed entry that came without its records. The cache starts after it. */
  private long lastUnreadableIndex;

  public StreamLog(int streamId, TailCache cache, ByteBufAllocator allocator, Listener listener) {
    this.streamId = streamId;
    this.cache = cache;
    this.cacheSlot = cache.createSlot(this);
    this.allocator = allocator;
    this.listener = listener;
    this.entries = new EntryRing(allocator);
  }

  public int getStreamId() {
    return streamId;
  }

  public long getCommitIndex() {
    return commitIndex;
  }

  /** Returns the offset after the last committed record. */
  public long getCommitOffset() {
    return commitOffset;
  }

  public long getCommitTimestampMicros() {
    return commitTimestampMicros;
  }

  /** Returns the resets as of the commit index. */
  public TimestampResets getTimestampResets() {
    return timestampResets;
  }

  /** Returns the index of the last checkpoint entry that this copy has committed, or 0. */
  public long getCheckpointIndex() {
    return checkpointIndex;
  }

  /** Returns the position of the entry at {@link #getCheckpointIndex}. */
  public LogPosition getCheckpointPosition() {
    return new LogPosition(checkpointIndex, checkpointOffset);
  }

  public long getLastIndex() {
    return entries.getLastIndex();
  }

  /** Returns the offset after the last record, committed or not. */
  public long getEndOffset() {
    return getLastIndex() == commitIndex ? commitOffset : appendedEndOffset;
  }

  public long getFirstCachedIndex() {
    return entries.getFirstIndex();
  }

  /** Returns the first offset that can be read from memory. */
  public long getFirstCachedOffset() {
    return entries.getFirstIndex() > commitIndex ? commitOffset : entries.getFirstBaseOffset();
  }

  /** Returns a timestamp that no entry before the cached ones exceeds, except across a reset. */
  public long getFirstCachedTimestampMicros() {
    return entries.getFirstIndex() > commitIndex
        ? commitTimestampMicros
        : entries.getFirstTimestampMicros();
  }

  /** Returns the producer table as of the commit index. */
  public ProducerTable getProducers() {
    return producers;
  }

  /** Returns the entry at {@code index}, committed or not, if it is in memory. */
  public @Nullable Entry findEntry(long index) {
    return index < entries.getFirstIndex() || index > getLastIndex() ? null : entries.get(index);
  }

  /** Returns the size of the entries from {@code firstIndex} to {@code lastIndex} in memory. */
  public long countCachedBytes(long firstIndex, long lastIndex) {
    long byteCount = 0;
    for (long index = Math.max(firstIndex, entries.getFirstIndex()); index <= lastIndex; index++) {
      byteCount += entries.getLength(index);
    }
    return byteCount;
  }

  /** Returns the positions after the unoffloaded checkpoints that the cache cannot hold. */
  public List<LogPosition> getUncachedCheckpointEnds() {
    return uncachedCheckpoints;
  }

  public boolean isCommitted(LogPosition position) {
    return position.isWithin(commitIndex, commitOffset);
  }

  /** Returns the entry at {@code position}, which must be committed, if it is in memory. */
  public @Nullable Entry findEntry(LogPosition position) {
    if (position.index() != LogPosition.UNKNOWN_INDEX) {
      return findEntry(position.index());
    }
    if (position.offset() < getFirstCachedOffset()) {
      return null;
    }
    long low = entries.getFirstIndex();
    long high = commitIndex;
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (position.isWithin(entries.get(middle))) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return entries.get(low);
  }

  /**
   * Returns the committed batches of a producer from {@code firstSequence} to {@code lastSequence}
   * inclusive, in order. The list is empty unless the {@link BatchIndex} has a batch that starts at
   * {@code firstSequence}.
   */
  public List<CommittedBatch> findBatches(
      String producerName, long firstSequence, long lastSequence) {
    Producer producer = producers.findByName(producerName);
    return producer == null
        ? List.of()
        : cache.getBatchIndex().findBatches(producer, firstSequence, lastSequence);
  }

  public long getUncommittedBytes() {
    return uncommittedBytes;
  }

  /** Adds a copy of the next entry as uncommitted. */
  public void append(Entry entry) {
    if (entry.getIndex() != getLastIndex() + 1 || entry.getBaseOffset() != getEndOffset()) {
      throw new InvariantViolationError(
          "entry index=%d, baseOffset=%d does not follow lastIndex=%d, endOffset=%d: streamId=%d"
              .formatted(
                  entry.getIndex(),
                  entry.getBaseOffset(),
                  getLastIndex(),
                  getEndOffset(),
                  streamId));
    }
    entries.addLast(entry);
    appendedEndOffset = entry.getEndOffset();
    updateFootprint(entry.getLength());
  }

  /** Commits the entries up to {@code index}. An index that is committed already has no effect. */
  public void commit(long index) {
    if (index > getLastIndex()) {
      throw new InvariantViolationError(
          "commit index=%d exceeds lastIndex=%d: streamId=%d"
              .formatted(index, getLastIndex(), streamId));
    }
    if (index <= commitIndex) {
      return;
    }
    boolean producersChanged = false;
    long byteCount = 0;
    while (commitIndex < index) {
      Entry entry = entries.get(commitIndex + 1);
      producersChanged |= apply(entry);
      timestampResets = timestampResets.applyEntry(entry, commitTimestampMicros);
      setCommitted(entry);
      byteCount += entry.getLength();
    }
    removeEntries(Long.MAX_VALUE, lastUnreadableIndex);
    updateFootprint(-byteCount);
    listener.handleCommit(producersChanged);
    if (!nextCommitListeners.isEmpty()) {
      nextCommitListeners.forEach(Runnable::run);
      nextCommitListeners.clear();
    }
    cache.evictExcess();
  }

  /**
   * Discards the uncommitted entries, and sets whether later ones count toward the broker's limit.
   * A follower's do not: other owners could use up the limit, and starve this broker's streams.
   */
  public void setOwned(boolean owned) {
    discardUncommitted();
    this.owned = owned;
    cache.updateSlot(cacheSlot);
  }

  /** Runs {@code commitListener} once, in the next {@link #commit}. It must not use the log. */
  public void addNextCommitListener(Runnable commitListener) {
    nextCommitListeners.add(commitListener);
  }

  public void removeNextCommitListener(Runnable commitListener) {
    nextCommitListeners.remove(commitListener);
  }

  /** Sets the watermark, above which the cache prefers to keep an owner's entries. */
  public void setOffloadedIndex(long index) {
    offloadedIndex = index;
    uncachedCheckpoints.removeIf(end -> end.index() <= index + 1);
    cache.updateSlot(cacheSlot);
  }

  public void discardUncommitted() {
    while (getLastIndex() > commitIndex) {
      int length = entries.getLength(getLastIndex());
      entries.removeLast();
      updateFootprint(-length);
    }
  }

  /** Returns a checkpoint entry that stands for the committed log. The caller releases it. */
  public Entry createCheckpoint() {
    ByteBuf body =
        Checkpoint.CODEC.encode(producers.toCheckpoint().withTimestampResets(timestampResets));
    return Entry.create(
        allocator, EntryType.CHECKPOINT, commitIndex, commitOffset, 0, commitTimestampMicros, body);
  }

  /** Skips to the committed {@code checkpoint}, which is ahead of the commit index. */
  public void installCheckpoint(Entry checkpoint) {
    if (checkpoint.getType() != EntryType.CHECKPOINT || checkpoint.getIndex() <= commitIndex) {
      throw new InvariantViolationError(
          "cannot install a %s entry with index=%d at commitIndex=%d: streamId=%d"
              .formatted(checkpoint.getType(), checkpoint.getIndex(), commitIndex, streamId));
    }
    Checkpoint body = Checkpoint.decodeEntry(checkpoint);
    producers = new ProducerTable(body);
    timestampResets = body.timestampResets();
    discardUncommitted();
    evict(Long.MAX_VALUE, commitIndex);
    entries.restartAt(checkpoint.getIndex() + 1);
    setCommitted(checkpoint);
    listener.handleCommit(true);
  }

  /** Releases all entries. */
  public void close() {
    discardUncommitted();
    evict(Long.MAX_VALUE, commitIndex);
  }

  boolean isFirstEntryAwaitingOffload() {
    return owned && entries.getFirstIndex() > offloadedIndex;
  }

  public long getCommittedBytes() {
    return committedBytes;
  }

  /**
   * Evicts the oldest committed entries, until more than {@code byteCount} are freed. A call that
   * starts with offloaded entries ends with them, although their chunk may hold later ones.
   */
  void evict(long byteCount) {
    boolean startsOffloaded = entries.getFirstIndex() <= offloadedIndex;
    evict(byteCount, startsOffloaded ? Math.min(offloadedIndex, commitIndex) : commitIndex);
  }

  private void evict(long byteCount, long lastIndex) {
    removeEntries(byteCount, lastIndex);
    updateFootprint(0);
  }

  private void removeEntries(long byteCount, long lastIndex) {
    long startBytes = entries.getMemoryBytes();
    while (startBytes - entries.getMemoryBytes() <= byteCount
        && entries.getFirstIndex() <= lastIndex) {
      entries.removeFirst();
    }
  }

  /** Reports a change of the entries, or of the commit index, to the cache. */
  private void updateFootprint(long uncommittedDelta) {
    uncommittedBytes += uncommittedDelta;
    long oldBytes = committedBytes;
    long uncommittedSlotBytes = (getLastIndex() - commitIndex) * EntryRing.SLOT_BYTES;
    committedBytes =
        entries.getFirstIndex() > commitIndex
            ? 0
            : entries.getMemoryBytes() - uncommittedBytes - uncommittedSlotBytes;
    cache.updateSlot(cacheSlot);
    cache.addBytes(committedBytes - oldBytes, owned ? uncommittedDelta : 0);
  }

  /** Returns whether {@code entry} opened or closed a producer. */
  private boolean apply(Entry entry) {
    producers.recordTimestamp(entry.getType(), entry.getTimestampMicros());
    switch (entry.getType()) {
      case DATA -> applyBatches(entry);
      case BATCH_HEADERS -> {
        applyBatches(entry);
        lastUnreadableIndex = entry.getIndex();
      }
      case PRODUCER_OPENED, PRODUCER_CLOSED -> {
        producers.applyState(
            ProducerState.CODEC.decode(entry.getBody()),
            new LogPosition(entry.getIndex(), entry.getBaseOffset()));
        return true;
      }
      case CHECKPOINT -> {
        checkpointIndex = entry.getIndex();
        checkpointOffset = entry.getBaseOffset();
        if (lastUnreadableIndex > offloadedIndex
            && uncachedCheckpoints.size() < MAX_UNCACHED_CHECKPOINTS) {
          uncachedCheckpoints.add(entry.getNextPosition());
        }
      }
      case PRODUCER_PAGING ->
          producers.applyChange(
              PagingChange.CODEC.decode(entry.getBody()),
              new LogPosition(entry.getIndex(), entry.getBaseOffset()));
      case READER_CHANGE ->
          producers.getReaders().applyChange(ReaderChange.CODEC.decode(entry.getBody()));
      case BARRIER -> {}
      case SELECTION, DETAILED_SELECTION ->
          throw new InvariantViolationError(
              "the log holds a selection: streamId=%d, index=%d"
                  .formatted(streamId, entry.getIndex()));
    }
    return false;
  }

  private void applyBatches(Entry entry) {
    BatchReader batch = cache.getBatchReader().reset(entry);
    for (long offset = entry.getBaseOffset(); batch.nextBatch(); offset += batch.getRecordCount()) {
      Producer producer = producers.findOpen(batch.getProducerEpoch());
      if (producer == null || batch.getBaseSequence() != producer.getLastSequence() + 1) {
        throw new InvariantViolationError(
            "batch is out of order: streamId=%d, index=%d, producerEpoch=%d, baseSequence=%d"
                .formatted(
                    streamId, entry.getIndex(), batch.getProducerEpoch(), batch.getBaseSequence()));
      }
      producer.applyBatch(batch, offset);
      cache.getBatchIndex().addBatch(producer, batch, offset);
      listener.handleCommittedBatch(producer, batch, offset);
    }
  }

  private void setCommitted(Entry entry) {
    commitIndex = entry.getIndex();
    commitOffset = entry.getEndOffset();
    commitTimestampMicros = entry.getTimestampMicros();
  }
}
