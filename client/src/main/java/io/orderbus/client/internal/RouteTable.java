package io.orderbus.client.internal;

import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.Result;
import io.orderbus.transport.EventLoop;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/** The routes of the streams that the client has used. */
final class RouteTable {
  private final EventLoop eventLoop;
  private final BrokerPool brokers;
  private final String zone;
  private final Map<String, Route> routes = new LinkedHashMap<>();

  RouteTable(EventLoop eventLoop, BrokerPool brokers, String zone) {
    this.eventLoop = eventLoop;
    this.brokers = brokers;
    this.zone = zone;
  }

  /** Passes the stream's route to {@code callback}, or fails {@code operation}. */
  void resolveRoute(String streamName, Operation<?> operation, Consumer<Route> callback) {
    Route cached = routes.get(streamName);
    if (cached != null) {
      cached.refreshIfDue(eventLoop.getTimeNanos(), null);
      callback.accept(cached);
      return;
    }
    Command.LookupStream lookup = new Command.LookupStream(streamName, zone);
    operation.call(
        brokers::getBrokers,
        lookup,
        Result.StreamRoute.class,
        result ->
            callback.accept(
                routes.computeIfAbsent(
                    streamName, unused -> new Route(eventLoop, brokers, lookup, result))));
  }

  void close() {
    routes.values().forEach(Route::cancelRefresh);
  }
}
