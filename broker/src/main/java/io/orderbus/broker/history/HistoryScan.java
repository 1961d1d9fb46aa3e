package io.orderbus.broker.history;

import io.orderbus.archive.read.RangeCheck.Depth;
import io.orderbus.archive.read.RangeCheck.Inconclusive;
import io.orderbus.archive.read.RangeCheck.Passed;
import io.orderbus.archive.read.RangeCheck.Unreadable;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Checks the retained objects of the broker's streams in an endless cycle. The streams take turns,
 * with one check at a time, so the rate depends neither on their number nor on their size.
 */
public final class HistoryScan {
  /** For one page of keys. */
  private static final long KEYS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** For one object, which is about 1 MiB/s. */
  private static final long CONTENT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(4);

  private final EventLoop loop;
  private final ClusterMetadata metadata;
  private final NodeInfo broker;
  private final UnreadableHistory history;
  private final Depth depth;
  private final Map<Integer, LogPosition> positionsByStreamId = new HashMap<>();
  private int lastStreamId;

  private HistoryScan(
      EventLoop loop,
      ClusterMetadata metadata,
      NodeInfo broker,
      UnreadableHistory history,
      Depth depth) {
    this.loop = loop;
    this.metadata = metadata;
    this.broker = broker;
    this.history = history;
    this.depth = depth;
  }

  /**
   * Starts a scan of the marked ranges, and one of each depth, over the streams that {@code broker}
   * owns.
   */
  public static void startScans(
      EventLoop loop, ClusterMetadata metadata, NodeInfo broker, UnreadableHistory history) {
    new MarkedRangeScan(loop, metadata, broker, history).scheduleCycle();
    for (Depth depth : Depth.values()) {
      new HistoryScan(loop, metadata, broker, history, depth).scheduleCheck();
    }
  }

  private void scheduleCheck() {
    loop.schedule(
        depth == Depth.KEYS ? KEYS_INTERVAL_NANOS : CONTENT_INTERVAL_NANOS, this::checkNextStream);
  }

  private void checkNextStream() {
    metadata
        .findNextStream(
            lastStreamId, stream -> stream.offloadedIndex() > 0 && stream.isOwnedBy(broker))
        .ifPresentOrElse(this::checkStream, this::scheduleCheck);
  }

  private void checkStream(StreamMetadata stream) {
    lastStreamId = stream.streamId();
    LogPosition position =
        positionsByStreamId.computeIfAbsent(lastStreamId, _ -> chooseFirstPosition(stream));
    LogPosition start =
        position.isWithin(stream.offloadedIndex(), stream.offloadedOffset())
            ? UnreadableHistory.skipExpiredEntries(stream, position)
            : stream.getRetainedStart();
    history.checkRange(
        stream,
        start,
        depth,
        outcome -> {
          positionsByStreamId.put(
              stream.streamId(),
              switch (outcome) {
                case Passed passed -> passed.end();
                case Unreadable found -> found.range().end();
                case Inconclusive _ -> start;
              });
          scheduleCheck();
        });
  }

  /**
   * A cycle over the content can outlast the broker's run, so each run starts at a random offset.
   */
  private LogPosition chooseFirstPosition(StreamMetadata stream) {
    LogPosition start = stream.getRetainedStart();
    return depth == Depth.CONTENT && start.offset() < stream.offloadedOffset()
        ? LogPosition.atOffset(loop.getRandom().nextLong(start.offset(), stream.offloadedOffset()))
        : start;
  }
}
