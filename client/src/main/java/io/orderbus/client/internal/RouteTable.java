package io.orderbus.client.internal;

import io.orderbus.client.ReaderPosition;
import io.orderbus.client.StreamHistory;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.Result;
import io.orderbus.transport.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** The routes of the streams that the client has used. */
final class RouteTable {
  /** A route that nothing has used for this long is dropped, at the latest twice as late. */
  private static final long EXPIRY_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final EventLoop eventLoop;
  private final RouteChanges changes;
  private final BrokerPool brokers;
  private final String zone;
  private final LongSupplier historyId;
  private final Map<String, Route> routes = new LinkedHashMap<>();
  private long lastSweepNanos;

  RouteTable(
      EventLoop eventLoop,
      BrokerPool brokers,
      RouteChanges changes,
      String zone,
      LongSupplier historyId) {
    this.eventLoop = eventLoop;
    this.brokers = brokers;
    this.changes = changes;
    this.lastSweepNanos = eventLoop.getTimeNanos();
    this.zone = zone;
    this.historyId = historyId;
  }

  /**
   * Passes the stream's route to {@code callback}, or fails {@code operation}. If the operation
   * then finds that stream deleted, it starts again, since the name may belong to a new one.
   */
  void resolveRoute(String streamName, Operation<?> operation, Consumer<Route> callback) {
    Consumer<Route> useRoute =
        route -> {
          operation.recoverFromDeletion(
              () -> {
                route.markDeleted();
                resolveRoute(streamName, operation, callback);
              });
          callback.accept(route);
        };
    Route cached = routes.get(streamName);
    long nowNanos = eventLoop.getTimeNanos();
    if (cached != null && cached.findEnd() == null && !cached.isOutdated(nowNanos)) {
      cached.refreshIfDue(nowNanos, null);
      useRoute.accept(cached);
    } else {
      lookUpRoute(streamName, /* allowsStale= */ false, operation, useRoute);
    }
  }

  /** Like {@link #resolveRoute}, but asks a broker even if the route is cached. */
  void lookUpRoute(
      String streamName, boolean allowsStale, Operation<?> operation, Consumer<Route> callback) {
    lookUpHistory(streamName, allowsStale, operation, (route, history) -> callback.accept(route));
  }

  /** Like {@link #lookUpRoute}, and also passes the history that the broker has reported. */
  void lookUpHistory(
      String streamName,
      boolean allowsStale,
      Operation<?> operation,
      BiConsumer<Route, StreamHistory> callback) {
    operation.call(
        brokers::getBrokers,
        new Command.LookupStream(streamName, zone, allowsStale),
        Result.StreamRoute.class,
        result -> {
          Route route = routes.get(streamName);
          if (route != null) {
            route.applyLookup(result);
          }
          if (route == null || route.findEnd() != null) {
            // A refresh ignores a stale result.
            var refresh = new Command.LookupStream(streamName, zone, /* allowsStale= */ true);
            route =
                new Route(eventLoop, brokers, changes, routes::size, historyId, refresh, result);
            Optional.ofNullable(routes.put(streamName, route)).ifPresent(changes::removeRoute);
            changes.addRoute(route);
          }
          var start =
              new ReaderPosition(
                  historyId.getAsLong(),
                  result.streamId(),
                  result.generation(),
                  result.startOffset());
          // A broker before schema version 6 sends no ids.
          callback.accept(
              route,
              result.generationIds().isEmpty()
                  ? new StreamHistory(start, result.resumedOffsets())
                  : new StreamHistory(start, result.resumedOffsets(), result.generationIds()));
        });
  }

  /** Call it when the client has moved to another cluster. */
  void forgetVersions() {
    changes.forgetVersions();
    routes.values().forEach(Route::forgetVersions);
  }

  /** Drops unused routes, whose number would lengthen the delays of every failover. */
  void handleTick(long nowNanos) {
    if (nowNanos - lastSweepNanos >= EXPIRY_NANOS) {
      lastSweepNanos = nowNanos;
      for (Route route : List.copyOf(routes.values())) {
        if (route.isUnusedFor(EXPIRY_NANOS, nowNanos)) {
          routes.remove(route.getStreamName());
          changes.removeRoute(route);
        }
      }
    }
  }

  void close() {
    routes.values().forEach(Route::cancelRefresh);
  }
}
