package io.orderbus.archive.stream;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.archive.ArchivedObject;
import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.ObjectSweep;
import io.orderbus.archive.ObjectSweep.Selection;
import io.orderbus.archive.OriginCopies;
import io.orderbus.archive.ProvingStore;
import io.orderbus.archive.RetryScheduler;
import io.orderbus.archive.StreamDescriptor;
import io.orderbus.archive.WatermarkMarkers;
import io.orderbus.archive.stream.ConfirmedPut.Stage;
import io.orderbus.archive.stream.StepSequence.Step;
import io.orderbus.transport.Cancellable;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * Stores descriptors, and deletes objects. It deletes only its own cluster's objects, and only
 * after the bucket says that the objects are not needed, so an interruption leaves no gap.
 */
final class ArchiveCleaner {
  private final String clusterId;
  private final ProvingStore store;
  private final RetryScheduler retries;
  private final Archive archive;

  ArchiveCleaner(String clusterId, ProvingStore store, RetryScheduler retries, Archive archive) {
    this.clusterId = clusterId;
    this.store = store;
    this.retries = retries;
    this.archive = archive;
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
  Cancellable copyEntry(ObjectKey key, AtomicBoolean isCopied, Runnable onFinished) {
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

  Step createDescriptorSweep(int streamId, Optional<StreamDescriptor> first, String currentKey) {
    String prefix = StreamDescriptor.formatPrefix(clusterId, streamId);
    // A key without its last digit sorts shortly before the key.
    String startAfter =
        first
            .map(StreamDescriptor::formatKey)
            .map(key -> key.substring(0, key.length() - 1))
            .orElse(prefix);
    return createSweep(streamId, new Selection(prefix, startAfter, currentKey, _ -> true));
  }

  Step createSweep(int streamId, Selection selection) {
    return onFinished -> new ObjectSweep(store, retries, streamId, selection, onFinished);
  }
}
