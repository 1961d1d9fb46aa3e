package io.orderbus.broker.snapshot;

import io.orderbus.archive.SnapshotObjects.Marker;
import io.orderbus.broker.role.BrokerContext;
import io.orderbus.protocol.metadata.Snapshot;
import io.orderbus.protocol.metadata.StreamAttribute.Snapshots;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Stores the markers of the streams that this broker owns. The broker that executes a commit or a
 * deletion stores its marker too, but can fail after the controllers' decision.
 */
final class MarkerWriter {
  private record MarkedSnapshot(int streamId, Marker marker, Snapshot snapshot) {
    MarkerSeries getSeries() {
      return new MarkerSeries(streamId, marker, snapshot.getProducerName());
    }
  }

  /** The markers of which a restore needs only the one with the highest snapshot id. */
  private record MarkerSeries(int streamId, Marker marker, String producerName) {}

  private static final Duration INTERVAL = Duration.ofSeconds(5);

  private final BrokerContext broker;
  private final Map<MarkerSeries, Long> storedIds = new HashMap<>();
  private boolean isStoring;

  MarkerWriter(BrokerContext broker) {
    this.broker = broker;
  }

  void startTimer() {
    broker.eventLoop().scheduleRepeating(INTERVAL.toNanos(), this::storeMarkers);
  }

  /**
   * Returns whether each committed snapshot of {@code snapshots} has its marker. Until then, a
   * restore needs the one that it has replaced.
   */
  boolean hasCommitMarkers(int streamId, Snapshots snapshots) {
    return snapshots.committed().stream()
        .allMatch(snapshot -> isStored(new MarkedSnapshot(streamId, Marker.COMMIT, snapshot)));
  }

  private void storeMarkers() {
    List<MarkedSnapshot> required =
        broker.metadata().getStreams().stream()
            .filter(
                stream ->
                    stream.isOwnedBy(broker.self()) && stream.getSnapshots().lastSnapshotId() > 0)
            .flatMap(MarkerWriter::listMarkers)
            .toList();
    storedIds
        .keySet()
        .retainAll(required.stream().map(MarkedSnapshot::getSeries).collect(Collectors.toSet()));
    if (!isStoring) {
      storeNextMarker(required.stream().filter(marked -> !isStored(marked)).toList().iterator());
    }
  }

  /** One put at a time, so that a takeover of many streams does not delay their offload. */
  private void storeNextMarker(Iterator<MarkedSnapshot> remaining) {
    isStoring = remaining.hasNext();
    if (isStoring) {
      MarkedSnapshot marked = remaining.next();
      Runnable onStored =
          () -> {
            storedIds.merge(marked.getSeries(), marked.snapshot().getId(), Math::max);
            storeNextMarker(remaining);
          };
      broker
          .archive()
          .getSnapshots()
          .storeMarker(
              marked.marker(),
              marked.streamId(),
              marked.snapshot(),
              onStored,
              _ -> storeNextMarker(remaining));
    }
  }

  private boolean isStored(MarkedSnapshot marked) {
    return storedIds.getOrDefault(marked.getSeries(), 0L) >= marked.snapshot().getId();
  }

  private static Stream<MarkedSnapshot> listMarkers(StreamMetadata stream) {
    List<Snapshot> committed = stream.getSnapshots().committed();
    List<String> producerNames = committed.stream().map(Snapshot::getProducerName).toList();
    return Stream.concat(
        committed.stream()
            .map(snapshot -> new MarkedSnapshot(stream.streamId(), Marker.COMMIT, snapshot)),
        stream.getRemovedSnapshots().recent().stream()
            .filter(snapshot -> !producerNames.contains(snapshot.getProducerName()))
            .map(snapshot -> new MarkedSnapshot(stream.streamId(), Marker.DELETION, snapshot)));
  }
}
