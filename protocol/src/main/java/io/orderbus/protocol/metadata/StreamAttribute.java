package io.orderbus.protocol.metadata;

import io.orderbus.protocol.codec.Omittable;
import io.orderbus.protocol.codec.Since;
import io.orderbus.protocol.codec.TypeId;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.log.UnreadableRange;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * An optional part of a stream's metadata. A stream has at most one attribute of each type. The
 * controllers' log holds these records, so each addition needs a {@code Since} annotation.
 */
@Omittable
public sealed interface StreamAttribute {

  /** The metadata version at which the last operator's command for the stream was committed. */
  @TypeId(1)
  record OperatorVersion(long version) implements StreamAttribute {}

  /**
   * The broker that owns the stream whenever it can.
   *
   * @param epoch the stream's epoch at the operator's command. Only later epochs wait for the
   *     broker's hold-down.
   */
  @TypeId(2)
  record PinnedOwner(String brokerId, int epoch) implements StreamAttribute {}

  /**
   * Marks the tombstone of a deleted stream, which has no owner and no chain.
   *
   * @param objectDeletionPending whether a broker has yet to delete the stream's objects
   */
  @TypeId(3)
  record Deleted(boolean objectDeletionPending) implements StreamAttribute {}

  /** The stream gets no further owner, and becomes a tombstone once its open segment is fenced. */
  @TypeId(70)
  record Deleting(boolean deleteObjects) implements StreamAttribute {}

  /** An operator has accepted a loss of acknowledged records while {@code segmentId} was open. */
  @TypeId(4)
  record AcceptedLoss(long segmentId) implements StreamAttribute {}

  /** The {@link AcceptedLoss} is one of metadata, so the chain and the origins can be outdated. */
  @TypeId(5)
  record MetadataLoss(boolean isArchiveAdopted) implements StreamAttribute {}

  /**
   * How long the stream keeps records, and what is known of their age.
   *
   * @param maxAgeMillis a record expires once it is older, or never for {@link #FOREVER}
   * @param clockMillis never goes back, and never advances faster than real time
   * @param marks the checkpoints that have not expired, oldest first
   */
  @TypeId(10)
  record Retention(long maxAgeMillis, long clockMillis, List<Mark> marks)
      implements StreamAttribute {
    public static final long FOREVER = 0;
    public static final long MIN_AGE_MILLIS = 1000;

    /** Records expire in steps of {@code maxAgeMillis} divided by this. */
    public static final int STEP_COUNT = 16;

    static final Retention DEFAULT = new Retention(FOREVER, 0, List.of());

    /**
     * States that {@code checkpoint} was committed before the clock reached {@code clockMillis}.
     */
    public record Mark(LogPosition checkpoint, long clockMillis) {}

    public long getStepMillis() {
      return maxAgeMillis / STEP_COUNT;
    }
  }

  /**
   * The entries before {@code start} have expired. It is an offloaded checkpoint, and only grows.
   */
  @TypeId(11)
  record RetainedStart(LogPosition start) implements StreamAttribute {}

  /** The parts of the stream that a restore or an accepted loss has ended, in log order. */
  @TypeId(12)
  record Origins(List<Origin> origins) implements StreamAttribute {}

  /**
   * Committed entries above the watermark that no target has. Offload cannot pass them, and an
   * accepted loss discards all later records, so the stream takes no new ones.
   *
   * @param start may have an unknown index
   * @param end exclusive
   */
  @TypeId(30)
  record Gap(LogPosition start, LogPosition end) implements StreamAttribute {
    public UnreadableRange toUnreadableRange() {
      return new UnreadableRange(
          start, end, "they are not offloaded, and no target has a valid copy");
    }
  }

  /** The zone to which balancing moves the stream's ownership. */
  @TypeId(20)
  record PreferredZone(String zone) implements StreamAttribute {}

  /**
   * The bucket that has the stream's objects.
   *
   * @param location its endpoint and name, as the stream's latest owner uses them
   * @param offloadVersion the metadata version at which the watermark last advanced, or 0
   */
  @TypeId(60)
  record RecordedBucket(String location, long offloadVersion) implements StreamAttribute {}

  /**
   * Names a marker in the bucket. Among all streams and tombstones, the one with the highest number
   * is current: a server that has its marker has every object that the metadata counts.
   */
  @TypeId(61)
  record BucketGeneration(long number, long nonce) implements StreamAttribute {
    /** Precedes the first generation, and has no marker. */
    public static final BucketGeneration NONE = new BucketGeneration(0, 0);
  }

  /**
   * The committed snapshots that were replaced or deleted last.
   *
   * @param forgottenSnapshotId the highest id that was dropped from {@code recent}, or 0. Whether
   *     an obsolete id up to it was ever committed is unknown.
   */
  @TypeId(81)
  record RemovedSnapshots(long forgottenSnapshotId, List<Snapshot> recent)
      implements StreamAttribute {
    static final RemovedSnapshots NONE = new RemovedSnapshots(0, List.of());
  }

  /**
   * The applications' snapshots. A producer name has at most one entry in each list. An id up to
   * {@code lastSnapshotId} that is in neither list never returns, so its objects may be deleted.
   */
  @TypeId(80)
  record Snapshots(long lastSnapshotId, List<SnapshotUpload> uploads, List<Snapshot> committed)
      implements StreamAttribute {
    static final Snapshots NONE = new Snapshots(0, List.of(), List.of());

    public Optional<SnapshotUpload> findUpload(String producerName, long snapshotId) {
      return uploads.stream()
          .filter(
              upload ->
                  upload.snapshotId() == snapshotId && upload.producerName().equals(producerName))
          .findFirst();
    }

    public Optional<Snapshot> findCommitted(long snapshotId) {
      return committed.stream().filter(snapshot -> snapshot.getId() == snapshotId).findFirst();
    }

    /** Returns the uploads that are in progress, and then those of the committed snapshots. */
    public List<SnapshotUpload> listLiveUploads() {
      return Stream.concat(uploads.stream(), committed.stream().map(Snapshot::upload)).toList();
    }

    /** Returns the live upload of {@code producerName} that began last. */
    public Optional<SnapshotUpload> findLastUpload(String producerName) {
      return listLiveUploads().stream()
          .filter(upload -> upload.producerName().equals(producerName))
          .findFirst();
    }

    /**
     * Returns these snapshots of a mirror, after it has learned those of its {@code primary}, of
     * any age. Each id that is new becomes an upload until it is copied, so a producer name can
     * have two. A snapshot stays until its successor is copied.
     */
    public Snapshots followPrimary(Snapshots primary) {
      return new Snapshots(
          Math.max(lastSnapshotId, primary.lastSnapshotId),
          Stream.concat(
                  uploads.stream().filter(upload -> !primary.isObsolete(upload.snapshotId())),
                  primary.listLiveUploads().stream()
                      .filter(upload -> upload.snapshotId() > lastSnapshotId))
              .toList(),
          committed.stream()
              .filter(
                  snapshot ->
                      !primary.isObsolete(snapshot.getId()) || primary.hasSnapshotAfter(snapshot))
              .toList());
    }

    /** Returns whether a later snapshot of the same producer name is committed. */
    public boolean hasSnapshotAfter(Snapshot earlier) {
      return committed.stream()
          .anyMatch(
              later ->
                  later.getId() > earlier.getId()
                      && later.getProducerName().equals(earlier.getProducerName()));
    }

    /**
     * Returns whether a replay from each committed snapshot needs no entry before {@code start}.
     */
    public boolean allowsStart(LogPosition start) {
      return committed.stream().allMatch(snapshot -> start.offset() < snapshot.upload().offset());
    }

    public boolean isObsolete(long snapshotId) {
      return snapshotId <= lastSnapshotId
          && listLiveUploads().stream().noneMatch(upload -> upload.snapshotId() == snapshotId);
    }
  }

  /**
   * The stream is a copy of the one with the same id in another cluster, and takes entries only
   * from that, if from any.
   *
   * @param settingsVersion the primary's metadata version of the settings that were applied last
   * @param primaryZone the stream's preferred zone in the primary at that version, or empty
   * @param primarySkipCount the highest {@link Origin#countSkips} that the stream is known to have
   *     had in the primary. No owner has stored a key of a later generation.
   */
  @Since(4)
  @TypeId(241)
  record Mirror(long settingsVersion, String primaryZone, int primarySkipCount, Phase phase)
      implements StreamAttribute {
    /**
     * From this feature level on, a mirror can be {@link Orphaned}, restart during a failback,
     * adopt a start at the offset of a snapshot, and keep its preferred zone. The controllers'
     * decisions at a lower level are those of earlier releases.
     */
    public static final int COMPARISON_FEATURE_LEVEL = 6;

    /** Decides what happens when the next entry has expired in the primary. */
    public enum Phase {
      /** The copy has not caught up yet. It restarts at the primary's retained start. */
      COPYING,
      /** The copy has caught up once. It enters the next phase. */
      FOLLOWING,
      /** The copy has stopped, until an operator lets it skip the expired records. */
      EXPIRED
    }

    /**
     * Returns whether {@code primaryZone} is still this cluster's own preference, from its time as
     * the primary. The new primary's is then no change.
     */
    public boolean hasOwnZone() {
      return settingsVersion == 0 && !primaryZone.isEmpty();
    }

    public Mirror withPhase(Phase newPhase) {
      return new Mirror(settingsVersion, primaryZone, primarySkipCount, newPhase);
    }
  }

  /**
   * The failback of a fenced cluster gives the mirror these origins, and discards its entries from
   * the last one's end on. An operator has exported their records.
   */
  @Since(4)
  @TypeId(250)
  record Truncation(List<Origin> origins) implements StreamAttribute {
    public LogPosition getEnd() {
      return origins.get(origins.size() - 1).end();
    }
  }

  /**
   * The primary has lost this mirror's stream from its metadata. An operator may delete the mirror,
   * and the cluster cannot be promoted before that.
   */
  @Since(6)
  @TypeId(251)
  record Orphaned() implements StreamAttribute {}

  /** The mirror has all that its primary had when that offered the term {@code termNumber}. */
  @Since(4)
  @TypeId(249)
  record ConfirmedHandover(long termNumber) implements StreamAttribute {}

  /**
   * The {@link AcceptedLoss} ends a mirror's generation, and loses nothing: the log's entries are
   * all committed, and end at {@code end}.
   *
   * @param skipCount that of the resulting origin, like {@code historyId}
   */
  @Since(4)
  @TypeId(248)
  record GenerationEnd(LogPosition end, int skipCount, long historyId) implements StreamAttribute {}
}
