package io.orderbus.broker;

import io.orderbus.broker.role.BrokerContext;
import io.orderbus.protocol.message.Command.ConfirmObjectDeletion;
import io.orderbus.protocol.metadata.DroppedTombstones;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.Backoff;
import io.orderbus.transport.Cancellable;
import java.util.HashSet;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * Deletes the objects of deleted streams, on the first broker by id that is up. That one may not
 * reach the bucket, so the others join after a delay. A tombstone is final, so it is harmless if
 * two brokers do so at once.
 *
 * <p>An upload can arrive at any later time: it was queued, timed out, or came from an owner that
 * is cut off from the controllers. So the bucket is compared with each tombstone again and again,
 * at doubling intervals. All dropped tombstones share one such sweep.
 */
final class DeletedStreamCleaner {
  private record Sweep(int streamId, long dueNanos, Backoff backoff) {}

  private static final long MIN_SWEEP_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_SWEEP_INTERVAL_NANOS = TimeUnit.DAYS.toNanos(1);
  private static final int MAX_RUNNING_COUNT = 16;
  private static final long CONFIRMATION_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long JOIN_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final BrokerContext broker;
  private final TombstoneWriter tombstones;
  private final SortedSet<Integer> pendingStreamIds = new TreeSet<>();
  private final Map<Integer, Cancellable> runningDeletions = new TreeMap<>();
  private final Set<Integer> sweptStreamIds = new HashSet<>();
  private final Queue<Sweep> sweeps =
      new PriorityQueue<>((first, second) -> Long.signum(first.dueNanos - second.dueNanos));
  private boolean sweeping;

  // The sweep of all dropped tombstones.
  private Backoff scanBackoff = createBackoff();
  private long scanDueNanos;
  private boolean scanning;

  /** When the first pending deletion appeared, or one last ended. */
  private long progressNanos;

  DeletedStreamCleaner(BrokerContext broker) {
    this.broker = broker;
    this.tombstones = new TombstoneWriter(broker.archive());
    broker.eventLoop().scheduleRepeating(MIN_SWEEP_INTERVAL_NANOS, this::startDueSweep);
    broker
        .eventLoop()
        .scheduleRepeating(
            MIN_SWEEP_INTERVAL_NANOS,
            () -> {
              startDueDeletions();
              startDueScan();
            });
  }

  void handleMetadataUpdate(MetadataUpdate update) {
    for (StreamMetadata stream : update.streams()) {
      if (stream.isDeleted()
          && !stream.isObjectDeletionPending()
          && sweptStreamIds.add(stream.streamId())) {
        scheduleSweep(stream.streamId(), createBackoff());
      }
      if (stream.isObjectDeletionPending()) {
        addPendingStream(stream.streamId());
      } else if (pendingStreamIds.remove(stream.streamId())) {
        progressNanos = broker.eventLoop().getTimeNanos();
        runningDeletions.getOrDefault(stream.streamId(), Cancellable.NONE).cancel();
        runningDeletions.remove(stream.streamId());
      }
    }
    DroppedTombstones dropped = update.droppedTombstones();
    if (!dropped.isEmpty()) {
      sweptStreamIds.removeIf(dropped::containsId);
      sweeps.removeIf(sweep -> !sweptStreamIds.contains(sweep.streamId));
      scanBackoff = createBackoff();
      scanDueNanos = broker.eventLoop().getTimeNanos();
    }
    startDueDeletions();
  }

  private void addPendingStream(int streamId) {
    if (pendingStreamIds.isEmpty()) {
      progressNanos = broker.eventLoop().getTimeNanos();
    }
    if (pendingStreamIds.add(streamId)) {
      tombstones.storeTombstone(streamId);
    }
  }

  private void startDueDeletions() {
    if (!pendingStreamIds.isEmpty()
        && (broker.metadata().isFirstLiveBroker(broker.self())
            || broker.eventLoop().getTimeNanos() - progressNanos >= JOIN_DELAY_NANOS)) {
      pendingStreamIds.stream()
          .filter(streamId -> !runningDeletions.containsKey(streamId))
          .limit(MAX_RUNNING_COUNT - runningDeletions.size())
          .toList()
          .forEach(this::startDeletion);
    }
  }

  private void scheduleSweep(int streamId, Backoff backoff) {
    sweeps.add(
        new Sweep(streamId, broker.eventLoop().getTimeNanos() + backoff.increaseDelay(), backoff));
  }

  private void startDueSweep() {
    Sweep sweep = sweeps.peek();
    if (sweeping
        || sweep == null
        || broker.eventLoop().getTimeNanos() - sweep.dueNanos < 0
        || !broker.metadata().isFirstLiveBroker(broker.self())) {
      return;
    }
    sweeps.remove();
    sweeping = true;
    broker
        .archive()
        .sweepDeletedStream(
            sweep.streamId,
            () -> {
              sweeping = false;
              if (sweptStreamIds.contains(sweep.streamId)) {
                scheduleSweep(sweep.streamId, sweep.backoff);
              }
              startDueSweep();
            });
  }

  private void startDueScan() {
    DroppedTombstones dropped = broker.metadata().getDroppedTombstones();
    if (scanning
        || dropped.isEmpty()
        || broker.eventLoop().getTimeNanos() - scanDueNanos < 0
        || !broker.metadata().isFirstLiveBroker(broker.self())) {
      return;
    }
    scanning = true;
    broker
        .archive()
        .sweepDeletedStreams(
            dropped,
            () -> {
              scanning = false;
              scanDueNanos = broker.eventLoop().getTimeNanos() + scanBackoff.increaseDelay();
            });
  }

  private static Backoff createBackoff() {
    return new Backoff(MIN_SWEEP_INTERVAL_NANOS, MAX_SWEEP_INTERVAL_NANOS);
  }

  private void startDeletion(int streamId) {
    runningDeletions.put(
        streamId, broker.archive().deleteStream(streamId, () -> confirmDeletion(streamId)));
  }

  /** Repeats the confirmation until the metadata shows it. */
  private void confirmDeletion(int streamId) {
    runningDeletions.put(
        streamId,
        broker.eventLoop().schedule(CONFIRMATION_RETRY_NANOS, () -> confirmDeletion(streamId)));
    broker
        .controllers()
        .call(new ConfirmObjectDeletion(broker.metadata().getVersion(), streamId), _ -> {});
  }
}
