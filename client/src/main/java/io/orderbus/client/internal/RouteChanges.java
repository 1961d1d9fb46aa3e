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

  /** The metadata version of the latest lookup of any route. */
  private long lookupVersion;

  void addRoute(Route route) {
    routesByStreamId.put(route.getStreamId(), route);
  }

  void removeRoute(Route route) {
    routesByStreamId.remove(route.getStreamId(), route);
  }

  /** Returns whether {@code route} gets its stream's reports. */
  boolean containsRoute(Route route) {
    return route.equals(routesByStreamId.get(route.getStreamId()));
  }

  /** Returns whether a route of {@code metadataVersion} reflects all reports about brokers. */
  boolean hasCurrentBrokers(long metadataVersion) {
    return metadataVersion >= brokersVersion;
  }

  /** Returns whether a lookup has named the brokers after their latest reported change. */
  boolean knowsAllBrokers() {
    return hasCurrentBrokers(lookupVersion);
  }

  void recordLookup(long metadataVersion) {
    lookupVersion = Math.max(lookupVersion, metadataVersion);
  }

  /** Each cluster has metadata versions of its own. */
  void forgetVersions() {
    brokersVersion = 0;
    lookupVersion = 0;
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
