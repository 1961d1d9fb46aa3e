package io.orderbus.broker.read;

import io.netty.buffer.ByteBuf;
import io.orderbus.archive.read.OffsetRange;
import io.orderbus.archive.stream.Archive;
import io.orderbus.broker.history.UnreadableHistory;
import io.orderbus.broker.log.StreamLog;
import io.orderbus.broker.targets.Target;
import io.orderbus.broker.targets.TargetPool;
import io.orderbus.node.background.BackgroundScheduler;
import io.orderbus.node.background.WorkClass;
import io.orderbus.protocol.InvariantViolationError;
import io.orderbus.protocol.log.EpochSummary;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.log.UnreadableRange;
import io.orderbus.protocol.message.Command.ReadEntries;
import io.orderbus.protocol.message.ReadPriority;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.Origin;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.EventLoop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Opens cursors on one stream, and fetches the committed entries that are not in memory. */
public final class LogReader {
  /** Receives the result of a {@link #fetch}. */
  @FunctionalInterface
  interface FetchHandler {
    /**
     * {@code entries} are valid during the call, and come from the object store unless {@code
     * isFromTargets}.
     */
    void handleEntries(ByteBuf entries, boolean isFromTargets);
  }

  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long OUTAGE_POLL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final StreamLog log;
  private final Supplier<StreamMetadata> metadata;
  private final EventLoop eventLoop;
  private final TargetPool targets;
  private final Archive archive;
  private final GapFinder gapFinder;
  private final UnreadableHistory unreadableHistory;
  private final BackgroundScheduler scheduler;
  private final FetchBudget fetchBudget;
  private final int fetchBytes;
  private final boolean readsTrimmedEntries;
  private final PageCache pageCache = new PageCache(this);
  private final Set<Fetch> fetches = new LinkedHashSet<>();

  /**
   * Creates the reader of {@code log}.
   *
   * @param metadata must have the chain of every epoch from which {@code log} has learned a commit.
   *     In an older chain, the open segment can hold entries that a takeover has since discarded.
   */
  public LogReader(
      StreamLog log,
      Supplier<StreamMetadata> metadata,
      EventLoop eventLoop,
      TargetPool targets,
      Archive archive,
      GapFinder gapFinder,
      UnreadableHistory unreadableHistory,
      BackgroundScheduler scheduler,
      FetchBudget fetchBudget,
      int fetchBytes,
      boolean readsTrimmedEntries) {
    this.log = log;
    this.metadata = metadata;
    this.eventLoop = eventLoop;
    this.targets = targets;
    this.archive = archive;
    this.gapFinder = gapFinder;
    this.unreadableHistory = unreadableHistory;
    this.scheduler = scheduler;
    this.fetchBudget = fetchBudget;
    this.fetchBytes = fetchBytes;
    this.readsTrimmedEntries = readsTrimmedEntries;
  }

  /** Returns a paused cursor at {@code position}. If it needs an expired entry, it stalls. */
  public LogCursor openCursor(
      WorkClass workClass, LogPosition position, LogCursor.Visitor visitor) {
    return openCursor(workClass, position, visitor, () -> {}, _ -> {});
  }

  /** The same for a search, which runs {@code onExpired} then, in a task of its own. */
  public LogCursor openCursor(LogPosition position, LogCursor.Visitor visitor, Runnable onExpired) {
    return openCursor(position, visitor, onExpired, _ -> {});
  }

  /**
   * The same, and runs {@code onUnreadable} after each attempt to fetch an entry that is certainly
   * unreadable. The cursor keeps trying until it is cancelled.
   */
  public LogCursor openCursor(
      LogPosition position,
      LogCursor.Visitor visitor,
      Runnable onExpired,
      Consumer<UnreadableRange> onUnreadable) {
    return openCursor(WorkClass.SEARCH, position, visitor, onExpired, onUnreadable);
  }

  /** The same, for work of any class. */
  public LogCursor openCursor(
      WorkClass workClass,
      LogPosition position,
      LogCursor.Visitor visitor,
      Runnable onExpired,
      Consumer<UnreadableRange> onUnreadable) {
    var readAhead = new ReadAhead(this, eventLoop, scheduler);
    return new LogCursor(
        log,
        this,
        readAhead,
        workClass,
        scheduler::submitTask,
        scheduler.getStepBytes(),
        position,
        visitor,
        onExpired,
        onUnreadable);
  }

  public GapFinder getGapFinder() {
    return gapFinder;
  }

  /** Returns the position of the first entry that has not expired. */
  public LogPosition getRetainedStart() {
    return metadata.get().getRetainedStart();
  }

  /** Returns the position of the committed entry that has opened {@code epoch}. */
  public LogPosition getOpenPosition(EpochSummary epoch) {
    return new LogPosition(
        log.getProducers().getEpochShifts().toIndex(epoch.producerEpoch()), epoch.openOffset());
  }

  public boolean isExpired(LogPosition position) {
    LogPosition start = getRetainedStart();
    return position.isWithin(start.index() - 1, start.offset());
  }

  /** Returns where the entry is that follows the one before {@code position}. */
  public LogPosition skipUnusedIndexes(LogPosition position) {
    return metadata.get().getOrigins().stream()
        .filter(origin -> origin.end().equals(position))
        .findFirst()
        .map(Origin::getNextStart)
        .orElse(position);
  }

  /** Ends the fetches of expired entries, whose objects may be gone. Call it on new metadata. */
  public void expireFetches() {
    for (Fetch fetch : fetches) {
      if (isExpired(fetch.position)) {
        fetch.cancelRequests();
        fetch.start();
      }
    }
  }

  /** Gives the lagging tail readers credit for {@code recordCount} records of the cached size. */
  void addTailCredit(long recordCount) {
    long cachedRecordCount = log.getCommitOffset() - log.getFirstCachedOffset();
    scheduler.addTailCredit(recordCount * log.getCommittedBytes() / Math.max(1, cachedRecordCount));
  }

  Cancellable schedule(long delayNanos, Runnable task) {
    return eventLoop.schedule(delayNanos, task);
  }

  /** Returns whether the record at {@code offset} may be in the object store only. */
  public boolean isCold(long offset) {
    return offset < Math.min(log.getFirstCachedOffset(), metadata.get().offloadedOffset());
  }

  /**
   * Raises {@code offset} to the start of the fastest tier (cache, targets, object store) that
   * holds the record before {@code endOffset}.
   */
  long clampToTier(long offset, long endOffset) {
    long cachedOffset = log.getFirstCachedOffset();
    long offloadedOffset = metadata.get().offloadedOffset();
    long tierOffset =
        cachedOffset < endOffset ? cachedOffset : offloadedOffset < endOffset ? offloadedOffset : 0;
    return Math.max(offset, tierOffset);
  }

  /** See {@link Archive#estimateOffset}. */
  Cancellable estimateOffset(
      long timestampMicros, OffsetRange range, Consumer<OffsetRange> onEstimate) {
    return archive.estimateOffset(log.getStreamId(), timestampMicros, range, onEstimate);
  }

  /** Runs {@code task} once, at the first multiple of 1 s at which the object store is failing. */
  Cancellable scheduleAtOutage(Runnable task) {
    class Poll implements Cancellable {
      private Cancellable timer = eventLoop.schedule(OUTAGE_POLL_NANOS, this::checkStore);

      @Override
      public void cancel() {
        timer.cancel();
      }

      private void checkStore() {
        if (archive.getRecentFailure().isEmpty()) {
          timer = eventLoop.schedule(OUTAGE_POLL_NANOS, this::checkStore);
        } else {
          task.run();
        }
      }
    }
    return new Poll();
  }

  /**
   * Fetches entries from the committed {@code position} on, retrying until it succeeds. {@code
   * onEntries} runs in a later task. Targets serve offloaded entries until they reuse the space, so
   * the object store is asked only after them.
   *
   * @param scale multiplies the size of the read
   */
  Cancellable fetch(
      WorkClass workClass,
      LogPosition position,
      int scale,
      FetchHandler onEntries,
      Runnable onExpired,
      Consumer<UnreadableRange> onUnreadable) {
    Fetch fetch = new Fetch(workClass, position, scale, onEntries, onExpired, onUnreadable);
    fetches.add(fetch);
    fetch.start();
    return fetch;
  }

  /** Returns entries from {@code position} on, if they are in the object cache. Release them. */
  @Nullable ByteBuf copyCachedObjectEntries(LogPosition position, int maxBytes) {
    return isOffloaded(position) && !isExpired(position)
        ? archive.copyCachedEntries(log.getStreamId(), position, Math.min(maxBytes, fetchBytes))
        : null;
  }

  private boolean isOffloaded(LogPosition position) {
    StreamMetadata stream = metadata.get();
    return position.isWithin(stream.offloadedIndex(), stream.offloadedOffset());
  }

  PageCache getPageCache() {
    return pageCache;
  }

  FetchBudget getFetchBudget() {
    return fetchBudget;
  }

  int getMaxFetchBytes() {
    return LogCursor.MAX_FETCH_SCALE * fetchBytes;
  }

  /** Returns whether the entry at {@code index} is committed, not cached and not expired. */
  boolean mayBeOnTargets(long index) {
    return getRetainedStart().index() <= index && index < log.getFirstCachedIndex();
  }

  /**
   * Reads the entry at {@code firstIndex}, which {@link #mayBeOnTargets}, and more up to {@code
   * lastIndex}, from the least busy target. {@code onEntries} releases the buffer.
   */
  Cancellable readRange(
      WorkClass workClass,
      long firstIndex,
      long lastIndex,
      Consumer<ByteBuf> onEntries,
      Runnable onFailure) {
    return readFromTargets(
        workClass,
        LogPosition.atIndex(firstIndex),
        Math.min(lastIndex, log.getCommitIndex()),
        getMaxFetchBytes(),
        targets::sortForReadAhead,
        entries -> onEntries.accept(copyEntries(entries)),
        onFailure);
  }

  /** Tries each member of the segment that holds {@code position} once. */
  private Cancellable readFromTargets(
      WorkClass workClass,
      LogPosition position,
      long maxIndex,
      int maxBytes,
      Function<List<Member>, List<Target>> sortSources,
      Consumer<ByteBuf> onEntries,
      Runnable onFailure) {
    StreamMetadata stream = metadata.get();
    boolean isOffloaded = isOffloaded(position);
    long lastIndex = maxIndex;
    for (Segment segment : stream.chain().reversed()) {
      if (!position.isWithin(segment.startIndex() - 1, segment.startOffset())) {
        var request =
            new ReadEntries(
                stream.streamId(),
                segment.segmentId(),
                position,
                lastIndex,
                maxBytes,
                toReadPriority(workClass));
        List<Target> sources =
            sortSources.apply(segment.ensemble()).stream()
                .filter(target -> !isOffloaded || isSourceOfTrimmedEntries(target))
                .toList();
        return sources.isEmpty()
            ? eventLoop.schedule(0, onFailure)
            : new EnsembleRead(sources, request, onEntries, onFailure);
      }
      lastIndex = Math.min(lastIndex, segment.startIndex() - 1);
    }
    if (isOffloaded) {
      return eventLoop.schedule(0, onFailure);
    }
    throw new InvariantViolationError(
        "no segment or object holds %s: %s".formatted(position, stream));
  }

  private static ReadPriority toReadPriority(WorkClass workClass) {
    return switch (workClass) {
      case SEARCH -> ReadPriority.SEARCH;
      case UPLOAD, OFFLOAD, ARCHIVE_START -> ReadPriority.OFFLOAD;
      case TAIL_READ, TAIL_FETCH, CATCH_UP -> ReadPriority.CATCH_UP;
      case REPLAY -> ReadPriority.REPLAY;
      case REPAIR, ROLL, COMPACTION, SCRUB -> ReadPriority.REPAIR;
    };
  }

  /** Excludes a target that may not answer: the object store is faster than its timeout. */
  private boolean isSourceOfTrimmedEntries(Target target) {
    return readsTrimmedEntries && target.isReadable() && !target.isSlow();
  }

  ByteBuf copyEntries(ByteBuf entries) {
    return eventLoop.getAllocator().buffer(entries.readableBytes()).writeBytes(entries);
  }

  private final class Fetch implements Cancellable {
    private final WorkClass workClass;
    private final LogPosition position;
    private final int scale;
    private final FetchHandler onEntries;
    private final Runnable onExpired;
    private final Consumer<UnreadableRange> onUnreadable;
    private Cancellable pending = Cancellable.NONE;

    /** Beside a read from the object store: the next attempt at the targets, or its timer. */
    private Cancellable targetRetry = Cancellable.NONE;

    private boolean searchingGap;

    Fetch(
        WorkClass workClass,
        LogPosition position,
        int scale,
        FetchHandler onEntries,
        Runnable onExpired,
        Consumer<UnreadableRange> onUnreadable) {
      this.workClass = workClass;
      this.onExpired = onExpired;
      this.onUnreadable = onUnreadable;
      this.scale = scale;
      this.position = position;
      this.onEntries = onEntries;
    }

    @Override
    public void cancel() {
      fetches.remove(this);
      cancelRequests();
    }

    void cancelRequests() {
      pending.cancel();
      targetRetry.cancel();
    }

    void start() {
      if (isExpired(position)) {
        pending = eventLoop.schedule(0, this::expire);
        return;
      }
      pending = requestFromTargets(this::handleTargetsFailed);
    }

    private Cancellable requestFromTargets(Runnable onFailure) {
      // A first fetch stops at the cache. If later ones did, they would chase its eviction forever.
      long lastIndex = scale == 1 ? log.getFirstCachedIndex() - 1 : log.getCommitIndex();
      return readFromTargets(
          workClass,
          position,
          lastIndex,
          scale * fetchBytes,
          targets::sortForReading,
          entries -> complete(entries, /* isFromTargets= */ true),
          onFailure);
    }

    /** A target that was slow or unreachable may still have the entries. */
    private void scheduleTargetRetry() {
      targetRetry =
          scheduleAtOutage(() -> targetRetry = requestFromTargets(this::scheduleTargetRetry));
    }

    private void handleTargetsFailed() {
      if (isOffloaded(position)) {
        pending =
            archive.read(
                log.getStreamId(),
                position,
                scale * fetchBytes,
                entries -> complete(entries, /* isFromTargets= */ false),
                this::diagnoseRead);
        scheduleTargetRetry();
        return;
      }
      // The entries may have been trimmed or moved, which newer metadata will show.
      pending = eventLoop.schedule(RETRY_DELAY_NANOS, this::start);
      if (!searchingGap) {
        searchingGap = true;
        gapFinder.startSearch(position, this::handleFinding);
      }
    }

    private void handleFinding(GapFinder.Finding finding) {
      searchingGap = false;
      if (finding instanceof GapFinder.Finding.Missing missing && fetches.contains(this)) {
        onUnreadable.accept(missing.gap().toUnreadableRange());
      }
    }

    private void diagnoseRead(Runnable continueRead) {
      unreadableHistory.diagnoseRead(
          metadata.get(),
          position,
          range -> {
            continueRead.run();
            if (fetches.contains(this)) {
              range.ifPresent(onUnreadable);
            }
          });
    }

    private void expire() {
      fetches.remove(this);
      onExpired.run();
    }

    private void complete(ByteBuf entries, boolean isFromTargets) {
      cancel();
      onEntries.handleEntries(entries, isFromTargets);
    }
  }
}
