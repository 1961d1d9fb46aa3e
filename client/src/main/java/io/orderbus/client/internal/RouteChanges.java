package io.orderbus.client.internal;

import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.orderbus.protocol.message.ClientMessage.BrokersChanged;
import io.orderbus.protocol.message.ClientMessage.RouteChanged;

/** Passes the brokers' reports of changes to the routes that they outdate. */
final class RouteChanges {
  private final IntObjectMap<Route> routesByStreamId = new IntObjectHashMap<>();

  /** The metadata version of the latest reported change of a broker. */
  private long brokersVersion;

  void addRoute(Route route) {
    routesByStreamId.put(route.getStreamId(), route);
  }

  void removeRoute(Route route) {
    routesByStreamId.remove(route.getStreamId(), route);
  }

  /** Returns whether {@code route} gets its stream's reports, and reflects those about brokers. */
  boolean isCurrent(Route route, long metadataVersion) {
    return metadataVersion >= brokersVersion
        && route.equals(routesByStreamId.get(route.getStreamId()));
  }

  /** Each cluster has metadata versions of its own. */
  void forgetVersions() {
    brokersVersion = 0;
  }

  void handleRouteChange(RouteChanged change) {
    Route route = routesByStreamId.get(change.streamId());
    if (route != null) {
      route.handleChange(change.metadataVersion());
    }
  }

  void handleBrokersChange(BrokersChanged change) {
    brokersVersion = Math.max(brokersVersion, change.metadataVersion());
  }
}
