package io.orderbus.broker.owner.mirror;

import io.netty.buffer.ByteBuf;
import io.orderbus.archive.StreamDescriptor;
import io.orderbus.broker.owner.proposal.ChangeProposer;
import io.orderbus.broker.primary.Feed;
import io.orderbus.broker.primary.PrimaryCluster;
import io.orderbus.broker.primary.StreamComparison;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.StreamChange.RestartMirror;
import io.orderbus.protocol.metadata.Origin;
import io.orderbus.protocol.metadata.StreamAttribute.Mirror;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.Cancellable;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Moves a mirror to the primary's retained start: stores the checkpoint there and the descriptor in
 * the bucket, and proposes a {@link RestartMirror}. The next epoch then continues from that object,
 * like a restored stream.
 */
final class MirrorRestart implements Feed.Listener, Cancellable {
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final StreamContext stream;
  private final ChangeProposer proposer;
  private final PrimaryCluster primary;

  /** The change of the running attempt. */
  private @Nullable RestartMirror change;

  private @Nullable Feed feed;
  private Cancellable request = Cancellable.NONE;
  private long retryNanos;
  private boolean stored;
  private boolean cancelled;

  MirrorRestart(StreamContext stream, ChangeProposer proposer, PrimaryCluster primary) {
    this.stream = stream;
    this.proposer = proposer;
    this.primary = primary;
    this.retryNanos = stream.broker().eventLoop().getTimeNanos();
  }

  void update(StreamMetadata source) {
    if (feed != null && feed.getRequest().epoch() != source.epoch()) {
      retryLater();
    }
    if (change == null
        && source.isTakeoverComplete()
        && isGenerationRecorded(source)
        && stream.timer().hasReached(retryNanos)) {
      LogPosition start = source.getRetainedStart();
      feed = primary.startFeed(source, start, this).orElse(null);
      change = feed == null ? null : new RestartMirror(listEarlierOrigins(source), start);
    }
    if (change != null && stored) {
      proposer.propose(change);
    }
  }

  @Override
  public void cancel() {
    cancelled = true;
    request.cancel();
    closeFeed();
  }

  @Override
  public void handleEntry(Entry entry) {
    RestartMirror restart = Objects.requireNonNull(change);
    if (!restart.start().isAt(entry) || entry.getType() != EntryType.CHECKPOINT) {
      throw new MalformedDataException(
          "the primary has no checkpoint at its retained start=%s: streamId=%d"
              .formatted(restart.start(), stream.getStreamId()));
    }
    LogPosition end = entry.getNextPosition();
    ByteBuf bytes = entry.copy(stream.broker().eventLoop().getAllocator()).bytes();
    request =
        stream
            .broker()
            .archive()
            .upload(
                stream.getStreamId(),
                restart.start(),
                end,
                bytes,
                () -> confirmObject(restart, end));
    closeFeed();
  }

  @Override
  public void handleStatus(LogPosition end) {}

  @Override
  public void handleEnd(String cause) {
    retryLater();
  }

  /** The puts precede the proposal, so a promotion must know which generations they can name. */
  private boolean isGenerationRecorded(StreamMetadata source) {
    return Origin.countSkips(listEarlierOrigins(source))
        <= stream.getMetadata().findAttribute(Mirror.class).orElseThrow().primarySkipCount();
  }

  private List<Origin> listEarlierOrigins(StreamMetadata source) {
    return new StreamComparison(stream.getMetadata(), source)
        .listRestartOrigins(stream.broker().config().clusterId());
  }

  private void confirmObject(RestartMirror restart, LogPosition end) {
    stream
        .broker()
        .bucket()
        .confirmObjects(
            stream.getStreamId(),
            restart.start(),
            end,
            listedEnd -> handleConfirmation(restart, listedEnd.equals(end)),
            _ -> handleConfirmation(restart, /* isConfirmed= */ false));
  }

  /** Without the descriptor, the object would seem to follow a gap. */
  private void handleConfirmation(RestartMirror restart, boolean isConfirmed) {
    if (cancelled) {
      return;
    }
    if (!isConfirmed) {
      retryLater();
      return;
    }
    var descriptor =
        new StreamDescriptor(
            stream.broker().config().clusterId(),
            stream.getStreamId(),
            stream.getMetadata().name(),
            restart.start(),
            restart.origins());
    request =
        stream
            .broker()
            .archive()
            .storeConfirmedDescriptor(
                descriptor,
                () -> {
                  stored = true;
                  stream.timer().requestTick();
                });
  }

  private void retryLater() {
    closeFeed();
    change = null;
    retryNanos = stream.broker().eventLoop().getTimeNanos() + RETRY_DELAY_NANOS;
    stream.timer().requestTick();
  }

  private void closeFeed() {
    if (feed != null) {
      feed.close();
      feed = null;
    }
  }
}
