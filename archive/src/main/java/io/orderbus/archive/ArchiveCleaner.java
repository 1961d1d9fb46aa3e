package io.orderbus.archive;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.archive.ConfirmedPut.Stage;
import io.orderbus.archive.ObjectSweep.Selection;
import io.orderbus.archive.StepSequence.Step;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * Stores descriptors, and deletes objects. It deletes only its own cluster's objects, and only
 * after the bucket says that the objects are not needed, so an interruption leaves no gap.
 */
final class ArchiveCleaner {
  private final String clusterId;
  private final EventLoop loop;
  private final ProvingStore store;
  private final RetryScheduler retries;
  private final Archive archive;
  private final Map<Integer, SweepProgress> progressByStreamId = new HashMap<>();

  ArchiveCleaner(
      String clusterId,
      EventLoop loop,
      ProvingStore store,
      RetryScheduler retries,
      Archive archive) {
    this.clusterId = clusterId;
    this.loop = loop;
    this.store = store;
    this.retries = retries;
    this.archive = archive;
  }

  Cancellable applyDescriptor(StreamDescriptor stream, Runnable onFinished) {
    int streamId = stream.streamId();
    if (stream.start().equals(LogPosition.FIRST)
        || !OriginCopies.of(clusterId, streamId, stream.origins()).isRestored()) {
      return applyToOwnObjects(stream, onFinished);
    }
    Selection expiredCopies =
        OriginCopies.selectCopies(
            clusterId,
            streamId,
            key ->
                ObjectKey.parse(key)
                    .filter(parsed -> parsed.end().index() <= stream.start().index())
                    .isPresent());
    return new StepSequence(
        List.of(
            onApplied -> applyToOwnObjects(stream, onApplied),
            createSweep(streamId, expiredCopies)),
        onFinished);
  }

  private Cancellable applyToOwnObjects(StreamDescriptor stream, Runnable onFinished) {
    int streamId = stream.streamId();
    LogPosition start = stream.start();
    Step storeDescriptor = createDescriptorPut(stream);
    if (start.equals(LogPosition.FIRST) && stream.origins().isEmpty()) {
      return storeDescriptor.start(onFinished);
    }
    if (start.equals(LogPosition.FIRST)
        || !stream.listRetainedRanges().getFirst().clusterId().equals(clusterId)) {
      return createConfirmedDescriptorPut(stream, Stage.PUT).start(onFinished);
    }
    // The checkpoint at the start usually ends an object of expired records, so it gets its own.
    ObjectKey checkpointKey =
        new ObjectKey(
            clusterId, streamId, start, new LogPosition(start.index() + 1, start.offset()));
    String prefix = ObjectKey.formatPrefix(clusterId, streamId);
    SweepProgress progress = progressByStreamId.computeIfAbsent(streamId, _ -> new SweepProgress());
    Optional<StreamDescriptor> swept = progress.findSweepStart(stream, loop.getTimeNanos());
    AtomicBoolean isCopied = new AtomicBoolean();
    // The generation of the checkpoint's copy follows the put of the descriptor too.
    Step confirmDescriptor =
        onConfirmed ->
            createConfirmedDescriptorPut(stream, isCopied.get() ? Stage.PROOF : Stage.GENERATION)
                .start(onConfirmed);
    Selection expiredObjects =
        new Selection(
            prefix,
            swept
                .map(earlier -> ObjectKey.formatStartAfter(prefix, earlier.start()))
                .orElse(prefix),
            ObjectKey.formatStartAfter(prefix, checkpointKey.end()),
            key ->
                ObjectKey.parse(key)
                    .filter(
                        parsed ->
                            isCopied.get() ? !parsed.equals(checkpointKey) : !parsed.covers(start))
                    .isPresent());
    return new StepSequence(
        List.of(
            storeDescriptor,
            onCopied -> copyEntry(checkpointKey, isCopied, onCopied),
            confirmDescriptor,
            createSweep(streamId, expiredObjects),
            createDescriptorSweep(streamId, swept, stream.formatKey())),
        () -> {
          progress.recordSweep(stream, swept.isEmpty(), loop.getTimeNanos());
          onFinished.run();
        });
  }

  Step createDescriptorPut(StreamDescriptor stream) {
    return createPut(stream.streamId(), stream.formatKey(), stream::encode);
  }

  Step createConfirmedDescriptorPut(StreamDescriptor stream, Stage firstStage) {
    return createConfirmedPut(stream.streamId(), stream.formatKey(), stream::encode, firstStage);
  }

  Step createTombstonePut(int streamId) {
    return createPut(
        streamId,
        StreamDescriptor.formatTombstoneKey(clusterId, streamId),
        StreamDescriptor::encodeTombstone);
  }

  Cancellable deleteStream(int streamId, Runnable onFinished) {
    String key = StreamDescriptor.formatTombstoneKey(clusterId, streamId);
    return sweepStream(
        streamId,
        createConfirmedPut(streamId, key, StreamDescriptor::encodeTombstone, Stage.PUT),
        onFinished);
  }

  Cancellable sweepStream(int streamId, Step storeTombstone, Runnable onFinished) {
    progressByStreamId.remove(streamId);
    String prefix = ObjectKey.formatPrefix(clusterId, streamId);
    String tombstoneKey = StreamDescriptor.formatTombstoneKey(clusterId, streamId);
    String markerPrefix = new WatermarkMarkers(clusterId, streamId).formatPrefix();
    return new StepSequence(
        List.of(
            storeTombstone,
            createSweep(
                streamId, Selection.ofDirectory(prefix, key -> ObjectKey.parse(key).isPresent())),
            archive.getSnapshots().createDeletedStreamSweep(streamId),
            createSweep(streamId, OriginCopies.selectCopies(clusterId, streamId, _ -> true)),
            createDescriptorSweep(streamId, Optional.empty(), tombstoneKey),
            createSweep(
                streamId,
                new Selection(markerPrefix, markerPrefix, markerPrefix + "~", _ -> true))),
        onFinished);
  }

  /**
   * Stores the entry at the start of {@code key} as an object of its own, and sets {@code
   * isCopied}. Does neither if its object is missing or in an archive tier.
   */
  private Cancellable copyEntry(ObjectKey key, AtomicBoolean isCopied, Runnable onFinished) {
    ByteBuf entry = Unpooled.buffer();
    Step read =
        onRead ->
            archive.read(
                key.streamId(),
                key.start(),
                /* maxBytes= */ 1,
                entries -> {
                  entry.writeBytes(entries);
                  isCopied.set(true);
                  onRead.run();
                },
                _ -> onFinished.run());
    Step put =
        createConfirmedPut(
            key.streamId(), key.toString(), () -> ArchivedObject.encode(key, entry), Stage.PUT);
    return new StepSequence(List.of(read, put), onFinished);
  }

  /** Repeats the put until the cluster's bucket has the object. */
  private Step createConfirmedPut(
      int streamId, String key, Supplier<ByteBuf> encoder, Stage firstStage) {
    return onFinished ->
        retries.retryCommand(
            "upload",
            streamId,
            new ConfirmedPut(store, streamId, key, encoder, firstStage)::startAttempt,
            onFinished);
  }

  private Step createPut(int streamId, String key, Supplier<ByteBuf> encoder) {
    return onFinished ->
        retries.retryCommand(
            "upload",
            streamId,
            (onStored, onFailure) -> store.put(key, encoder, onStored, onFailure),
            onFinished);
  }

  private Step createDescriptorSweep(
      int streamId, Optional<StreamDescriptor> first, String currentKey) {
    String prefix = StreamDescriptor.formatPrefix(clusterId, streamId);
    // A key without its last digit sorts shortly before the key.
    String startAfter =
        first
            .map(StreamDescriptor::formatKey)
            .map(key -> key.substring(0, key.length() - 1))
            .orElse(prefix);
    return createSweep(streamId, new Selection(prefix, startAfter, currentKey, _ -> true));
  }

  private Step createSweep(int streamId, Selection selection) {
    return onFinished -> new ObjectSweep(store, retries, streamId, selection, onFinished);
  }
}
