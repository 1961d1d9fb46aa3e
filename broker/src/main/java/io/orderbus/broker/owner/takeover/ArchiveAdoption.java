package io.orderbus.broker.owner.takeover;

import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.StreamDescriptor;
import io.orderbus.broker.owner.proposal.ChangeProposer;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.Command.DeleteStream;
import io.orderbus.protocol.message.StreamChange.AdoptArchive;
import io.orderbus.protocol.metadata.Origin;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.Cancellable;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The first step after an accepted loss of metadata. The lost changes may have deleted the stream,
 * expired its records or added origins. None of that can be undone in the bucket, so the metadata
 * adopts it from the stream's descriptor.
 */
final class ArchiveAdoption {
  private final StreamContext stream;
  private final ChangeProposer proposer;

  private Cancellable request;
  private Runnable repeatedAction = () -> {};
  private @Nullable MarkerRepair markerRepair;
  private boolean isDeletionInFlight;

  ArchiveAdoption(StreamContext stream, ChangeProposer proposer) {
    this.stream = stream;
    this.proposer = proposer;
    var known = StreamDescriptor.of(stream.broker().config().clusterId(), stream.getMetadata());
    request =
        stream
            .broker()
            .archive()
            .findDescriptor(
                known,
                found ->
                    found.ifPresentOrElse(
                        this::findOffloadedEnd, () -> repeatedAction = this::deleteStream));
  }

  /** Repeats the resulting change, which ends this owner's epoch. */
  void update() {
    repeatedAction.run();
  }

  void cancel() {
    request.cancel();
    if (markerRepair != null) {
      markerRepair.cancel();
    }
  }

  /** Moves the watermark over the expired entries and the origins, to the end of an object. */
  private void findOffloadedEnd(StreamDescriptor descriptor) {
    StreamMetadata metadata = stream.getMetadata();
    var end = new LogPosition(metadata.offloadedIndex() + 1, metadata.offloadedOffset());
    if (descriptor.start().index() > end.index()) {
      end = descriptor.start();
    }
    List<Origin> origins = descriptor.origins();
    if (!origins.isEmpty() && origins.getLast().getNextStart().index() > end.index()) {
      listObjectsAfterOrigin(descriptor);
    } else {
      listObjects(descriptor, end);
    }
  }

  private void listObjects(StreamDescriptor descriptor, LogPosition start) {
    listKeys(
        start,
        keys ->
            adoptArchive(
                descriptor,
                keys.stream()
                    .filter(
                        key ->
                            key.start().index() <= start.index()
                                && key.end().index() > start.index())
                    .map(ObjectKey::end)
                    .findFirst()
                    .orElse(start)));
  }

  /**
   * An owner uploads nothing before the origin's continuation is offloaded, so any object counts.
   */
  private void listObjectsAfterOrigin(StreamDescriptor descriptor) {
    LogPosition start = descriptor.origins().getLast().getNextStart();
    listKeys(
        start,
        keys ->
            adoptArchive(
                descriptor,
                keys.stream()
                    .map(ObjectKey::end)
                    .filter(
                        end ->
                            end.index() > start.index()
                                && end.index() - start.index() < Origin.SKIPPED_INDEX_COUNT)
                    .findFirst()
                    .orElse(descriptor.origins().getLast().end())));
  }

  private void listKeys(LogPosition start, Consumer<List<ObjectKey>> onListed) {
    request = stream.broker().archive().listKeys(stream.getStreamId(), start, onListed);
  }

  private void adoptArchive(StreamDescriptor descriptor, LogPosition end) {
    var change = new AdoptArchive(descriptor.origins(), descriptor.start(), end);
    var repair = new MarkerRepair(stream, descriptor);
    markerRepair = repair;
    repeatedAction =
        () -> {
          if (repair.pollCompletion()) {
            proposer.propose(change);
          }
        };
  }

  private void deleteStream() {
    if (!isDeletionInFlight) {
      isDeletionInFlight = true;
      long baseVersion = stream.broker().metadata().getVersion();
      stream
          .broker()
          .controllers()
          .call(
              new DeleteStream(baseVersion, stream.getStreamId(), /* deleteObjects= */ true),
              _ -> isDeletionInFlight = false);
    }
  }
}
