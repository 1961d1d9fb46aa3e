package io.orderbus.broker.owner.mirror;

import io.orderbus.archive.SnapshotObjects.Marker;
import io.orderbus.broker.owner.proposal.ChangeProposer;
import io.orderbus.broker.primary.PrimaryCluster;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.StreamChange.CommitCopiedSnapshot;
import io.orderbus.protocol.message.StreamChange.FollowSnapshots;
import io.orderbus.protocol.metadata.Snapshot;
import io.orderbus.protocol.metadata.StreamAttribute.Snapshots;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Gives a mirror the primary's snapshots, with their ids. The metadata first lists each as an
 * upload, so that no sweep deletes its parts. It is copied once the mirror has offloaded what it
 * covers.
 */
final class MirrorSnapshots {
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long FAILURE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final StreamContext stream;
  private final ChangeProposer proposer;
  private final PrimaryCluster primary;

  /** The copies that have started, by snapshot id. A failed one continues where it has stopped. */
  private final Map<Long, SnapshotCopy> copiesById = new TreeMap<>();

  /** The committed snapshots whose markers this owner has stored. */
  private final Set<Snapshot> markedSnapshots = new HashSet<>();

  private boolean isStoringMarker;
  private @Nullable SnapshotCopy runningCopy;
  private Optional<Snapshot> obsoleteSnapshot = Optional.empty();
  private long lastStartedId;
  private long retryNanos;

  MirrorSnapshots(StreamContext stream, ChangeProposer proposer, PrimaryCluster primary) {
    this.stream = stream;
    this.proposer = proposer;
    this.primary = primary;
    this.retryNanos = stream.broker().eventLoop().getTimeNanos();
  }

  void update(StreamMetadata source) {
    Snapshots local = stream.getMetadata().getSnapshots();
    if (source.getSnapshots().lastSnapshotId() == 0) {
      return;
    }
    obsoleteSnapshot = findObsoleteSnapshot(source);
    if (!local.followPrimary(source.getSnapshots()).equals(local)) {
      proposer.propose(new FollowSnapshots(source.getSnapshots()));
    }
    List<Snapshot> due = listDueSnapshots(source);
    copiesById.keySet().retainAll(due.stream().map(Snapshot::getId).toList());
    if (runningCopy != null && !copiesById.containsValue(runningCopy)) {
      runningCopy.cancel();
    }
    Optional<SnapshotCopy> stored =
        copiesById.values().stream().filter(SnapshotCopy::isStored).findFirst();
    if (stored.isPresent()) {
      proposer.propose(new CommitCopiedSnapshot(stored.get().getSnapshot()));
    } else if (runningCopy == null && !due.isEmpty() && stream.timer().hasReached(retryNanos)) {
      startCopy(due);
    }
  }

  /**
   * Returns whether each committed snapshot has its marker, and else stores one. Until then, a
   * restore finds only the snapshot that it has replaced, and needs that one's records.
   */
  boolean confirmCommitMarkers() {
    List<Snapshot> committed = stream.getMetadata().getSnapshots().committed();
    markedSnapshots.retainAll(committed);
    Optional<Snapshot> unmarked =
        committed.stream().filter(snapshot -> !markedSnapshots.contains(snapshot)).findFirst();
    if (unmarked.isPresent() && !isStoringMarker && stream.timer().hasReached(retryNanos)) {
      isStoringMarker = true;
      stream
          .broker()
          .archive()
          .getSnapshots()
          .storeMarker(
              Marker.COMMIT,
              stream.getStreamId(),
              unmarked.get(),
              () -> {
                isStoringMarker = false;
                markedSnapshots.add(unmarked.get());
                stream.timer().requestTick();
              },
              _ -> {
                isStoringMarker = false;
                delayRetry(FAILURE_DELAY_NANOS);
              });
    }
    return unmarked.isEmpty();
  }

  boolean hasUploads() {
    return !stream.getMetadata().getSnapshots().uploads().isEmpty();
  }

  /** Returns whether a snapshot is being copied, or cannot be. */
  boolean hasCopies() {
    return !copiesById.isEmpty() || obsoleteSnapshot.isPresent();
  }

  /** Returns why a snapshot has not been copied for longer than the permitted lag. */
  Optional<String> findLastingFailure() {
    return copiesById.values().stream()
        .flatMap(copy -> copy.findLastingFailure().stream())
        .findFirst()
        .or(
            () ->
                obsoleteSnapshot.map(
                    snapshot ->
                        "this cluster had replaced or deleted the snapshot of %s before its failback, so the primary must store a new one"
                            .formatted(snapshot.getProducerName())));
  }

  void cancel() {
    copiesById.clear();
    if (runningCopy != null) {
      runningCopy.cancel();
    }
  }

  /** An id that was obsolete in this cluster never returns, since a delayed sweep can delete it. */
  private Optional<Snapshot> findObsoleteSnapshot(StreamMetadata source) {
    Snapshots local = stream.getMetadata().getSnapshots();
    return source.getSnapshots().committed().stream()
        .filter(snapshot -> local.isObsolete(snapshot.getId()))
        .filter(
            snapshot ->
                source.getOrigins().stream()
                    .anyMatch(
                        origin ->
                            origin.isPromotion()
                                && snapshot.upload().instanceEpoch()
                                    < origin.getNextStart().index()))
        .findFirst();
  }

  /** A snapshot of a later generation has a producer epoch that the mirror's own could precede. */
  private List<Snapshot> listDueSnapshots(StreamMetadata source) {
    StreamMetadata metadata = stream.getMetadata();
    var offloadedEnd = new LogPosition(metadata.offloadedIndex() + 1, metadata.offloadedOffset());
    return source.getSnapshots().committed().stream()
        .filter(_ -> source.getOrigins().size() == metadata.getOrigins().size())
        .filter(snapshot -> metadata.getSnapshots().uploads().contains(snapshot.upload()))
        .filter(snapshot -> snapshot.upload().isCoveredBy(offloadedEnd))
        .sorted(Comparator.comparingLong(Snapshot::getId))
        .toList();
  }

  /** The snapshots take turns, so one that is unreadable delays no other. */
  private void startCopy(List<Snapshot> due) {
    if (!primary.tryStartSnapshotCopy()) {
      delayRetry(RETRY_DELAY_NANOS);
      return;
    }
    Snapshot next =
        due.stream()
            .filter(snapshot -> snapshot.getId() > lastStartedId)
            .findFirst()
            .orElse(due.getFirst());
    lastStartedId = next.getId();
    SnapshotCopy copy =
        copiesById.computeIfAbsent(next.getId(), _ -> new SnapshotCopy(stream, primary, next));
    runningCopy = copy;
    copy.startAttempt(
        () -> {
          primary.endSnapshotCopy();
          runningCopy = null;
          delayRetry(copy.isStored() ? 0 : FAILURE_DELAY_NANOS);
        });
  }

  private void delayRetry(long delayNanos) {
    retryNanos = stream.broker().eventLoop().getTimeNanos() + delayNanos;
    stream.timer().requestTick();
  }
}
