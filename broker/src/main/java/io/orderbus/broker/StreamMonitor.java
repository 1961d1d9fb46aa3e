package io.orderbus.broker;

import io.orderbus.broker.log.StreamLog;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.node.StallDetector;
import io.orderbus.protocol.health.Problem.Kind;
import io.orderbus.protocol.health.ReportedProblem;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.time.Duration;
import java.util.function.Consumer;

/** Reports an owned stream whose commit index or watermark is stuck, whatever the cause. */
final class StreamMonitor {
  /** How long an object that is due may take to be uploaded, and committed to the metadata. */
  private static final Duration OFFLOAD_TIMEOUT = Duration.ofSeconds(15);

  private final StreamContext stream;
  private final ProgressTimer commits;
  private final ProgressTimer offload;

  StreamMonitor(StreamContext stream) {
    this.stream = stream;
    this.commits = new ProgressTimer(StallDetector.DEFAULT_TIMEOUT);
    this.offload =
        new ProgressTimer(stream.broker().tuning().checkpointInterval().plus(OFFLOAD_TIMEOUT));
  }

  /** Samples a follower's watermark too, so that a change of owner does not hide a stall. */
  void sampleProgress(boolean serving) {
    StreamLog log = stream.log();
    StreamMetadata metadata = stream.getMetadata();
    commits.addSample(log.getCommitIndex(), serving && log.getCommitIndex() < log.getLastIndex());
    // A mirror offloads only up to a checkpoint of the primary.
    long offloadableOffset =
        metadata.isMirror() ? log.getCheckpointPosition().offset() : log.getCommitOffset();
    offload.addSample(metadata.offloadedIndex(), metadata.offloadedOffset() < offloadableOffset);
    // Only active streams are asked for their problems.
    if (log.isOwned() && (commits.isStalled() || offload.isStalled())) {
      stream.timer().requestTick();
    }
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
    if (offload.isStalled()) {
      sink.accept(
          ReportedProblem.ofStream(
              Kind.OFFLOAD_STALLED,
              stream.getStreamId(),
              "owner %s has not advanced the watermark for %d s, so the targets cannot trim."
                  .formatted(ownerId, offload.getTimeoutSeconds()),
              "Offload needs the object store, a readable replica and a controller quorum. If no other problem names the cause, read the owner's log."));
    }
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

    boolean isStalled() {
      return pending && stream.timer().hasElapsed(timeout.toNanos(), startNanos);
    }

    long getTimeoutSeconds() {
      return timeout.toSeconds();
    }
  }
}
