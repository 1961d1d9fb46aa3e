package io.orderbus.broker.owner.takeover;

import io.orderbus.archive.StreamDescriptor;
import io.orderbus.archive.stream.Archive;
import io.orderbus.broker.log.Continuation;
import io.orderbus.broker.owner.proposal.ChangeProposer;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.StreamChange.AdvanceWatermark;
import io.orderbus.protocol.metadata.Origin;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.Cancellable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The first half of a takeover without a segment, which follows an {@link Origin} or the restart of
 * a mirror: installs the checkpoint at the watermark. After an accepted loss, the watermark is
 * still at the origin's end, so it first stores the {@link Continuation}. Every owner derives the
 * same one.
 */
public final class ArchiveRecovery implements LogRecovery {
  private final StreamContext stream;
  private final Archive archive;
  private final ChangeProposer proposer;

  private final Runnable onRecovered;

  private @Nullable AdvanceWatermark proposal;
  private @Nullable Cancellable repair;
  private Cancellable request = Cancellable.NONE;

  public ArchiveRecovery(StreamContext stream, ChangeProposer proposer, Runnable onRecovered) {
    this.stream = stream;
    this.archive = stream.broker().archive();
    this.proposer = proposer;

    this.onRecovered = onRecovered;
    if (hasContinuation()) {
      readCheckpoint();
    } else {
      // Without the origin in the bucket, the continuation would seem to follow a gap.
      var descriptor =
          StreamDescriptor.of(stream.broker().config().clusterId(), stream.getMetadata());
      request = archive.storeConfirmedDescriptor(descriptor, this::storeContinuation);
    }
  }

  /** Returns whether the log lacks a checkpoint that only the object store has. */
  public static boolean isNeeded(StreamContext stream) {
    StreamMetadata metadata = stream.getMetadata();
    return metadata.isContinuedFromObjects()
        && stream.log().getCommitIndex()
            < Math.max(metadata.offloadedIndex(), getGenerationStartIndex(metadata));
  }

  @Override
  public void update() {
    if (proposal == null) {
      return;
    }
    if (hasContinuation()) {
      proposal = null;
      readCheckpoint();
    } else {
      proposer.propose(proposal);
    }
  }

  @Override
  public void cancel() {
    request.cancel();
    if (repair != null) {
      repair.cancel();
    }
  }

  private boolean hasContinuation() {
    return stream.getMetadata().offloadedIndex() >= getGenerationStartIndex(stream.getMetadata());
  }

  private static long getGenerationStartIndex(StreamMetadata metadata) {
    List<Origin> origins = metadata.getOrigins();
    return origins.isEmpty() ? 0 : origins.getLast().getNextStart().index();
  }

  private int getOriginIndex() {
    return stream.getMetadata().getOrigins().size() - 1;
  }

  private void storeContinuation() {
    request =
        new ContinuationWriter(
            stream,
            getOriginIndex(),
            end -> proposal = new AdvanceWatermark(end.index() - 1, end.offset()));
  }

  private void readCheckpoint() {
    StreamMetadata metadata = stream.getMetadata();
    request =
        archive.read(
            metadata.streamId(),
            new LogPosition(metadata.offloadedIndex(), metadata.offloadedOffset()),
            /* maxBytes= */ 1,
            entries -> {
              stream.log().installCheckpoint(Entry.read(entries.slice()));
              onRecovered.run();
            },
            retry -> {
              if (repair == null) {
                repair =
                    ContinuationWriter.repairContinuation(
                        stream, getOriginIndex(), metadata.offloadedOffset());
              }
              retry.run();
            });
  }
}
