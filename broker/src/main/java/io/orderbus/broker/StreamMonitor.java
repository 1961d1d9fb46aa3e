package io.orderbus.broker;

import io.orderbus.broker.log.StreamLog;
import io.orderbus.broker.owner.Owner;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.node.StallDetector;
import io.orderbus.protocol.health.Problem.Kind;
import io.orderbus.protocol.health.ReportedProblem;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reports an owned stream whose commit index or watermark is stuck, whatever the cause. */
final class StreamMonitor {
  /** How long an object that is due may take to be uploaded, and committed to the metadata. */
  private static final Duration OFFLOAD_TIMEOUT = Duration.ofSeconds(15);

  private final StreamContext stream;
  private final ProgressTimer commits;
  private final ProgressTimer offload;

  /** Whether no object has been due since the last sample, so that the wait is no stall. */
  private boolean offloadDeferred;

  StreamMonitor(StreamContext stream) {
    this.stream = stream;
    this.commits = new ProgressTimer(StallDetector.DEFAULT_TIMEOUT);
    this.offload =
        new ProgressTimer(stream.broker().tuning().checkpointInterval().plus(OFFLOAD_TIMEOUT));
  }

  /** Samples a follower's watermark too, so that a change of owner does not hide a stall. */
  void sampleProgress(@Nullable Owner owner) {
    boolean serving = owner != null && owner.canCommit();
    StreamLog log = stream.log();
    StreamMetadata metadata = stream.getMetadata();
    commits.addSample(log.getCommitIndex(), serving && log.getCommitIndex() < log.getLastIndex());
    // A mirror offloads only up to a checkpoint of the primary.
    long offloadableOffset =
        metadata.isMirror() ? log.getCheckpointPosition().offset() : log.getCommitOffset();
    offload.addSample(metadata.offloadedIndex(), metadata.offloadedOffset() < offloadableOffset);
    if (offloadDeferred) {
      offload.limitElapsedTime(stream.broker().tuning().checkpointInterval());
    }
    // A follower cannot know why the owner has ordered no checkpoint.
    offloadDeferred =
        owner == null
            ? log.getCheckpointIndex() <= metadata.offloadedIndex()
            : owner.isOffloadDeferred();
  }

  void reportProblems(Consumer<ReportedProblem> sink) {
    String ownerId = stream.broker().self().nodeId();
    if (commits.isStalled()) {
      sink.accept(
          ReportedProblem.ofStream(
              Kind.STREAM_UNAVAILABLE,
              stream.getStreamId(),
              "owner %s has not committed a pending entry for %d s."
                  .formatted(ownerId, commits.getTimeoutSeconds()),
              "Check the targets' disks and the network to them, and read the owner's log."));
    }
    if (isOffloadStalled()) {
      sink.accept(
          ReportedProblem.ofStream(
              Kind.OFFLOAD_STALLED,
              stream.getStreamId(),
              "owner %s has not advanced the watermark for %d s, so the targets cannot trim."
                  .formatted(ownerId, offload.getTimeoutSeconds()),
              "Offload needs the object store, a readable replica and a controller quorum. If no other problem names the cause, read the owner's log."));
    }
  }

  private boolean isOffloadStalled() {
    return !offloadDeferred && offload.isStalled();
  }

  /** Measures on the tick clock for how long work has been pending without progress. */
  private final class ProgressTimer {
    private final Duration timeout;
    private long lastPosition;
    private long startNanos;
    private boolean pending;

    ProgressTimer(Duration timeout) {
      this.timeout = timeout;
    }

    void addSample(long position, boolean workPending) {
      if (!pending || position != lastPosition) {
        startNanos = stream.broker().clock().getTimeNanos();
      }
      lastPosition = position;
      pending = workPending;
    }

    void limitElapsedTime(Duration limit) {
      startNanos = Math.max(startNanos, stream.broker().clock().getTimeNanos() - limit.toNanos());
    }

    boolean isStalled() {
      return pending && stream.timer().hasElapsed(timeout.toNanos(), startNanos);
    }

    long getTimeoutSeconds() {
      return timeout.toSeconds();
    }
  }
}
