package io.orderbus.broker.primary;

import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.FeedMessage.StartFeed;
import io.orderbus.transport.Link;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;

/** The receiving end of one stream's entries, from one owner in the primary and one connection. */
public final class Feed {
  /** Receives the events of a feed. None follows {@link #close}. */
  public interface Listener {
    /** Handles the next entry, which is verified and valid during the call. */
    void handleEntry(Entry entry);

    /** The primary has committed the entries before {@code end}. */
    void handleStatus(LogPosition end);

    /** The feed delivers nothing more, and is closed after this call. */
    void handleEnd(String cause);
  }

  private record Charge(long index, int byteCount) {}

  private final PrimaryLink link;
  private final StartFeed request;
  private final Listener listener;

  /** The delivered entries that still use the link's credit. */
  private final Queue<Charge> charges = new ArrayDeque<>();

  Feed(PrimaryLink link, StartFeed request, Listener listener) {
    this.link = link;
    this.request = request;
    this.listener = listener;
  }

  public StartFeed getRequest() {
    return request;
  }

  /** Returns the primary's cluster time at which the last status was still true, or 0. */
  public long getClockMicros() {
    return link.getClockMicros();
  }

  /** Returns why the feed waits for its connection, if it does. */
  public Optional<String> findDisconnectReason() {
    Link connection = link.getLink();
    return connection.isConnected()
        ? Optional.empty()
        : Optional.of(connection.getAddress() + ": " + connection.getDisconnectReason());
  }

  /** Returns the credit of the entries up to {@code commitIndex}. */
  public void releaseEntries(long commitIndex) {
    while (!charges.isEmpty() && charges.element().index <= commitIndex) {
      link.releaseBytes(charges.remove().byteCount);
    }
  }

  public void close() {
    link.stopFeed(request.feedId());
    releaseEntries(Long.MAX_VALUE);
  }

  void handleEntry(Entry entry) {
    charges.add(new Charge(entry.getIndex(), entry.getLength()));
    listener.handleEntry(entry);
  }

  void handleStatus(LogPosition end) {
    listener.handleStatus(end);
  }

  void end(String cause) {
    listener.handleEnd(cause);
    close();
  }
}
