package io.orderbus.broker.owner.takeover;

import io.netty.buffer.ByteBuf;
import io.orderbus.broker.log.StreamLog;
import io.orderbus.broker.read.SegmentReader;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.broker.targets.Target;
import io.orderbus.broker.targets.TargetPool;
import io.orderbus.node.TickClock;
import io.orderbus.protocol.InvariantViolationError;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.Command.FenceSegment;
import io.orderbus.protocol.message.Command.ReadEntries;
import io.orderbus.protocol.message.ErrorCode;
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
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The first half of a takeover: fences the open segment, and reads its tail into the log.
 * Afterwards the log holds every entry that an earlier owner can have committed. Those that are not
 * known to be committed stay uncommitted until a new segment that holds them is in the chain.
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
  private final Segment segment;
  private final Runnable onRecovered;
  private final FenceReplies replies;
  private final Map<String, Cancellable> pendingFences = new TreeMap<>();

  private Cancellable pendingRead = Cancellable.NONE;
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
    this.lastWarningNanos = stream.broker().clock().getTimeNanos();
  }

  /** Fences each member that has not replied and has no request pending. */
  @Override
  public void update() {
    // An operator may have declared the missing members lost.
    readTailIfProven();
    if (!fencing) {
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
  public List<String> getDamagedTargetIds() {
    return replies.getDamagedTargetIds();
  }

  @Override
  public void cancel() {
    pendingFences.values().forEach(Cancellable::cancel);
    pendingFences.clear();
    pendingRead.cancel();
  }

  private void handleFenced(String targetId, Result result) {
    pendingFences.remove(targetId);
    if (!(result instanceof SegmentStatus reply)) {
      return;
    }
    replies.add(targetId, reply);
    readTailIfProven();
  }

  private void readTailIfProven() {
    if (fencing && replies.isSufficient()) {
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

  private void readTail() {
    if (log.getLastIndex() >= lastIndex) {
      checkRecoveredLog();
      cancel();
      onRecovered.run();
      return;
    }
    // A warm follower continues after its own entries. Any other broker starts at the checkpoint.
    long index = Math.max(log.getLastIndex() + 1, checkpointIndex);
    var request =
        new ReadEntries(
            stream.getStreamId(),
            segment.segmentId(),
            LogPosition.atIndex(index),
            lastIndex,
            FETCHES_PER_READ * stream.broker().tuning().fetchBytes(),
            true);
    List<Target> sources = new ArrayList<>(targets.sortForReading(replies.getHolders(index)));
    if (lastIndex - index < SHORT_TAIL_ENTRIES) {
      List<Target> completeSources = targets.sortForReading(replies.getHolders(lastIndex));
      sources.sort(Comparator.comparing(source -> !completeSources.contains(source)));
    }
    readFromNext(sources.iterator(), request);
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

  private void readFromNext(Iterator<Target> sources, ReadEntries request) {
    if (!sources.hasNext()) {
      LOG.warn("No target returned {}; fencing again", request);
      cancel();
      log.discardUncommitted();
      replies.clear();
      fencing = true;
      return;
    }
    Target source = sources.next();
    pendingRead =
        SegmentReader.read(
            source,
            request,
            result -> {
              if (result instanceof EntriesRead(ByteBuf entries)) {
                appendEntries(entries);
                readTail();
                return;
              }
              if (result instanceof Failure failure
                  && failure.code() == ErrorCode.ENTRY_NOT_FOUND) {
                replies.markDamaged(source.getId());
              }
              readFromNext(sources, request);
            });
  }

  private void appendEntries(ByteBuf entries) {
    while (entries.isReadable()) {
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
