package io.orderbus.broker.owner.takeover;

import io.netty.buffer.ByteBuf;
import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.stream.ArchiveUpload;
import io.orderbus.broker.owner.offload.BucketRecorder;
import io.orderbus.broker.owner.offload.UploadBufferPolicy;
import io.orderbus.broker.owner.proposal.ChangeProposer;
import io.orderbus.broker.owner.takeover.ChainSurvey.Replica;
import io.orderbus.broker.owner.takeover.OffloadedGapSearch.LaterObjects;
import io.orderbus.broker.owner.takeover.OffloadedGapSearch.LostTail;
import io.orderbus.broker.owner.takeover.OffloadedGapSearch.NoLaterRecords;
import io.orderbus.broker.read.SegmentReader;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.broker.role.StreamRole;
import io.orderbus.broker.targets.Target;
import io.orderbus.node.background.BackgroundScheduler;
import io.orderbus.node.background.WorkClass;
import io.orderbus.protocol.health.ReportedProblem;
import io.orderbus.protocol.log.BatchReader;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.Command.ReadEntries;
import io.orderbus.protocol.message.Command.StreamCommand;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.ReadPriority;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.EntriesRead;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.protocol.message.StreamChange.AssessLoss;
import io.orderbus.protocol.metadata.Origin;
import io.orderbus.protocol.metadata.StreamAttribute.MetadataLoss;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.Cancellable;
import java.util.ArrayDeque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The owner's role after an operator has accepted a loss. It copies the entries that survive on the
 * targets to the object store, up to the first that neither has, and proposes an {@link Origin}
 * that ends there. The stream then continues like a restored one, so no index is reused, and an
 * upload of lost entries is ignored however late it arrives. After a loss of metadata, it passes
 * the gaps that an {@link OffloadedGapSearch} finds to be lost objects, and waits for lost last
 * ones.
 */
public final class LossAssessment implements StreamRole {
  private static final Logger LOG = LoggerFactory.getLogger(LossAssessment.class);
  private static final int FETCHES_PER_OBJECT = 4;
  private static final long LISTING_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private enum Step {
    SURVEY,
    LISTING,
    /** Waits for a pass over the bundles. */
    UNPACKING,
    /** Waits until it may start another upload. */
    WAITING,
    READING,
    /** Waits for the last uploads. */
    UPLOADING,
    CONFIRMING,
    CONFIRMED,
    /** Waits for an {@link OffloadedGapSearch}. */
    SEARCHING,
    /** {@link #end} is final, and the cluster's bucket has shown all objects before it. */
    FINISHED
  }

  private final StreamContext stream;
  private final ChainSurvey survey;
  private final ChangeProposer proposer;
  private final BucketRecorder bucketRecorder;
  private final @Nullable ArchiveAdoption adoption;
  private final BackgroundScheduler scheduler;
  private final UploadBufferPolicy bufferPolicy;
  private final BackgroundScheduler.Task readTask =
      () -> {
        readEntries();
        return BackgroundScheduler.OPERATION_BYTES;
      };

  /** The listed objects that end after {@link #end}, in the order of their ends. */
  private final Queue<ObjectKey> laterKeys = new ArrayDeque<>();

  /** The running uploads by start index. Each holds an upload buffer, as does a running read. */
  private final NavigableMap<Long, ArchiveUpload> uploads = new TreeMap<>();

  /** Every entry before this position is in an object or in one of {@link #uploads}. */
  private LogPosition end;

  /** The cluster's bucket has shown the objects before this position. */
  private LogPosition confirmedEnd;

  /**
   * Equals {@link #confirmedEnd}, or else is the end of the gap that starts there, or the start of
   * the checkpoint's copy.
   */
  private LogPosition confirmationStart;

  /** The bundles' parts with an entry from this index on are stored as objects. */
  private long unpackedIndex = Long.MAX_VALUE;

  private Optional<ReportedProblem> lostTailProblem = Optional.empty();
  private boolean isCheckpointCopied;
  private @Nullable ArchiveRecovery continuationRecovery;
  private Step step = Step.SURVEY;
  private Cancellable request = Cancellable.NONE;

  public LossAssessment(StreamContext stream) {
    this.stream = stream;
    this.survey = new ChainSurvey(stream);
    this.proposer = new ChangeProposer(stream);
    this.bucketRecorder = new BucketRecorder(stream, proposer);
    this.scheduler = stream.broker().scheduler();
    this.bufferPolicy = new UploadBufferPolicy(stream);
    StreamMetadata metadata = stream.getMetadata();
    this.end = getOffloadedEnd(metadata);
    this.confirmedEnd = end;
    this.confirmationStart = end;
    this.adoption = metadata.needsArchiveAdoption() ? new ArchiveAdoption(stream, proposer) : null;
    if (adoption == null
        && metadata.findAttribute(MetadataLoss.class).isPresent()
        && isWatermarkAtOriginEnd()) {
      continuationRecovery = new ArchiveRecovery(stream, proposer, /* onRecovered= */ () -> {});
      request = continuationRecovery;
    }
  }

  public int getStreamId() {
    return stream.getStreamId();
  }

  /**
   * Returns whether it waits only for a pass over the bundles, which another broker would repeat.
   */
  public boolean isBlockedByBundles() {
    return step == Step.UNPACKING && stream.broker().bundleUnpacker().isProgressing();
  }

  /** Returns whether it waits only for failed reads of targets, as any other broker would. */
  public boolean isBlockedByReadErrors() {
    return survey.isBlockedByReadErrors()
        // Each attempt to read the entry follows a listing, which another broker may complete.
        || (survey.isBlockedByUnreadableEntry()
            && stream.broker().archive().getUploadOutageNanos() == 0);
  }

  public void reportProblems(Consumer<ReportedProblem> sink) {
    lostTailProblem.ifPresent(sink);
  }

  @Override
  public void update() {
    stream.timer().requestTick();
    bucketRecorder.update();
    releaseBuffersIfFailing();
    if (adoption != null) {
      adoption.update();
    } else if (continuationRecovery != null) {
      updateContinuation(continuationRecovery);
    } else if (step == Step.WAITING) {
      scheduleRead();
    } else if (step == Step.UPLOADING && uploads.isEmpty()) {
      confirmObjects();
    } else if (step == Step.CONFIRMED) {
      searchGapEnd();
    } else if (step == Step.FINISHED) {
      proposer.propose(new AssessLoss(new Origin(stream.broker().config().clusterId(), end)));
    } else if (step == Step.SURVEY && survey.update()) {
      listKeys();
    }
  }

  private void listKeys() {
    step = Step.LISTING;
    request = stream.broker().archive().listKeys(stream.getStreamId(), end, this::handleKeys);
  }

  /** Stores the parts that neither the targets nor the objects of an earlier attempt have. */
  private void unpackBundles() {
    step = Step.UNPACKING;
    long startIndex = end.index();
    Set<ObjectKey> storedKeys = Set.copyOf(laterKeys);
    request =
        stream
            .broker()
            .bundleUnpacker()
            .unpackParts(
                stream.getStreamId(),
                key -> key.end().index() > startIndex && !storedKeys.contains(key),
                isComplete -> {
                  if (isComplete) {
                    unpackedIndex = startIndex;
                    listKeys();
                  } else {
                    step = Step.LISTING;
                    request =
                        stream.broker().eventLoop().schedule(LISTING_DELAY_NANOS, this::listKeys);
                  }
                });
  }

  @Override
  public void close() {
    if (adoption != null) {
      adoption.cancel();
    }
    survey.cancel();
    cancelCopying();
  }

  @Override
  public boolean append(BatchReader batch) {
    return false;
  }

  @Override
  public void execute(StreamCommand command, Consumer<Result> callback) {
    callback.accept(
        Failure.createUnavailable(
            "the owner of stream %s is assessing a loss".formatted(stream.getMetadata().name())));
  }

  @Override
  public void handleProducerHeartbeat(long producerEpoch) {}

  @Override
  public void handleSynced(Target target, long segmentId, long syncedIndex) {}

  @Override
  public void handleTargetConnect(Target target) {}

  private static LogPosition getOffloadedEnd(StreamMetadata metadata) {
    return new LogPosition(metadata.offloadedIndex() + 1, metadata.offloadedOffset());
  }

  private boolean isWatermarkAtOriginEnd() {
    StreamMetadata metadata = stream.getMetadata();
    return metadata.chain().isEmpty()
        && !metadata.getOrigins().isEmpty()
        && metadata.getOrigins().getLast().end().equals(getOffloadedEnd(metadata));
  }

  /**
   * Entries after the last origin can be lost together with all their objects, so the stream needs
   * a further origin. That must follow a checkpoint, so the continuation is stored first.
   */
  private void updateContinuation(ArchiveRecovery recovery) {
    if (isWatermarkAtOriginEnd()) {
      recovery.update();
      return;
    }
    recovery.cancel();
    continuationRecovery = null;
    end = getOffloadedEnd(stream.getMetadata());
    confirmedEnd = end;
    confirmationStart = end;
  }

  private void cancelCopying() {
    request.cancel();
    uploads.values().forEach(Cancellable::cancel);
    scheduler.cancelTask(WorkClass.UPLOAD, readTask);
    scheduler.releaseBuffers(WorkClass.UPLOAD, uploads.size() + (step == Step.READING ? 1 : 0));
    uploads.clear();
  }

  /** The next listing shows the objects that are stored, so only the others are copied again. */
  private void releaseBuffersIfFailing() {
    if (!uploads.isEmpty()
        && bufferPolicy.mustReleaseBuffers(uploads.firstEntry().getValue(), readTask)) {
      bufferPolicy.recordRelease();
      cancelCopying();
      handleUnconfirmed();
    }
  }

  private void handleKeys(List<ObjectKey> keys) {
    laterKeys.clear();
    laterKeys.addAll(keys);
    if (needsCheckpointCopy()) {
      step = Step.WAITING;
      scheduleRead();
    } else {
      extendEnd();
    }
  }

  /**
   * The next owner starts from a checkpoint in the bucket, and the object of the one at the
   * watermark may be unreadable. The targets discard theirs with the chain, so it is copied first.
   */
  private boolean needsCheckpointCopy() {
    StreamMetadata metadata = stream.getMetadata();
    return !isCheckpointCopied
        && end.index() == metadata.offloadedIndex() + 1
        && metadata.offloadedIndex() >= metadata.getRetainedStart().index()
        && survey.findHolder(metadata.offloadedIndex()).isPresent();
  }

  /** Moves {@link #end} over the objects that continue it, and then copies the next entries. */
  private void extendEnd() {
    for (ObjectKey key : laterKeys) {
      if (key.start().index() <= end.index() && key.end().index() > end.index()) {
        end = key.end();
      }
    }
    laterKeys.removeIf(key -> key.end().index() <= end.index());
    if (survey.findHolder(end.index()).isPresent()) {
      step = Step.WAITING;
      scheduleRead();
    } else {
      survey.clearReadErrors();
      if (end.index() < unpackedIndex && !survey.isKnownEnd(end.index())) {
        unpackBundles();
      } else {
        step = Step.UPLOADING;
      }
    }
  }

  private boolean isCheckpointCopyUnconfirmed() {
    return confirmationStart.index() < confirmedEnd.index();
  }

  private void confirmObjects() {
    if (end.equals(confirmedEnd) && !isCheckpointCopyUnconfirmed()) {
      handleConfirmation(end);
      return;
    }
    step = Step.CONFIRMING;
    stream
        .broker()
        .bucket()
        .confirmObjects(
            stream.getStreamId(),
            confirmationStart,
            // The unreadable object at the watermark must not confirm the copy that replaces it.
            /* isStartExact= */ isCheckpointCopyUnconfirmed(),
            end,
            this::handleConfirmation,
            _ -> handleUnconfirmed());
  }

  private void handleConfirmation(LogPosition listedEnd) {
    if (!listedEnd.equals(confirmationStart)) {
      confirmedEnd = listedEnd;
      confirmationStart = listedEnd;
    }
    if (!listedEnd.equals(end)) {
      handleUnconfirmed();
    } else if (stream.getMetadata().findAttribute(MetadataLoss.class).isPresent()) {
      step = Step.CONFIRMED;
    } else {
      finishAssessment();
    }
  }

  private void searchGapEnd() {
    step = Step.SEARCHING;
    var search = new OffloadedGapSearch(stream, end, laterKeys, this::handleGapEnd);
    request = search;
    search.start();
  }

  private void handleGapEnd(OffloadedGapSearch.Outcome outcome) {
    lostTailProblem = Optional.empty();
    switch (outcome) {
      case LaterObjects(LogPosition gapEnd) -> {
        LOG.warn("Stream {} has no object from {} to {}", stream.getMetadata().name(), end, gapEnd);
        end = gapEnd;
        confirmationStart = end;
        extendEnd();
      }
      case LostTail tail -> {
        lostTailProblem = Optional.of(tail.createProblem(stream, end.offset()));
        scheduleSurvey();
      }
      case NoLaterRecords() -> {
        if (end.equals(LogPosition.FIRST) || !end.equals(stream.getMetadata().getRetainedStart())) {
          finishAssessment();
        } else {
          // No checkpoint precedes that end, so the stream waits until its object is put back.
          scheduleSurvey();
        }
      }
    }
  }

  private void scheduleSurvey() {
    request = stream.broker().eventLoop().schedule(LISTING_DELAY_NANOS, this::handleUnconfirmed);
  }

  private void finishAssessment() {
    step = Step.FINISHED;
    LOG.warn("Stream {} survives up to {}", stream.getMetadata().name(), end);
  }

  /** The listing or an upload may have reached another bucket, so both are repeated. */
  private void handleUnconfirmed() {
    isCheckpointCopied &= !isCheckpointCopyUnconfirmed();
    end = confirmedEnd;
    confirmationStart = end;
    step = Step.SURVEY;
  }

  private void scheduleRead() {
    if (step == Step.WAITING && bufferPolicy.mayRequestBuffer(uploads.size())) {
      scheduler.submitTask(WorkClass.UPLOAD, readTask);
    }
  }

  private void readEntries() {
    step = Step.READING;
    LogPosition start =
        needsCheckpointCopy() ? new LogPosition(end.index() - 1, end.offset()) : end;
    Replica holder = survey.findHolder(start.index()).orElseThrow();
    var read =
        new ReadEntries(
            stream.getStreamId(),
            holder.segmentId(),
            start,
            survey.getLastIndex(holder),
            FETCHES_PER_OBJECT * stream.broker().tuning().fetchBytes(),
            ReadPriority.URGENT);
    Target target = stream.broker().targets().getTarget(holder.member().targetId());
    long startNanos = stream.broker().eventLoop().getTimeNanos();
    request =
        SegmentReader.read(target, read, answer -> handleRead(holder, start, startNanos, answer));
  }

  private void handleRead(Replica holder, LogPosition start, long startNanos, Result answer) {
    if (answer instanceof EntriesRead(ByteBuf entries)) {
      survey.clearReadErrors();
      isCheckpointCopied = true;
      // An object can also end at a segment's header, after an entry of another type.
      if (start.equals(end) || Entry.read(entries.duplicate()).getType() == EntryType.CHECKPOINT) {
        uploadEntries(start, entries);
        extendEnd();
        return;
      }
    } else if (answer instanceof Failure failure && failure.code() == ErrorCode.ENTRY_NOT_FOUND) {
      survey.markMissing(holder, start.index());
    } else {
      // The survey waits for its target again, unless an operator declares that lost.
      long elapsedNanos = stream.broker().eventLoop().getTimeNanos() - startNanos;
      survey.forgetReply(holder, /* isTimeout= */ elapsedNanos >= Target.REQUEST_TIMEOUT_NANOS);
    }
    step = Step.SURVEY;
    scheduler.releaseBuffers(WorkClass.UPLOAD, 1);
  }

  private void uploadEntries(LogPosition start, ByteBuf entries) {
    ByteBuf copy = stream.broker().eventLoop().getAllocator().buffer(entries.readableBytes());
    copy.writeBytes(entries.duplicate());
    if (start.index() < end.index()) {
      confirmationStart = start;
    }
    end = readEnd(entries);
    Runnable onStored =
        () -> {
          uploads.remove(start.index());
          bufferPolicy.recordSuccess();
          scheduler.releaseBuffers(WorkClass.UPLOAD, 1);
          scheduleRead();
        };
    uploads.put(
        start.index(),
        stream.broker().archive().upload(stream.getStreamId(), start, end, copy, onStored));
  }

  private static LogPosition readEnd(ByteBuf entries) {
    Entry entry = Entry.read(entries);
    while (entries.isReadable()) {
      entry = Entry.read(entries);
    }
    return entry.getNextPosition();
  }
}
