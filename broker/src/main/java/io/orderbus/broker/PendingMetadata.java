package io.orderbus.broker;

import io.orderbus.broker.role.SliceBudget;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Passes changed metadata to the streams, to a few in each iteration. At a zone's loss, one update
 * can start thousands of takeovers. A broker that handled them at once would miss its heartbeats,
 * and lose its streams in turn. For a stream, the wait is like a delay of the update.
 */
final class PendingMetadata {
  private static final int MIN_STREAMS_PER_SLICE = 32;

  private final EventLoop eventLoop;
  private final Consumer<StreamMetadata> onStream;
  private final SequencedMap<Integer, StreamMetadata> streamsById = new LinkedHashMap<>();
  private final SliceBudget budget;
  private boolean nextSliceScheduled;

  PendingMetadata(EventLoop eventLoop, Consumer<StreamMetadata> onStream) {
    this.eventLoop = eventLoop;
    this.onStream = onStream;
    this.budget = new SliceBudget(eventLoop, MIN_STREAMS_PER_SLICE);
  }

  /**
   * Adds {@code streams} in the order of their changes: the controllers assign busy ones first. A
   * stream that {@code isNeeded} rejects is dropped, with any earlier change of it.
   */
  void addStreams(List<StreamMetadata> streams, Predicate<StreamMetadata> isNeeded) {
    List<StreamMetadata> neededStreams = new ArrayList<>();
    for (StreamMetadata stream : streams) {
      if (isNeeded.test(stream)) {
        neededStreams.add(stream);
      } else {
        streamsById.remove(stream.streamId());
      }
    }
    neededStreams.sort(Comparator.comparingLong(StreamMetadata::version));
    neededStreams.forEach(stream -> streamsById.put(stream.streamId(), stream));
    passStreams();
  }

  private void passStreams() {
    if (streamsById.isEmpty()) {
      return;
    }
    while (!streamsById.isEmpty() && budget.tryTakeItem()) {
      onStream.accept(streamsById.pollFirstEntry().getValue());
    }
    if (!nextSliceScheduled) {
      nextSliceScheduled = true;
      eventLoop.execute(this::startNextSlice);
    }
  }

  private void startNextSlice() {
    nextSliceScheduled = false;
    budget.endSlice();
    passStreams();
  }
}
