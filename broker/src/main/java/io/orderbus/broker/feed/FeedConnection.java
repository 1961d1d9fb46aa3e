package io.orderbus.broker.feed;

import io.orderbus.broker.log.StreamLog;
import io.orderbus.broker.read.LogCursor;
import io.orderbus.broker.role.BrokerContext;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.node.background.WorkClass;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.FeedMessage;
import io.orderbus.protocol.message.FeedMessage.FeedClock;
import io.orderbus.protocol.message.FeedMessage.FeedEnded;
import io.orderbus.protocol.message.FeedMessage.FeedEntry;
import io.orderbus.protocol.message.FeedMessage.FeedStatus;
import io.orderbus.protocol.message.FeedMessage.GrantFeedCredit;
import io.orderbus.protocol.message.FeedMessage.StartFeed;
import io.orderbus.protocol.message.FeedMessage.StopFeed;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.Connection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;

/**
 * The feeds of one connection. A commit only marks its feed as due, and a timer sends the entries,
 * so the append path waits for nothing. Each feed reads like any reader, within the budget of
 * background work.
 */
final class FeedConnection {
  private static final long FLUSH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int FLUSHES_PER_CLOCK = 10;

  private final BrokerContext broker;
  private final Connection connection;
  private final IntFunction<Optional<StreamContext>> servedStreams;
  private final Map<Integer, Feed> feedsById = new HashMap<>();
  private final Map<Integer, Feed> feedsByStreamId = new HashMap<>();

  /** The feeds whose stream has committed since their last status. */
  private final SequencedSet<Feed> dueFeeds = new LinkedHashSet<>();

  /** The feeds that wait for credit or for the socket, in the order of their turns. */
  private final SequencedSet<Feed> blockedFeeds = new LinkedHashSet<>();

  private Cancellable flushTimer = Cancellable.NONE;
  private long creditBytes;
  private int idleFlushCount;

  FeedConnection(
      BrokerContext broker,
      Connection connection,
      IntFunction<Optional<StreamContext>> servedStreams) {
    this.broker = broker;
    this.connection = connection;
    this.servedStreams = servedStreams;
    connection.markRemote();
  }

  void handleMessage(FeedMessage message) {
    switch (message) {
      case GrantFeedCredit grant -> {
        creditBytes += grant.creditBytes();
        resumeBlockedFeeds();
      }
      case StartFeed start -> startFeed(start);
      case StopFeed stop ->
          Optional.ofNullable(feedsById.get(stop.feedId())).ifPresent(Feed::close);
      case FeedEntry _, FeedStatus _, FeedClock _, FeedEnded _ ->
          throw MalformedDataException.createUnexpected(message);
    }
  }

  void resumeBlockedFeeds() {
    while (!blockedFeeds.isEmpty() && canSend()) {
      blockedFeeds.removeFirst().cursor.resume();
    }
  }

  void endOutdatedFeed(StreamMetadata stream) {
    Feed feed = feedsByStreamId.get(stream.streamId());
    if (feed != null && feed.request.epoch() != stream.epoch()) {
      feed.end("the stream has a new owner");
    }
  }

  void close() {
    List.copyOf(feedsById.values()).forEach(Feed::close);
  }

  private void startFeed(StartFeed request) {
    if (feedsById.containsKey(request.feedId())
        || feedsByStreamId.containsKey(request.streamId())) {
      throw new MalformedDataException(
          "feedId=%d or streamId=%d has a feed already"
              .formatted(request.feedId(), request.streamId()));
    }
    StreamContext stream = servedStreams.apply(request.streamId()).orElse(null);
    if (stream == null
        || stream.getMetadata().epoch() != request.epoch()
        || !stream.isEpochCurrent()) {
      connection.send(
          new FeedEnded(
              request.feedId(),
              "broker %s does not serve the stream".formatted(broker.self().nodeId())));
      return;
    }
    if (feedsById.isEmpty()) {
      flushTimer = broker.eventLoop().scheduleRepeating(FLUSH_INTERVAL_NANOS, this::flushFeeds);
    }
    Feed feed = new Feed(stream, request);
    feedsById.put(request.feedId(), feed);
    feedsByStreamId.put(request.streamId(), feed);
    dueFeeds.add(feed);
  }

  private void flushFeeds() {
    if (!connection.isWritable() || (dueFeeds.isEmpty() && ++idleFlushCount < FLUSHES_PER_CLOCK)) {
      return;
    }
    idleFlushCount = 0;
    long timeMicros = broker.controllers().getClock().getTimeMicros();
    while (!dueFeeds.isEmpty()) {
      dueFeeds.removeFirst().flush();
    }
    connection.send(new FeedClock(timeMicros));
  }

  private boolean canSend() {
    return creditBytes > 0 && connection.isWritable();
  }

  private final class Feed implements LogCursor.Visitor {
    final StartFeed request;
    final StreamLog log;
    final LogCursor cursor;
    final Runnable commitListener = () -> dueFeeds.add(this);

    Feed(StreamContext stream, StartFeed request) {
      this.request = request;
      this.log = stream.log();
      this.cursor =
          stream
              .reader()
              .openCursor(
                  WorkClass.CATCH_UP,
                  request.start(),
                  this,
                  () -> end("the next entry has expired"),
                  range -> end(range.describe(stream.getMetadata().name())));
    }

    @Override
    public boolean prepareVisit() {
      if (exceedsStandbyLevel()) {
        // The next flush ends the feed.
        dueFeeds.add(this);
        return false;
      }
      if (!canSend()) {
        blockedFeeds.add(this);
        return false;
      }
      return true;
    }

    @Override
    public boolean visit(Entry entry) {
      connection.send(new FeedEntry(request.feedId(), entry));
      creditBytes -= entry.getLength();
      return true;
    }

    void flush() {
      if (exceedsStandbyLevel()) {
        end(
            "the primary has feature level %d, and the standby only level %d. Upgrade the standby, and run there: orderbus cluster finalize-upgrade"
                .formatted(broker.metadata().getFeatureLevel(), getStandbyLevel()));
        return;
      }
      log.addNextCommitListener(commitListener);
      connection.send(
          new FeedStatus(
              request.feedId(), new LogPosition(log.getCommitIndex() + 1, log.getCommitOffset())));
      cursor.resume();
    }

    /**
     * The standby stores entries unchanged, so its level must permit all that this cluster writes.
     */
    boolean exceedsStandbyLevel() {
      return broker.metadata().getFeatureLevel() > getStandbyLevel();
    }

    /** An earlier release sends no level, which is at most its wire version. */
    int getStandbyLevel() {
      return request.featureLevel() == 0 ? connection.getWireVersion() : request.featureLevel();
    }

    void end(String cause) {
      close();
      connection.send(new FeedEnded(request.feedId(), cause));
    }

    void close() {
      cursor.cancel();
      log.removeNextCommitListener(commitListener);
      feedsById.remove(request.feedId());
      feedsByStreamId.remove(request.streamId());
      dueFeeds.remove(this);
      blockedFeeds.remove(this);
      if (feedsById.isEmpty()) {
        flushTimer.cancel();
      }
    }
  }
}
