package io.orderbus.broker.read;

import io.orderbus.broker.log.StreamLog;
import io.orderbus.broker.targets.Target;
import io.orderbus.broker.targets.TargetPool;
import io.orderbus.node.ControllerClient;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.Command.LocateEntry;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.ClusterDescribed;
import io.orderbus.protocol.message.Result.EntryLocated;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.protocol.metadata.StreamAttribute.Gap;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.Link;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a committed entry of one stream is missing. That takes a reply from every member
 * of its segment that is not declared lost, and then a linearizable read of the metadata: a target
 * also lacks the entries that were offloaded, copied or written to a later segment.
 */
public final class GapFinder {
  /** The result of a search. */
  public sealed interface Finding {
    /** The entry is in the cache, on a target or in the object store. */
    record Present() implements Finding {}

    /** The entry is the first of {@code gap}. */
    record Missing(Gap gap) implements Finding {}

    /** A target or the controllers did not answer, or the chain has changed. */
    record Undecided() implements Finding {}
  }

  private final StreamLog log;
  private final Supplier<StreamMetadata> metadata;
  private final ClusterMetadata cluster;
  private final TargetPool targets;
  private final ControllerClient controllers;
  private final Runnable onFound;
  private @Nullable Gap foundGap;

  public GapFinder(
      StreamLog log,
      Supplier<StreamMetadata> metadata,
      ClusterMetadata cluster,
      TargetPool targets,
      ControllerClient controllers,
      Runnable onFound) {
    this.onFound = onFound;
    this.log = log;
    this.metadata = metadata;
    this.cluster = cluster;
    this.targets = targets;
    this.controllers = controllers;
  }

  /** Searches for the entry at the committed {@code position}. May call back within this call. */
  public Cancellable startSearch(LogPosition position, Consumer<Finding> callback) {
    Search search = new Search(position, callback);
    search.start();
    return search;
  }

  public boolean hasFoundGap() {
    return foundGap != null;
  }

  /** Returns the earliest gap that any search has found since the last call. */
  public Optional<Gap> takeFoundGap() {
    Optional<Gap> gap = Optional.ofNullable(foundGap);
    foundGap = null;
    return gap;
  }

  private final class Search implements Cancellable {
    private final StreamMetadata stream = metadata.get();
    private final LogPosition position;
    private final Consumer<Finding> callback;

    /** The first entry from {@link #position} on that may exist. */
    private LogPosition end =
        new LogPosition(log.getFirstCachedIndex(), log.getFirstCachedOffset());

    private int pendingReplyCount;
    private boolean hasSilentMember;
    private boolean finished;

    Search(LogPosition position, Consumer<Finding> callback) {
      this.position = position;
      this.callback = callback;
    }

    @Override
    public void cancel() {
      finished = true;
    }

    void start() {
      if (isBefore(end) && !position.isWithin(stream.offloadedIndex(), stream.offloadedOffset())) {
        for (Segment segment : stream.chain().reversed()) {
          var start = new LogPosition(segment.startIndex(), segment.startOffset());
          if (!isBefore(start)) {
            queryMembers(segment);
            return;
          }
          lowerEnd(start);
        }
      }
      finish(new Finding.Present());
    }

    private void queryMembers(Segment segment) {
      var request = new LocateEntry(stream.streamId(), segment.segmentId(), position);
      for (Member member : segment.ensemble()) {
        if (!cluster.isLost(member.targetId())) {
          pendingReplyCount++;
          Link link = targets.getTarget(member.targetId()).getBackgroundLink();
          link.call(request, Target.REQUEST_TIMEOUT_NANOS, this::handleReply);
        }
      }
      confirmMetadataAfterReplies();
    }

    private void handleReply(Result reply) {
      pendingReplyCount--;
      switch (reply) {
        case EntryLocated(LogPosition found) when isBefore(found) -> lowerEnd(found);
        case EntryLocated _ -> finish(new Finding.Present());
        case Failure failure when failure.code() == ErrorCode.ENTRY_NOT_FOUND -> {}
        default -> hasSilentMember = true;
      }
      confirmMetadataAfterReplies();
    }

    private void confirmMetadataAfterReplies() {
      if (pendingReplyCount > 0 || finished) {
        return;
      }
      if (hasSilentMember) {
        finish(new Finding.Undecided());
      } else {
        controllers.refreshMetadata(this::handleMetadata);
      }
    }

    private void handleMetadata(Result result) {
      // The stream's own copy can be some iterations behind the broker's.
      StreamMetadata current = cluster.findStream(stream.streamId()).orElse(null);
      if (!(result instanceof ClusterDescribed)
          || current == null
          || !current.chain().equals(stream.chain())
          || current.offloadedIndex() != stream.offloadedIndex()) {
        finish(new Finding.Undecided());
        return;
      }
      Gap gap = new Gap(position, end);
      if (foundGap == null || position.offset() < foundGap.start().offset()) {
        foundGap = gap;
      }
      onFound.run();
      finish(new Finding.Missing(gap));
    }

    private boolean isBefore(LogPosition entry) {
      return position.isWithin(entry.index() - 1, entry.offset());
    }

    private void lowerEnd(LogPosition entry) {
      if (entry.index() < end.index()) {
        end = entry;
      }
    }

    private void finish(Finding finding) {
      if (!finished) {
        finished = true;
        callback.accept(finding);
      }
    }
  }
}
