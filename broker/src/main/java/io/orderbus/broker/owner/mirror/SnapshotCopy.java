package io.orderbus.broker.owner.mirror;

import io.netty.buffer.ByteBuf;
import io.orderbus.archive.stream.SnapshotArchive;
import io.orderbus.broker.primary.PrimaryCluster;
import io.orderbus.broker.primary.StandbyMonitor;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.protocol.log.SnapshotPart;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.protocol.message.Result.SnapshotPartRead;
import io.orderbus.protocol.metadata.Snapshot;
import java.util.BitSet;
import java.util.Optional;

/**
 * Copies one snapshot's parts from a broker of the primary to this cluster's bucket, and stores its
 * manifest.
 */
final class SnapshotCopy {
  private static final int WINDOW_PART_COUNT = 4;

  private final StreamContext stream;
  private final PrimaryCluster primary;
  private final SnapshotArchive archive;
  private final Snapshot snapshot;
  private final BitSet storedParts = new BitSet();

  private Runnable onEnded = () -> {};
  private int nextPartIndex;
  private int runningCount;
  private boolean stopping;
  private boolean stored;

  /** The last failure, or empty if a part was stored after it. */
  private String failure = "";

  private long firstFailureNanos;

  SnapshotCopy(StreamContext stream, PrimaryCluster primary, Snapshot source) {
    this.stream = stream;
    this.primary = primary;
    this.archive = stream.broker().archive().getSnapshots();
    this.snapshot =
        new Snapshot(
            source.upload(),
            stream.broker().config().clusterId(),
            source.sizeBytes(),
            source.checksum());
  }

  Snapshot getSnapshot() {
    return snapshot;
  }

  /** Returns whether the cluster's bucket has shown all parts and the manifest. */
  boolean isStored() {
    return stored;
  }

  Optional<String> findLastingFailure() {
    long failureNanos = stream.broker().eventLoop().getTimeNanos() - firstFailureNanos;
    return failure.isEmpty() || stored || failureNanos < StandbyMonitor.MAX_LAG.toNanos()
        ? Optional.empty()
        : Optional.of(
            "the snapshot of %s cannot be copied: %s"
                .formatted(snapshot.getProducerName(), failure));
  }

  /**
   * Copies the missing parts until a request fails. {@code onAttemptEnded} runs once no request is
   * pending.
   */
  void startAttempt(Runnable onAttemptEnded) {
    onEnded = onAttemptEnded;
    stopping = false;
    nextPartIndex = storedParts.nextClearBit(0);
    continueAttempt();
  }

  /** Starts no further request. */
  void cancel() {
    stopping = true;
  }

  private void continueAttempt() {
    while (!stopping
        && runningCount < WINDOW_PART_COUNT
        && nextPartIndex < snapshot.getPartCount()) {
      var part = new SnapshotPart(stream.getStreamId(), snapshot.getId(), nextPartIndex);
      nextPartIndex = storedParts.nextClearBit(nextPartIndex + 1);
      runningCount++;
      primary.readSnapshotPart(part, result -> handlePart(part, result));
    }
    if (runningCount == 0 && stopping) {
      onEnded.run();
    } else if (runningCount == 0) {
      runningCount++;
      archive.countParts(
          stream.getStreamId(), snapshot, this::storeManifest, this::handleStoreFailure);
    }
  }

  private void handlePart(SnapshotPart part, Result result) {
    if (!(result instanceof SnapshotPartRead read && part.isIntact(read.part()))) {
      failRequest(
          result instanceof Failure refusal ? refusal.message() : "checksum mismatch: " + part);
      return;
    }
    ByteBuf content =
        stream
            .broker()
            .eventLoop()
            .getAllocator()
            .buffer(read.part().readableBytes())
            .writeBytes(read.part());
    archive.storePart(
        part,
        content,
        () -> {
          content.release();
          storedParts.set(part.partIndex());
          failure = "";
          endRequest();
        },
        storeFailure -> {
          content.release();
          handleStoreFailure(storeFailure);
        });
  }

  /** Another server behind the endpoint can have taken a part. */
  private void storeManifest(int listedPartCount) {
    if (listedPartCount < snapshot.getPartCount()) {
      storedParts.clear(listedPartCount, snapshot.getPartCount());
      failRequest("the bucket lacks partIndex=" + listedPartCount);
      return;
    }
    archive.storeManifest(
        stream.getStreamId(),
        snapshot,
        () -> {
          stored = true;
          stopping = true;
          endRequest();
        },
        this::handleStoreFailure);
  }

  private void handleStoreFailure(RuntimeException storeFailure) {
    failRequest("object store request failed: " + storeFailure.getMessage());
  }

  private void failRequest(String cause) {
    if (failure.isEmpty()) {
      firstFailureNanos = stream.broker().eventLoop().getTimeNanos();
    }
    failure = cause;
    stopping = true;
    endRequest();
  }

  private void endRequest() {
    runningCount--;
    continueAttempt();
  }
}
