package io.orderbus.broker.primary;

import io.orderbus.protocol.Address;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.FeedMessage.FeedClock;
import io.orderbus.protocol.message.FeedMessage.FeedEnded;
import io.orderbus.protocol.message.FeedMessage.FeedEntry;
import io.orderbus.protocol.message.FeedMessage.FeedStatus;
import io.orderbus.protocol.message.FeedMessage.GrantFeedCredit;
import io.orderbus.protocol.message.FeedMessage.StartFeed;
import io.orderbus.protocol.message.FeedMessage.StopFeed;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.ExpectedPeer;
import io.orderbus.transport.Link;
import io.orderbus.transport.Network;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A link to one broker of the primary, with its feeds and their shared credit. */
final class PrimaryLink implements Link.Listener {
  private static final int GRANTS_PER_WINDOW = 8;

  private final Link link;
  private final int windowBytes;
  private final Map<Integer, Feed> feedsById = new LinkedHashMap<>();

  private int nextFeedId;
  private int releasedBytes;
  private long clockMicros;

  /**
   * Starts to connect to {@code expectedPeer}, or to any broker if that is null.
   *
   * @param windowBytes bounds the entries that are in flight or not committed in this cluster
   */
  PrimaryLink(
      EventLoop eventLoop,
      Network network,
      Address address,
      @Nullable ExpectedPeer expectedPeer,
      int windowBytes) {
    this.link = new Link(eventLoop, network, address, expectedPeer, this);
    this.windowBytes = windowBytes;
  }

  Link getLink() {
    return link;
  }

  /** Returns the last {@link FeedClock} of the current feeds, or 0. */
  long getClockMicros() {
    return clockMicros;
  }

  Collection<Feed> getFeeds() {
    return feedsById.values();
  }

  /** Starts a feed now, or once the link is connected. */
  Feed startFeed(
      StreamMetadata stream, LogPosition start, int featureLevel, Feed.Listener listener) {
    var request =
        new StartFeed(nextFeedId++, stream.streamId(), stream.epoch(), start, featureLevel);
    Feed feed = new Feed(this, request, listener);
    feedsById.put(request.feedId(), feed);
    link.send(request);
    return feed;
  }

  void stopFeed(int feedId) {
    if (feedsById.remove(feedId) != null) {
      link.send(new StopFeed(feedId));
    }
    if (feedsById.isEmpty()) {
      clockMicros = 0;
    }
  }

  void releaseBytes(int byteCount) {
    releasedBytes += byteCount;
    if (releasedBytes >= windowBytes / GRANTS_PER_WINDOW) {
      link.send(new GrantFeedCredit(releasedBytes));
      releasedBytes = 0;
    }
  }

  void close() {
    link.close();
    handleDisconnect("the broker has left the primary, or has a new address");
  }

  @Override
  public void handleConnect() {
    link.markRemote();
    releasedBytes = 0;
    link.send(new GrantFeedCredit(windowBytes));
    feedsById.values().forEach(feed -> link.send(feed.getRequest()));
  }

  @Override
  public void handleMessage(Message message) {
    switch (message) {
      case FeedEntry(int feedId, Entry entry) -> {
        Feed feed = feedsById.get(feedId);
        if (feed == null) {
          releaseBytes(entry.getLength());
        } else {
          feed.handleEntry(entry.verify());
        }
      }
      case FeedStatus(int feedId, LogPosition end) ->
          findFeed(feedId).ifPresent(feed -> feed.handleStatus(end));
      case FeedEnded(int feedId, String cause) ->
          findFeed(feedId).ifPresent(feed -> feed.end(cause));
      case FeedClock(long timeMicros) -> clockMicros = feedsById.isEmpty() ? 0 : timeMicros;
      default -> throw MalformedDataException.createUnexpected(message);
    }
  }

  @Override
  public void handleDisconnect(String reason) {
    List.copyOf(feedsById.values()).forEach(feed -> feed.end(link.getAddress() + ": " + reason));
  }

  private Optional<Feed> findFeed(int feedId) {
    return Optional.ofNullable(feedsById.get(feedId));
  }
}
