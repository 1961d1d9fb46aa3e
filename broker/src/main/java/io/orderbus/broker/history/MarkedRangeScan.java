package io.orderbus.broker.history;

import io.orderbus.archive.read.FindingMarkers;
import io.orderbus.archive.read.FindingMarkers.Marker;
import io.orderbus.archive.read.RangeCheck.Inconclusive;
import io.orderbus.archive.read.RangeCheck.Passed;
import io.orderbus.archive.read.RangeCheck.Unreadable;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Lets findings outlive their broker. Each cycle stores the markers that this broker's findings
 * lack, and checks the marked ranges of its streams that its findings do not cover.
 */
final class MarkedRangeScan {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final EventLoop loop;
  private final ClusterMetadata metadata;
  private final NodeInfo broker;
  private final UnreadableHistory history;
  private final FindingMarkers markers;

  /** Each causes one call of {@link #runNextStep}. */
  private final Queue<Runnable> steps = new ArrayDeque<>();

  MarkedRangeScan(
      EventLoop loop, ClusterMetadata metadata, NodeInfo broker, UnreadableHistory history) {
    this.loop = loop;
    this.metadata = metadata;
    this.broker = broker;
    this.history = history;
    this.markers = history.getMarkers();
  }

  void scheduleCycle() {
    loop.schedule(INTERVAL_NANOS, this::startCycle);
  }

  private void startCycle() {
    if (metadata.getStreams().stream()
            .anyMatch(stream -> stream.isOwnedBy(broker) && stream.offloadedIndex() > 0)
        || !metadata.getDeletedStreams().isEmpty()
        || !history.listFindings().isEmpty()) {
      markers.listMarkers(this::planSteps, this::scheduleCycle);
    } else {
      scheduleCycle();
    }
  }

  private void planSteps(List<Marker> stored) {
    List<Marker> found = history.listFindings();
    for (Marker marker : found) {
      if (stored.stream().noneMatch(other -> other.hasSuffix(marker))) {
        steps.add(() -> markers.storeMarker(marker, this::runNextStep, this::runNextStep));
      }
    }
    for (Marker marker : stored) {
      if (found.stream().noneMatch(other -> other.hasSuffix(marker))) {
        steps.add(() -> checkRange(marker, marker.start()));
      }
    }
    runNextStep();
  }

  private void runNextStep() {
    if (steps.isEmpty()) {
      scheduleCycle();
    } else {
      loop.execute(steps.remove());
    }
  }

  private void checkRange(Marker marker, LogPosition position) {
    if (metadata.findDeletedStream(marker.streamId()).isPresent()) {
      deleteMarker(marker);
      return;
    }
    StreamMetadata stream = metadata.findStream(marker.streamId()).orElse(null);
    if (stream == null || !stream.isOwnedBy(broker)) {
      runNextStep();
      return;
    }
    LogPosition start = UnreadableHistory.skipExpiredEntries(stream, position);
    if (start.index() >= marker.endIndex()) {
      deleteMarker(marker);
    } else if (!start.isWithin(stream.offloadedIndex(), stream.offloadedOffset())) {
      runNextStep();
    } else {
      history.checkRange(
          stream,
          start,
          marker.depth(),
          outcome -> {
            switch (outcome) {
              case Passed passed -> checkRange(marker, passed.end());
              case Unreadable found -> replaceMarker(marker, found);
              case Inconclusive _ -> runNextStep();
            }
          });
    }
  }

  /** If {@code found} ends before {@code marker}, the unchecked rest gets a marker of its own. */
  private void replaceMarker(Marker marker, Unreadable found) {
    Marker current = Marker.of(marker.streamId(), found);
    if (found.range().isInverted()) {
      deleteMarker(marker);
    } else if (current.endIndex() < marker.endIndex()) {
      var remainder =
          new Marker(marker.streamId(), found.range().end(), marker.endIndex(), marker.depth());
      markers.storeMarker(
          current,
          () -> markers.storeMarker(remainder, () -> deleteMarker(marker), this::runNextStep),
          this::runNextStep);
    } else if (current.hasSuffix(marker)) {
      runNextStep();
    } else {
      markers.storeMarker(current, () -> deleteMarker(marker), this::runNextStep);
    }
  }

  private void deleteMarker(Marker marker) {
    markers.deleteMarker(marker, this::runNextStep);
  }
}
