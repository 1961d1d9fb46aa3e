package io.orderbus.broker.owner.takeover;

import io.netty.buffer.ByteBuf;
import io.orderbus.broker.log.StreamLog;
import io.orderbus.broker.read.SegmentReader;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.broker.targets.SyncTimeouts;
import io.orderbus.broker.targets.Target;
import io.orderbus.broker.targets.TargetPool;
import io.orderbus.node.TickClock;
import io.orderbus.protocol.InvariantViolationError;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.Command.FenceSegment;
import io.orderbus.protocol.message.Command.ReadEntries;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.ReadPriority;
import io.orderbus.protocol.message.Readability;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.EntriesRead;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.protocol.message.Result.SegmentStatus;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.Link;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The first half of a takeover: fences the open segment, and reads its tail into the log.
 * Afterwards the log holds every entry that an earlier owner can have committed. Those that are not
 * known to be committed stay uncommitted until a new segment that holds them is in the chain.
 *
 * <p>No single member delays it: a late reply can lower the end of the tail, and a late read is
 * also sent to the next member.
 */
public final class TailRecovery implements LogRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(TailRecovery.class);
  private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int FETCHES_PER_READ = 8;

  /** For such a tail, one read from another zone is faster than a local read and then that one. */
  private static final int SHORT_TAIL_ENTRIES = 64;

  private final StreamContext stream;
  private final StreamLog log;
  private final TargetPool targets;
  private final SyncTimeouts timeouts;
  private final long startNanos;
  private final Segment segment;
  private final Runnable onRecovered;
  private final FenceReplies replies;
  private final Map<String, Cancellable> pendingFences = new TreeMap<>();

  /** The members whose latest reply was {@code END_UNKNOWN}. */
  private final Set<String> unreadableTargetIds = new TreeSet<>();

  /**
   * The members that have {@code unreadableIndex}, if all of them report that they cannot read it.
   */
  private List<String> unreadableHolderIds = List.of();

  private long unreadableIndex;

  // The reads of the next entries, which all have the same position.
  private final Map<String, Cancellable> pendingReads = new TreeMap<>();
  private final Set<String> askedTargetIds = new HashSet<>();
  private long lastReadNanos;

  private boolean fencing = true;
  private long lastWarningNanos;

  // What the replies proved. They are valid while fencing is false.
  private long checkpointIndex;
  private long commitIndex;
  private long lastIndex;

  public TailRecovery(StreamContext stream, Segment openSegment, Runnable onRecovered) {
    this.stream = stream;
    this.log = stream.log();
    this.targets = stream.broker().targets();
    this.segment = openSegment;
    this.onRecovered = onRecovered;
    this.replies = new FenceReplies(openSegment.ensemble(), stream.broker().metadata()::isLost);
    this.timeouts = SyncTimeouts.of(stream.broker().config());
    this.startNanos = stream.broker().clock().getTimeNanos();
    this.lastWarningNanos = startNanos;
  }

  /** Fences each member that has not replied and has no request pending. */
  @Override
  public void update() {
    // An operator may have declared the missing members lost.
    readTailIfProven();
    if (!fencing) {
      hedgeLateRead();
      return;
    }
    var fence =
        new FenceSegment(stream.getStreamId(), stream.getMetadata().epoch(), segment.segmentId());
    for (Member member : replies.getMissingMembers()) {
      Link link = targets.getTarget(member.targetId()).getLink();
      if (link.isConnected()) {
        pendingFences.computeIfAbsent(
            member.targetId(),
            targetId ->
                link.call(
                    fence, Target.REQUEST_TIMEOUT_NANOS, result -> handleFenced(targetId, result)));
      }
    }
    warnIfBlocked();
  }

  @Override
  public long getReplicatedIndex() {
    return replies.getReplicatedIndex();
  }

  @Override
  public List<String> getDamagedTargetIds() {
    return replies.getDamagedTargetIds();
  }

  @Override
  public List<String> getUnreadableTargetIds() {
    return Stream.concat(
            unreadableTargetIds.stream().filter(_ -> fencing), unreadableHolderIds.stream())
        .filter(targetId -> !stream.broker().metadata().isLost(targetId))
        .distinct()
        .toList();
  }

  @Override
  public boolean isBlockedByReadErrors() {
    return !getUnreadableTargetIds().isEmpty()
        && segment.ensemble().stream()
            .map(Member::targetId)
            .allMatch(
                targetId ->
                    targets.getTarget(targetId).isReachable()
                        || stream.broker().metadata().isLost(targetId));
  }

  @Override
  public void cancel() {
    pendingFences.values().forEach(Cancellable::cancel);
    pendingFences.clear();
    cancelReads();
  }

  /** Another disk than that of {@code member} never had the segment, whatever it cannot read. */
  static boolean mayHideTail(Member member, SegmentStatus reply) {
    return reply.readability() == Readability.END_UNKNOWN && reply.diskId() == member.diskId();
  }

  private void handleFenced(String targetId, Result result) {
    pendingFences.remove(targetId);
    unreadableTargetIds.remove(targetId);
    if (!(result instanceof SegmentStatus reply)) {
      return;
    }
    // A member that may have more than it reports is like one that is down.
    if (segment.ensemble().stream()
        .anyMatch(member -> member.targetId().equals(targetId) && mayHideTail(member, reply))) {
      unreadableTargetIds.add(targetId);
      return;
    }
    replies.add(targetId, reply);
    if (fencing) {
      readTailIfProven();
    } else if (replies.isSufficient()) {
      long provenIndex = Math.max(replies.getLastIndex(), commitIndex);
      lastIndex = Math.clamp(provenIndex, log.getLastIndex(), lastIndex);
      if (lastIndex == log.getLastIndex()) {
        readTail();
      }
    }
  }

  private void readTailIfProven() {
    if (fencing && replies.isSufficient() && !shouldAwaitLastReply()) {
      fencing = false;
      // The watermark is a checkpoint, and so is the header. Targets have trimmed neither.
      checkpointIndex =
          Math.max(
              replies.getCheckpointIndex(),
              Math.max(segment.startIndex() - 1, stream.getMetadata().offloadedIndex()));
      commitIndex =
          Math.max(replies.getCommitIndex(), Math.max(checkpointIndex, log.getCommitIndex()));
      lastIndex = Math.max(replies.getLastIndex(), commitIndex);
      readTail();
    }
  }

  /** A tail that one member has may not fit on the others, and their replies may discard it. */
  private boolean shouldAwaitLastReply() {
    return replies.getHolders(replies.getLastIndex()).size() < Segment.QUORUM
        && !stream.broker().clock().hasElapsed(timeouts.congestedNanos(), startNanos)
        && pendingFences.keySet().stream()
            .map(targets::getTarget)
            .anyMatch(
                target ->
                    !target.isSlowToRead()
                        && target.getFreeBytes() < stream.broker().tuning().uncommittedBytes());
  }

  private void readTail() {
    cancelReads();
    if (log.getLastIndex() >= lastIndex) {
      checkRecoveredLog();
      cancel();
      onRecovered.run();
      return;
    }
    readFromNext();
  }

  private void cancelReads() {
    pendingReads.values().forEach(Cancellable::cancel);
    pendingReads.clear();
    askedTargetIds.clear();
  }

  private void hedgeLateRead() {
    if (!pendingReads.isEmpty()
        && stream.broker().clock().hasElapsed(timeouts.slowNanos(), lastReadNanos)) {
      pendingReads.keySet().forEach(targetId -> targets.getTarget(targetId).reportSlowRead());
      // A hung read of such a member would outlast this owner's grace period.
      for (String targetId : List.copyOf(pendingReads.keySet())) {
        if (isKnownUnreadable(targets.getTarget(targetId))) {
          Objects.requireNonNull(pendingReads.remove(targetId)).cancel();
          replies.markDamaged(targetId);
        }
      }
      readFromNext();
    }
  }

  /**
   * Only an operator can tell that failing reads will not recover. Until then the member may have
   * the only copy of a committed entry, so the takeover waits for it.
   */
  private boolean isKnownUnreadable(Target target) {
    return stream.broker().metadata().isLost(target.getId());
  }

  private void checkRecoveredLog() {
    if (log.getLastIndex() != lastIndex || log.getCommitIndex() != commitIndex) {
      throw new InvariantViolationError(
          "the recovered log has commitIndex=%d and lastIndex=%d, but the fence proved %d and %d: streamId=%d, %s"
              .formatted(
                  log.getCommitIndex(),
                  log.getLastIndex(),
                  commitIndex,
                  lastIndex,
                  log.getStreamId(),
                  segment));
    }
  }

  /** Asks one more member for the next entries. Starts again if every member has failed. */
  private void readFromNext() {
    // A warm follower continues after its own entries. Any other broker starts at the checkpoint.
    long index = Math.max(log.getLastIndex() + 1, checkpointIndex);
    var request =
        new ReadEntries(
            stream.getStreamId(),
            segment.segmentId(),
            LogPosition.atIndex(index),
            lastIndex,
            FETCHES_PER_READ * stream.broker().tuning().fetchBytes(),
            ReadPriority.URGENT);
    Target source = findNextSource(index).orElse(null);
    if (source != null) {
      askedTargetIds.add(source.getId());
      lastReadNanos = stream.broker().clock().getTimeNanos();
      pendingReads.put(
          source.getId(),
          SegmentReader.read(source, request, result -> handleRead(source, result)));
    } else if (pendingReads.isEmpty()) {
      LOG.warn("No target returned {}; fencing again", request);
      unreadableIndex = index;
      unreadableHolderIds = replies.getUnreadableHolderIds(index);
      cancel();
      log.discardUncommitted();
      replies.clear();
      fencing = true;
    }
  }

  private Optional<Target> findNextSource(long index) {
    List<Target> sources = new ArrayList<>(targets.sortForReading(replies.getHolders(index)));
    if (lastIndex - index < SHORT_TAIL_ENTRIES) {
      List<Target> completeSources = targets.sortForReading(replies.getHolders(lastIndex));
      sources.sort(
          Comparator.comparing(Target::isSlowToRead)
              .thenComparing(source -> !completeSources.contains(source)));
    }
    return sources.stream().filter(source -> !askedTargetIds.contains(source.getId())).findFirst();
  }

  private void handleRead(Target source, Result result) {
    pendingReads.remove(source.getId());
    if (result instanceof EntriesRead(ByteBuf entries)) {
      // Each attempt reads again from the commit index, so only a new entry shows a recovery.
      appendEntries(entries);
      if (log.getLastIndex() >= unreadableIndex) {
        unreadableHolderIds = List.of();
      }
      readTail();
      return;
    }
    if ((result instanceof Failure failure && failure.code() == ErrorCode.ENTRY_NOT_FOUND)
        || isKnownUnreadable(source)) {
      replies.markDamaged(source.getId());
    }
    readFromNext();
  }

  private void appendEntries(ByteBuf entries) {
    while (entries.isReadable() && log.getLastIndex() < lastIndex) {
      Entry entry = Entry.read(entries);
      if (entry.getIndex() == checkpointIndex) {
        log.installCheckpoint(entry);
      } else {
        log.append(entry);
      }
    }
    log.commit(Math.min(commitIndex, log.getLastIndex()));
  }

  private void warnIfBlocked() {
    TickClock clock = stream.broker().clock();
    if (clock.hasElapsed(WARNING_INTERVAL_NANOS, lastWarningNanos)) {
      lastWarningNanos = clock.getTimeNanos();
      LOG.warn(
          "Stream {} cannot prove the end of segment {}: ensemble={}, no reply from {}",
          stream.getMetadata().name(),
          Segment.formatId(segment.segmentId()),
          segment.ensemble(),
          replies.getMissingMembers().stream().map(Member::targetId).toList());
    }
  }
}
