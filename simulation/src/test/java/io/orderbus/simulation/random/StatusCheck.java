package io.orderbus.simulation.random;

import io.orderbus.client.ClusterStatus;
import io.orderbus.client.ClusterStatus.Verdict;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.RecordingReader;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import java.time.Duration;
import java.util.List;

/**
 * Polls the cluster's status, and requires that it is not {@code HEALTHY} for long while a stream
 * under load does not commit, offload or serve reads. Progress is judged from the streams'
 * histories, their offload watermarks and probe reads, never from the nodes' reports.
 */
final class StatusCheck {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** Exceeds the phase in which faults of the clients can stop a healthy stream. */
  private static final Duration MAX_COMMIT_STALL = Duration.ofSeconds(11);

  /** Covers an object store timeout, its retry and the report. */
  private static final Duration MAX_READ_STALL = Duration.ofSeconds(15);

  private static final Duration MAX_OFFLOAD_STALL = Duration.ofSeconds(20);

  /** Covers the longest hold-down of a target, and the 20 s for which clock skew is reported. */
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(25);

  private final SimulatedCluster cluster;
  private final Sampler sampler;
  private final ClientHost client;
  private final List<StreamProgress> streams;
  private ClusterStatus lastStatus;
  private long lastUnhealthyNanos;
  private boolean resetsTimestamps;

  StatusCheck(SimulatedCluster cluster, Sampler sampler) {
    this.cluster = cluster;
    this.sampler = sampler;
    client = cluster.startClient(sampler.drawElement(SimulatedCluster.ZONES));
    streams = cluster.getStreams().stream().map(StreamProgress::new).toList();
    lastUnhealthyNanos = cluster.getTimeNanos();
    pollStatus();
    client
        .getEventLoop()
        .scheduleRepeating(
            POLL_INTERVAL.toNanos(), () -> streams.forEach(StreamProgress::checkProgress));
  }

  /** Call it when the load stops. */
  void stopPolling() {
    streams.forEach(progress -> progress.reader.close());
    client.kill();
  }

  /**
   * Requires that the status becomes {@code HEALTHY}. Call it after all faults are healed.
   *
   * @param resetsTimestamps whether to follow the action of {@code timestamps_ahead}, which only
   *     several wrong clocks may cause
   */
  void verifyHealthy(boolean resetsTimestamps) {
    this.resetsTimestamps = resetsTimestamps;
    lastStatus = null;
    client.start();
    pollStatus();
    waitUntilHealthy("at the end");
  }

  /**
   * Requires that a read of the damaged object succeeds from another copy, is reported or expires,
   * and that the report ends after the repair. Call it after {@link #verifyHealthy}.
   */
  void verifyUnreadableHistory(ObjectDamage damage) {
    RecordingReader reader = client.openReader(damage.stream(), damage.offset());
    reader.expectFailure();
    cluster
        .getViolations()
        .check(
            cluster.runUntil(
                () ->
                    reader.getNextOffset() > damage.offset()
                        || reportsUnreadableHistory()
                        || cluster.getMetadata(damage.stream()).getRetainedStart().offset()
                            > damage.offset(),
                MAX_READ_STALL),
            () ->
                "the status reported no unreadable history for %d s in which the %s got no record"
                    .formatted(MAX_READ_STALL.toSeconds(), reader));
    reader.close();
    damage.repair().run();
    waitUntilHealthy("after the repair of an object");
  }

  private boolean reportsUnreadableHistory() {
    return lastStatus != null
        && !isHealthy()
        && lastStatus.problems().stream()
            .anyMatch(problem -> problem.kind().equals("history_unreadable"));
  }

  private void waitUntilHealthy(String description) {
    cluster
        .getViolations()
        .check(
            cluster.runUntil(this::isHealthy, RECOVERY_TIMEOUT),
            () ->
                "the status is not HEALTHY %s: %s"
                    .formatted(
                        description, lastStatus == null ? "no answer" : lastStatus.problems()));
    cluster.getViolations().throwFirstFailure();
  }

  private boolean isHealthy() {
    return lastStatus != null && lastStatus.verdict() == Verdict.HEALTHY;
  }

  private void pollStatus() {
    var _ =
        client
            .getClient()
            .getAdmin()
            .getClusterStatusAsync()
            .whenComplete(
                (status, _) -> {
                  lastStatus = status;
                  if (resetsTimestamps && status != null) {
                    resetTimestamps(status);
                  }
                  client.getEventLoop().schedule(POLL_INTERVAL.toNanos(), this::pollStatus);
                });
  }

  private void resetTimestamps(ClusterStatus status) {
    status.problems().stream()
        .filter(problem -> problem.kind().equals("timestamps_ahead"))
        .flatMap(problem -> problem.subjects().stream())
        .forEach(
            streamName -> {
              var _ = client.getClient().getAdmin().resetTimestampsAsync(streamName);
            });
  }

  /** When one stream last made progress in each of its duties. */
  private final class StreamProgress {
    private final StreamHistory stream;
    private RecordingReader reader;
    private long readOffset;
    private long endOffset;
    private long offloadedOffset;
    private long lastCommitNanos;
    private long lastOffloadNanos;
    private long lastReadNanos;

    StreamProgress(StreamHistory stream) {
      this.stream = stream;
      reader = client.openReader(stream, 0);
    }

    void checkProgress() {
      long nowNanos = cluster.getTimeNanos();
      if (!isHealthy()) {
        lastUnhealthyNanos = nowNanos;
      }
      if (stream.getKnownEndOffset() > endOffset) {
        endOffset = stream.getKnownEndOffset();
        lastCommitNanos = nowNanos;
      }
      long watermark = cluster.getMetadata(stream).offloadedOffset();
      if (watermark > offloadedOffset || watermark >= endOffset) {
        offloadedOffset = watermark;
        lastOffloadNanos = nowNanos;
      }
      if (reader.getNextOffset() > readOffset || reader.isAtEnd()) {
        lastReadNanos = nowNanos;
        reader.close();
        readOffset = sampler.drawInt(0, (int) endOffset);
        reader = client.openReader(stream, readOffset);
      }
      checkStall("commit", lastCommitNanos, MAX_COMMIT_STALL);
      checkStall("offload", lastOffloadNanos, MAX_OFFLOAD_STALL);
      checkStall("read at offset=" + readOffset, lastReadNanos, MAX_READ_STALL);
    }

    private void checkStall(String duty, long lastProgressNanos, Duration maxStall) {
      long startNanos = Math.max(lastProgressNanos, lastUnhealthyNanos);
      cluster
          .getViolations()
          .check(
              cluster.getTimeNanos() - startNanos <= maxStall.toNanos(),
              () ->
                  "the status was HEALTHY for %d s in which %s completed no %s"
                      .formatted(maxStall.toSeconds(), stream.getStreamName(), duty));
    }
  }
}
