package io.orderbus.broker.owner.offload;

import io.netty.buffer.ByteBuf;
import io.orderbus.archive.identity.OffloadConfirmation;
import io.orderbus.archive.stream.ArchiveUpload;
import io.orderbus.archive.stream.WatermarkWriter;
import io.orderbus.broker.owner.proposal.ChangeProposer;
import io.orderbus.broker.read.LogCursor;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.node.background.BackgroundScheduler;
import io.orderbus.node.background.WorkClass;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.StreamChange.AdvanceWatermark;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Uploads the committed entries as objects that end at checkpoints, and advances the watermark over
 * the objects that are stored. It holds one of the broker's upload buffers for each object in
 * memory, so a backlog stays on the targets.
 */
final class Offloader {
  private static final class Upload {
    final LogPosition end;
    final int sizeBytes;
    @Nullable ArchiveUpload operation;
    boolean stored;

    Upload(LogPosition end, int sizeBytes) {
      this.end = end;
      this.sizeBytes = sizeBytes;
    }

    void cancel() {
      if (operation != null) {
        operation.cancel();
      }
    }
  }

  /** The size of a large object, in full ones. It fits in a chunk of the download pool. */
  private static final int LARGE_OBJECT_FACTOR = 3;

  private final StreamContext stream;
  private final ChangeProposer proposer;
  private final ArchiveMaintenance maintenance;
  private final BackgroundScheduler scheduler;
  private final ObjectBuilder builder;
  private final BackgroundScheduler.Task startTask = this::startObject;
  private final UploadBufferPolicy bufferPolicy;

  /** The objects after {@code storedEnd} in log order, without the one being built. */
  private final Deque<Upload> uploads = new ArrayDeque<>();

  /**
   * A log that started at a checkpoint or a header does not know the checkpoints before it. So the
   * entries up to this index are searched for one, even if the log names none.
   */
  private long searchEndIndex;

  /** The index of a segment header at which an object ends, as at a checkpoint; 0 if none. */
  private long headerIndex;

  /** The last committed checkpoint that is due. Earlier ones end only a large enough object. */
  private long dueIndex;

  private LogCursor cursor;
  private int objectBytes;
  private long uploadedBytes;
  private boolean building;
  private LogPosition objectStart;
  private LogPosition storedEnd;

  /** The cluster's bucket has shown the objects before this. */
  private LogPosition confirmedEnd;

  /** An earlier {@code confirmedEnd} that waits for a marker, which may never reach the latest. */
  private LogPosition candidateEnd;

  /** The last {@code confirmedEnd} that a marker covers, so the watermark may advance to it. */
  private LogPosition markedEnd;

  /** Another bucket may have an object that ends with an entry up to this index; 0 if none. */
  private long repeatedIndex;

  private OffloadConfirmation confirmation;
  private WatermarkWriter markerWriter;

  /** Starts at {@code earlierEnd}, up to which the bucket has unconfirmed objects. */
  Offloader(
      StreamContext stream,
      ChangeProposer proposer,
      ArchiveMaintenance maintenance,
      LogPosition earlierEnd) {
    this.maintenance = maintenance;
    this.stream = stream;
    this.proposer = proposer;
    this.scheduler = stream.broker().scheduler();
    this.bufferPolicy = new UploadBufferPolicy(stream);
    this.builder = new ObjectBuilder(stream.broker().eventLoop().getAllocator());
    StreamMetadata metadata = stream.getMetadata();
    confirmedEnd = new LogPosition(metadata.offloadedIndex() + 1, metadata.offloadedOffset());
    candidateEnd = confirmedEnd;
    markedEnd = confirmedEnd;
    storedEnd = earlierEnd.index() > confirmedEnd.index() ? earlierEnd : confirmedEnd;
    objectStart = storedEnd;
    confirmation = createConfirmation();
    confirmation.addObjects(
        storedEnd, stream.log().countCachedBytes(confirmedEnd.index(), storedEnd.index() - 1));
    markerWriter = startMarkerWriter();
    searchEndIndex = stream.log().getCommitIndex();
    repeatedIndex = searchEndIndex > metadata.offloadedIndex() ? searchEndIndex : 0;
    cursor = stream.reader().openCursor(WorkClass.OFFLOAD, objectStart, this::addEntry);
  }

  /**
   * Returns whether the log must grow, so that the latest object, which identifies the bucket, is
   * one that was uploaded only once.
   */
  boolean needsNewEntry() {
    return repeatedIndex > 0 && stream.log().getLastIndex() <= repeatedIndex;
  }

  /** Offloads up to the checkpoint at {@code objectEndIndex}, or else the last committed one. */
  void update(long objectEndIndex) {
    dueIndex = Math.max(dueIndex, Math.min(objectEndIndex, stream.log().getCheckpointIndex()));
    releaseBuffersIfFailing();
    requestObject();
    confirmStoredObjects();
    proposeWatermark();
    if (building || !uploads.isEmpty() || !storedEnd.equals(markedEnd)) {
      stream.timer().requestTick();
    }
  }

  /**
   * Offloads all closed segments, although no checkpoint in the log may follow them, and none may
   * fit on the targets. The open segment's header is the checkpoint that a takeover starts from.
   */
  void includeClosedSegments() {
    headerIndex =
        stream.getMetadata().findOpenSegment().map(open -> open.startIndex() - 1).orElse(0L);
  }

  void close() {
    confirmation.cancel();
    markerWriter.cancel();
    cancelUploads();
  }

  private OffloadConfirmation createConfirmation() {
    return stream
        .broker()
        .bucket()
        .createConfirmation(
            stream.getStreamId(),
            confirmedEnd,
            end -> markerWriter.storeMarker(end),
            this::handleConfirmation);
  }

  private WatermarkWriter startMarkerWriter() {
    WatermarkWriter writer =
        stream
            .broker()
            .archive()
            .createWatermarkWriter(stream.getStreamId(), this::handleMarkerStored);
    writer.storeMarker(confirmedEnd);
    return writer;
  }

  private void handleMarkerStored() {
    proposeWatermark();
    requestObject();
  }

  private void confirmStoredObjects() {
    if (!storedEnd.equals(confirmedEnd) && BucketRecorder.isBucketRecorded(stream)) {
      maintenance.confirmDescriptor(this::proposeWatermark);
      confirmation.confirmObjects(/* isUrgent= */ needsSpace());
    }
  }

  /** A takeover that is still incomplete at an upload's end may be waiting for space. */
  private boolean needsSpace() {
    StreamMetadata metadata = stream.getMetadata();
    if (!metadata.isTakeoverComplete()) {
      return true;
    }
    for (Member member : metadata.chain().getLast().ensemble()) {
      if (stream.broker().targets().getTarget(member.targetId()).isWalNearlyFull()) {
        return true;
      }
    }
    return false;
  }

  private void handleConfirmation(LogPosition expectedEnd, LogPosition listedEnd) {
    confirmedEnd = listedEnd;
    proposeWatermark();
    if (!listedEnd.equals(expectedEnd)) {
      repeatUnconfirmedUploads();
    }
  }

  /** The endpoint led to another bucket for a while, which has acknowledged an upload. */
  private void repeatUnconfirmedUploads() {
    repeatedIndex = Math.max(repeatedIndex, objectStart.index() - 1);
    storedEnd = confirmedEnd;
    confirmation = createConfirmation();
    markerWriter.cancel();
    markerWriter = startMarkerWriter();
    restartUploads();
  }

  private void releaseBuffersIfFailing() {
    ArchiveUpload firstUpload = uploads.isEmpty() ? null : uploads.getFirst().operation;
    if (firstUpload != null && bufferPolicy.mustReleaseBuffers(firstUpload, startTask)) {
      bufferPolicy.recordRelease();
      restartUploads();
    }
  }

  private void restartUploads() {
    cancelUploads();
    uploads.clear();
    building = false;
    searchEndIndex = Math.max(searchEndIndex, objectStart.index() - 1);
    objectStart = storedEnd;
    cursor = stream.reader().openCursor(WorkClass.OFFLOAD, objectStart, this::addEntry);
  }

  private void proposeWatermark() {
    if (markerWriter.hasMarker(candidateEnd)) {
      markedEnd = markerWriter.hasMarker(confirmedEnd) ? confirmedEnd : candidateEnd;
      candidateEnd = confirmedEnd;
    }
    if (markedEnd.index() - 1 > stream.getMetadata().offloadedIndex()
        && maintenance.confirmDescriptor(this::proposeWatermark)) {
      proposer.propose(new AdvanceWatermark(markedEnd.index() - 1, markedEnd.offset()));
    }
  }

  private void cancelUploads() {
    scheduler.cancelTask(WorkClass.UPLOAD, startTask);
    cursor.cancel();
    builder.takeEntries().release();
    uploads.forEach(Upload::cancel);
    long runningCount = uploads.stream().filter(upload -> !upload.stored).count();
    scheduler.releaseBuffers(WorkClass.UPLOAD, (int) runningCount + (building ? 1 : 0));
  }

  private void requestObject() {
    // Concurrent uploads can leave a gap, which looks like a lost object without any marker.
    if (!building
        && (uploads.isEmpty() || markerWriter.hasMarker(LogPosition.FIRST))
        && getLastCandidateIndex() >= objectStart.index()
        && bufferPolicy.mayRequestBuffer(uploads.size())) {
      scheduler.submitTask(WorkClass.UPLOAD, startTask);
    }
  }

  /** Returns the index of the last committed entry that can end an object. */
  private long getLastCandidateIndex() {
    return Math.max(dueIndex, Math.max(searchEndIndex, headerIndex));
  }

  private long startObject() {
    building = true;
    stream.timer().requestTick();
    objectBytes = 0;
    cursor.resumeLater();
    return 0;
  }

  private boolean addEntry(Entry entry) {
    builder.addEntry(entry);
    objectBytes += entry.getLength();
    boolean isDue = entry.getIndex() >= dueIndex || objectBytes >= getMinObjectBytes();
    if ((isDue && entry.getType() == EntryType.CHECKPOINT) || entry.getIndex() == headerIndex) {
      uploadObject(entry.getNextPosition());
    } else if (entry.getIndex() >= getLastCandidateIndex()) {
      discardObject();
    } else {
      return true;
    }
    return false;
  }

  /**
   * Returns the size from which any checkpoint ends an object. During a takeover, objects start
   * small and double: an owner that cannot commit is replaced within seconds, and its successor
   * reads an unfinished object again.
   *
   * <p>The limit on a stream's uploads also limits its objects per second. So a stream that uses
   * most of them makes large objects, instead of falling behind the tail cache.
   */
  private long getMinObjectBytes() {
    int fullBytes = stream.broker().tuning().checkpointBytes();
    if (!stream.getMetadata().isTakeoverComplete()) {
      return Math.min(uploadedBytes, fullBytes);
    }
    boolean needsLargeObject =
        uploads.size() > UploadBufferPolicy.MAX_UPLOAD_COUNT / 2
            && objectStart.index() >= stream.log().getFirstCachedIndex();
    return needsLargeObject ? (long) LARGE_OBJECT_FACTOR * fullBytes : fullBytes;
  }

  /** Gives up an object that no committed checkpoint ends yet, so that it holds no buffer. */
  private void discardObject() {
    builder.takeEntries().release();
    building = false;
    searchEndIndex = 0;
    cursor.cancel();
    cursor = stream.reader().openCursor(WorkClass.OFFLOAD, objectStart, this::addEntry);
    scheduler.releaseBuffers(WorkClass.UPLOAD, 1);
  }

  private void uploadObject(LogPosition end) {
    ByteBuf entries = builder.takeEntries();
    building = false;
    uploadedBytes += objectBytes;
    Upload upload = new Upload(end, objectBytes);
    uploads.add(upload);
    upload.operation =
        stream
            .broker()
            .archive()
            .upload(stream.getStreamId(), objectStart, end, entries, () -> handleStored(upload));
    objectStart = end;
    requestObject();
  }

  private void handleStored(Upload upload) {
    upload.stored = true;
    while (!uploads.isEmpty() && uploads.getFirst().stored) {
      Upload first = uploads.removeFirst();
      storedEnd = first.end;
      confirmation.addObjects(storedEnd, first.sizeBytes);
    }
    bufferPolicy.recordSuccess();
    scheduler.releaseBuffers(WorkClass.UPLOAD, 1);
    confirmStoredObjects();
    requestObject();
  }
}
