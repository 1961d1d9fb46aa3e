package io.orderbus.client.internal;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Ranks the links of one reader's subscriptions. Its lag decides their {@link TrafficClass}, and a
 * spread reader starts with its route's reader broker.
 */
final class ReaderLinks {
  /**
   * A reader is behind once it lacks this many prefetch windows. A window holds 400 ms, so a reader
   * that has just reached the last reported end is below that.
   */
  private static final int MAX_TAIL_LAG_WINDOWS = 2;

  private final Route route;
  private TrafficClass trafficClass;
  private boolean hasReachedTail;
  private boolean spread;

  ReaderLinks(Route route, boolean startsAtEnd) {
    this.route = route;
    this.hasReachedTail = startsAtEnd;
    this.trafficClass = startsAtEnd ? TrafficClass.TAIL_READS : TrafficClass.CATCH_UP_READS;
  }

  boolean hasReachedTail() {
    return hasReachedTail;
  }

  /**
   * Takes the estimated {@code lagBytes} of a reader whose broker has reported the stream's end.
   */
  void updateTrafficClass(double lagBytes, int windowBytes) {
    if (lagBytes <= 0) {
      hasReachedTail = true;
      trafficClass = TrafficClass.TAIL_READS;
    } else if (lagBytes > (double) MAX_TAIL_LAG_WINDOWS * windowBytes) {
      trafficClass = TrafficClass.CATCH_UP_READS;
    }
  }

  boolean isSpread() {
    return spread;
  }

  void setSpread(boolean newSpread) {
    spread = newSpread;
  }

  /**
   * Returns the links of the current class, best first. A {@code selected} link of the previous
   * class follows its replacement, and so stays in use until that is available.
   */
  List<BrokerLink> getLinks(@Nullable BrokerLink selected) {
    List<BrokerLink> links = route.getLinks(trafficClass);
    BrokerLink readerBroker = spread ? route.findReaderBroker() : null;
    if (readerBroker != null && !readerBroker.hasSameBroker(links.get(0))) {
      links = new ArrayList<>(links);
      links.remove(readerBroker.getLink(trafficClass));
      links.add(0, readerBroker.getLink(trafficClass));
    }
    if (selected == null || selected.getTrafficClass() == trafficClass) {
      return links;
    }
    List<BrokerLink> merged = new ArrayList<>(links);
    merged.add(links.indexOf(selected.getLink(trafficClass)) + 1, selected);
    return merged;
  }
}
