package io.orderbus.client.internal;

import io.orderbus.client.OrderbusException.Code;
import io.orderbus.client.internal.write.TransmittedWrites;
import io.orderbus.protocol.message.ClientMessage.AttachProducer;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.EventLoop;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The brokers of one stream, best first. It is refreshed only while something uses it. While a
 * broker serves the stream, that one reports each change, so the route needs no periodic lookup.
 */
final class Route {
  /** Why the stream's producers and readers cannot continue. */
  record End(Code code, String message) {}

  private static final long REFRESH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long STALE_REFRESH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long REFRESH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int ROUTES_PER_DELAY_FACTOR = 200;
  private static final int MAX_DELAY_FACTOR = 5;

  private final EventLoop eventLoop;
  private final BrokerPool pool;
  private final RouteChanges changes;
  private final IntSupplier routeCount;
  private final LongSupplier currentHistoryId;
  private final long historyId;
  private final Command.LookupStream lookup;
  private final int streamId;
  private final int generation;
  private final Map<TrafficClass, List<BrokerLink>> linksByClass =
      new EnumMap<>(TrafficClass.class);
  private List<BrokerLink> brokers;
  private List<BrokerLink> readerBrokers;
  private @Nullable Cancellable refresh;
  private long lastRefreshNanos;
  private long lastLookupNanos;
  private long lastUseNanos;
  private long metadataVersion;

  /** The version of the latest change that a broker has reported for this stream. */
  private long changedVersion;

  private int changeCount;

  /** Whether a session may have started since the last lookup, and so have missed a change. */
  private boolean needsLookup;

  private boolean stale;
  private long staleNanos;
  private @Nullable End end;

  Route(
      EventLoop eventLoop,
      BrokerPool pool,
      RouteChanges changes,
      IntSupplier routeCount,
      LongSupplier currentHistoryId,
      Command.LookupStream lookup,
      Result.StreamRoute result) {
    this.eventLoop = eventLoop;
    this.pool = pool;
    this.changes = changes;
    this.metadataVersion = result.metadataVersion();
    this.lastUseNanos = eventLoop.getTimeNanos();
    this.routeCount = routeCount;
    this.currentHistoryId = currentHistoryId;
    this.historyId = currentHistoryId.getAsLong();
    this.lookup = lookup;
    this.streamId = result.streamId();
    this.generation = result.generation();
    this.brokers = pool.rankBrokers(result.brokers());
    this.readerBrokers = pool.listReaderBrokers(result);
    this.lastLookupNanos = eventLoop.getTimeNanos();
    // The jitter spreads the refreshes of streams that were opened together.
    this.lastRefreshNanos =
        eventLoop.getTimeNanos() - eventLoop.getRandom().nextLong(REFRESH_INTERVAL_NANOS / 2);
  }

  String getStreamName() {
    return lookup.name();
  }

  int getStreamId() {
    return streamId;
  }

  int getGeneration() {
    return generation;
  }

  List<BrokerLink> getBrokers() {
    return brokers;
  }

  /** Returns the links of {@link #getBrokers} for {@code trafficClass}. */
  List<BrokerLink> getLinks(TrafficClass trafficClass) {
    List<BrokerLink> links = linksByClass.get(trafficClass);
    if (links == null) {
      links = brokers.stream().map(broker -> broker.getLink(trafficClass)).toList();
      linksByClass.put(trafficClass, BrokerPool.connectPreferred(links));
    }
    return links;
  }

  /**
   * Returns the broker that this client prefers if the stream has many readers. The weights spread
   * the clients evenly, and the loss of one broker moves only its own.
   */
  @Nullable BrokerLink findReaderBroker() {
    return readerBrokers.stream()
        .max(Comparator.comparingLong(BrokerLink::getRandomWeight))
        .orElse(null);
  }

  /** Returns the message that starts a session for the epoch of {@code writes}. */
  AttachProducer createAttachment(String producerName, TransmittedWrites writes) {
    return new AttachProducer(
        streamId, generation, producerName, writes.getProducerEpoch(), writes.getAckedSequence());
  }

  /** Returns null while the stream continues. */
  @Nullable End findEnd() {
    if (end == null && historyId != currentHistoryId.getAsLong()) {
      end =
          new End(
              Code.DATA_LOST,
              "stream \"%s\" continues after a promotion, a failback or a standby's accepted loss, so its offsets can name other records"
                  .formatted(lookup.name()));
    }
    return end;
  }

  void markDeleted() {
    end = new End(Code.STREAM_NOT_FOUND, "stream \"%s\" was deleted".formatted(lookup.name()));
  }

  /** Makes a refresh due, at a cluster that has other brokers and metadata versions. */
  void forgetVersions() {
    metadataVersion = 0;
    changedVersion = 0;
    changeCount++;
    lastRefreshNanos = eventLoop.getTimeNanos() - MAX_DELAY_FACTOR * REFRESH_INTERVAL_NANOS;
    markStale();
  }

  /** Takes the result of a lookup. One from a broker with older metadata is ignored. */
  void applyLookup(Result result) {
    if (result instanceof Result.StreamRoute route) {
      if (route.streamId() > streamId) {
        markDeleted();
      } else if (route.streamId() == streamId && route.generation() > generation) {
        end =
            new End(
                Code.DATA_LOST,
                "stream \"%s\" was restored, or an operator has accepted a loss of its records, as a promotion or a failback does"
                    .formatted(lookup.name()));
      } else if (route.streamId() == streamId) {
        brokers = pool.rankBrokers(route.brokers());
        readerBrokers = pool.listReaderBrokers(route);
        linksByClass.clear();
        metadataVersion = route.metadataVersion();
        changes.recordLookup(metadataVersion);
        lastLookupNanos = eventLoop.getTimeNanos();
      }
    } else if (result instanceof Result.Failure failure
        && failure.code() == ErrorCode.STREAM_NOT_FOUND) {
      markDeleted();
    }
  }

  /**
   * Returns the factor on the delays before a refresh, and before a session on a further broker. It
   * grows with the client's streams: hundreds fail over together, which takes longer, and their
   * requests would slow that down.
   */
  int getDelayFactor() {
    return Math.min(1 + routeCount.getAsInt() / ROUTES_PER_DELAY_FACTOR, MAX_DELAY_FACTOR);
  }

  /** Returns whether nothing has kept this route current, so its generation may have ended. */
  boolean isOutdated(long nowNanos) {
    long maxAgeNanos = getDelayFactor() * REFRESH_INTERVAL_NANOS + REFRESH_TIMEOUT_NANOS;
    return nowNanos - lastLookupNanos > maxAgeNanos;
  }

  boolean isUnusedFor(long durationNanos, long nowNanos) {
    return nowNanos - lastUseNanos >= durationNanos;
  }

  /** Handles a broker's report of a new owner or generation, or of the deletion. */
  void handleChange(long newVersion) {
    if (newVersion > changedVersion) {
      changedVersion = newVersion;
      changeCount++;
      markStale();
    }
  }

  /** Returns the number of those reports. */
  int getChangeCount() {
    return changeCount;
  }

  boolean isStale() {
    return stale || refresh != null;
  }

  /**
   * Like {@link #refreshIfDue}, for a user that needs no newer ranking while {@code servingBroker}
   * serves it. After a change of a broker, one route of the client suffices to learn its address.
   */
  void refreshIfStreamChanged(long nowNanos, BrokerLink servingBroker) {
    if (!stale && hasCurrentStream() && changes.knowsAllBrokers()) {
      lastUseNanos = nowNanos;
    } else {
      refreshIfDue(nowNanos, servingBroker);
    }
  }

  /** Makes the next refresh due soon. */
  void markStale() {
    if (!stale) {
      stale = true;
      staleNanos = eventLoop.getTimeNanos();
    }
  }

  /**
   * Starts a refresh if one is due.
   *
   * @param servingBroker a broker that serves the stream now. It is asked first, because one that
   *     is cut off from the servers answers with a stale route.
   */
  void refreshIfDue(long nowNanos, @Nullable BrokerLink servingBroker) {
    long intervalNanos =
        getDelayFactor() * (stale ? STALE_REFRESH_INTERVAL_NANOS : REFRESH_INTERVAL_NANOS);
    // The lookups of many streams would compete with the failover that has made them stale.
    boolean isDeferred =
        stale && nowNanos - staleNanos < intervalNanos - STALE_REFRESH_INTERVAL_NANOS;
    lastUseNanos = nowNanos;
    if (refresh != null || isDeferred || nowNanos - lastRefreshNanos < intervalNanos) {
      return;
    }
    if (!stale && isKeptCurrentBy(servingBroker)) {
      // The routes stay spread over the interval, for the lookups after a change of a broker.
      lastRefreshNanos = nowNanos - (nowNanos - lastRefreshNanos) % intervalNanos;
      lastLookupNanos = nowNanos;
      return;
    }
    stale = false;
    needsLookup = servingBroker == null;
    List<BrokerLink> candidates =
        Stream.concat(
                Stream.ofNullable(servingBroker).map(link -> link.getLink(TrafficClass.WRITES)),
                pool.getBrokers().stream())
            .distinct()
            .toList();
    refresh =
        RetriedRequest.startInTurn(
            eventLoop,
            () -> candidates,
            lookup,
            nowNanos + REFRESH_TIMEOUT_NANOS,
            this::handleRefresh);
  }

  void cancelRefresh() {
    if (refresh != null) {
      refresh.cancel();
    }
  }

  private boolean isKeptCurrentBy(@Nullable BrokerLink servingBroker) {
    return servingBroker != null
        && hasCurrentStream()
        && changes.hasCurrentBrokers(metadataVersion);
  }

  private boolean hasCurrentStream() {
    return !needsLookup
        && metadataVersion > 0 // A broker that names no version reports no changes.
        && metadataVersion >= changedVersion
        && changes.containsRoute(this);
  }

  private void handleRefresh(Result result) {
    needsLookup |= !(result instanceof Result.StreamRoute);
    refresh = null;
    lastRefreshNanos = eventLoop.getTimeNanos();
    applyLookup(result);
  }
}
