package io.orderbus.broker.snapshot;

import io.orderbus.broker.role.BrokerContext;
import io.orderbus.protocol.message.Command.RemoveSnapshot;
import io.orderbus.protocol.metadata.SnapshotUpload;
import io.orderbus.protocol.metadata.StreamAttribute.Snapshots;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the objects of obsolete snapshots of the streams that this broker owns, and ends their
 * abandoned uploads. An id stays obsolete, so stale metadata or a deposed owner can do no harm.
 *
 * <p>A sweep uses the metadata of the previous tick, which gives a load in progress one interval to
 * finish. A put can take effect at any later time, so sweeps repeat at doubling intervals.
 */
public final class SnapshotSweeper {
  public static final Duration TICK_INTERVAL = Duration.ofMinutes(2);
  public static final Duration UPLOAD_TIMEOUT = Duration.ofHours(1);

  private final BrokerContext broker;
  private final MarkerWriter markers;
  private final Map<Integer, StreamSweeper> sweepersByStreamId = new HashMap<>();

  private SnapshotSweeper(BrokerContext broker) {
    this.broker = broker;
    this.markers = new MarkerWriter(broker);
    markers.startTimer();
  }

  public static void startSweeps(BrokerContext broker) {
    broker
        .eventLoop()
        .scheduleRepeating(TICK_INTERVAL.toNanos(), new SnapshotSweeper(broker)::handleTick);
  }

  private void handleTick() {
    sweepersByStreamId
        .keySet()
        .removeIf(streamId -> broker.metadata().findStream(streamId).isEmpty());
    for (StreamMetadata stream : broker.metadata().getStreams()) {
      if (stream.getSnapshots().lastSnapshotId() > 0) {
        sweepersByStreamId
            .computeIfAbsent(stream.streamId(), _ -> new StreamSweeper())
            .handleTick(stream);
      }
    }
  }

  /** Observes a stream on every broker, so that a change of owner restarts no timeout. */
  private final class StreamSweeper {
    private final Map<SnapshotUpload, Integer> tickCountsByUpload = new HashMap<>();
    private @Nullable Snapshots previous;
    private @Nullable Snapshots swept;

    /** The ticks since the first sweep with {@code swept}, that one included. */
    private long sweptTickCount;

    private boolean isSweeping;

    void handleTick(StreamMetadata stream) {
      boolean isOwned = stream.isOwnedBy(broker.self());
      if (isOwned
          && previous != null
          && !isSweeping
          && markers.hasCommitMarkers(stream.streamId(), previous)) {
        sweepIfDue(stream.streamId(), previous);
      }
      previous = stream.getSnapshots();
      tickCountsByUpload.keySet().retainAll(previous.uploads());
      for (SnapshotUpload upload : previous.uploads()) {
        int tickCount = tickCountsByUpload.merge(upload, 1, Integer::sum);
        if (isOwned && tickCount > UPLOAD_TIMEOUT.dividedBy(TICK_INTERVAL)) {
          broker
              .controllers()
              .call(
                  new RemoveSnapshot(
                      stream.version(),
                      stream.streamId(),
                      upload.snapshotId(),
                      /* committed= */ false),
                  _ -> {});
        }
      }
    }

    private void sweepIfDue(int streamId, Snapshots snapshots) {
      sweptTickCount = snapshots.equals(swept) ? sweptTickCount + 1 : 1;
      swept = snapshots;
      if (Long.bitCount(sweptTickCount) == 1) {
        isSweeping = true;
        broker
            .archive()
            .getSnapshots()
            .sweepSnapshots(streamId, snapshots::isObsolete, () -> isSweeping = false);
      }
    }
  }
}
