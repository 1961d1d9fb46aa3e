package io.orderbus.client.internal;

import io.orderbus.protocol.message.Result.StreamRoute;
import io.orderbus.transport.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the brokers on which one producer or reader has sessions, and selects the best session
 * that is available.
 *
 * <ul>
 *   <li>With a selected session, it also waits on the brokers that rank higher, and on no other.
 *   <li>Without one, it waits on the first connected broker. That one normally becomes available by
 *       itself, but it may be cut off, so further brokers are added one at a time. One that has
 *       just reconnected is added a little later, so that a heal sends no catch-up reads to the
 *       other zones.
 *   <li>A session makes its broker copy the stream, so it waits on only one broker at a time beyond
 *       the first {@value #PREFERRED_BROKER_COUNT}. Those take turns.
 *   <li>While a broker reads the object store for a session, no lower-ranked broker is asked to do
 *       the same.
 *   <li>While it is {@linkplain #beginDormancy dormant}, it dials no broker, and starts a session
 *       only on the best one.
 * </ul>
 */
final class BrokerSelector {
  /** The sessions of a producer or reader. A session starts as unavailable. */
  interface Sessions {
    /** Starts a session on {@code broker}, in place of any that exists there. */
    void attach(BrokerLink broker);

    /** Ends the session on {@code broker}, which may be disconnected. */
    void detach(BrokerLink broker);

    /** {@link BrokerSelector#getSelected} has changed. */
    default void handleSelectionChange() {}

    /** Returns the links on which sessions may be, best first. */
    default List<BrokerLink> getLinks(Route route) {
      return route.getBrokers();
    }

    /** Returns whether nothing would be late if the selected broker had failed unnoticed. */
    default boolean allowsStandby() {
      return false;
    }

    /** Returns whether writes wait while a broker reads the object store for a session. */
    default boolean delaysWrites() {
      return false;
    }

    /** Returns whether the status of a new session would show that {@code broker} works. */
    default boolean canTestBroker(BrokerLink broker) {
      return true;
    }
  }

  private static final class Session {
    final long attachNanos;

    /** A session gets one timeout, so a broker that flaps cannot keep the others from reading. */
    boolean hasStartedRead;

    long readStartNanos;
    boolean available;
    boolean reading;

    /** See {@link BrokerLink#tryReserveForeignSession}. */
    boolean holdsForeignPermit;

    Session(long attachNanos) {
      this.attachNanos = attachNanos;
    }
  }

  private static final long SECOND_BROKER_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long NEXT_BROKER_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final int ZONE_COUNT = 3;
  static final int PREFERRED_BROKER_COUNT = ZONE_COUNT * StreamRoute.PREFERRED_BROKERS_PER_ZONE;

  private static final long FALLBACK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Covers a listing and a few downloads from the object store. */
  private static final long READ_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

  /**
   * The same after a reconnection. After a heal, all sessions of a zone need objects at once, and
   * the other zones' brokers would repeat those downloads while they own all streams.
   */
  private static final long HEAL_READ_TIMEOUT_NANOS = 3 * READ_TIMEOUT_NANOS;

  private static final long DEMOTION_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Each return to a flapping broker would cost one idle timeout at its next failure. */
  private static final long FLAPPING_DEMOTION_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Restarting a waiting session bounds what it replays when it becomes available. */
  private static final long WAITING_SESSION_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop eventLoop;
  private final Route route;
  private final Sessions owner;
  private final Map<BrokerLink, Session> sessions = new LinkedHashMap<>();
  private final List<BrokerLink> demoted = new ArrayList<>();
  private @Nullable BrokerLink selected;
  private long unavailableSinceNanos;

  /**
   * When the fallback intervals began; empty while a session is selected. It outlasts {@link
   * #stop}, because a producer whose writes time out starts a new epoch within one interval.
   */
  private OptionalLong fallbackStartNanos = OptionalLong.empty();

  /** The selection that {@link #stop} ended, until the next one. It has the first turn. */
  private @Nullable BrokerLink selectedAtStop;

  private long demotionEndNanos;
  private boolean running;
  private boolean dormant;

  BrokerSelector(EventLoop eventLoop, Route route, Sessions owner) {
    this.eventLoop = eventLoop;
    this.route = route;
    this.owner = owner;
  }

  void start() {
    running = true;
    unavailableSinceNanos = eventLoop.getTimeNanos();
    updateSessions();
  }

  /** Ends all sessions, until the next {@link #start}. */
  void stop() {
    running = false;
    if (selected != null) {
      selectedAtStop = selected;
    }
    selected = null;
    sessions.keySet().forEach(owner::detach);
    sessions.clear();
  }

  /**
   * Defers the replacement of lost sessions until {@link #endDormancy}. So a failover involves only
   * the producers that have something to send.
   */
  void beginDormancy() {
    dormant = true;
  }

  void endDormancy() {
    if (dormant) {
      dormant = false;
      unavailableSinceNanos = eventLoop.getTimeNanos();
      fallbackStartNanos = OptionalLong.empty();
      if (selected == null) {
        updateSessions();
      }
    }
  }

  /** Adds a session on the best connected broker that has none, for a dormant owner's heartbeat. */
  void attachNextBroker() {
    List<BrokerLink> ranked = owner.getLinks(route);
    for (int rank = 0; rank < Math.min(PREFERRED_BROKER_COUNT, ranked.size()); rank++) {
      BrokerLink broker = ranked.get(rank);
      if (broker.isConnected() && !sessions.containsKey(broker)) {
        attachFurtherSession(broker, rank, eventLoop.getTimeNanos());
        return;
      }
    }
  }

  boolean hasSessions() {
    return !sessions.isEmpty();
  }

  boolean isDormant() {
    return dormant;
  }

  boolean isRunning() {
    return running;
  }

  /** Returns whether the only session is on the best broker, and no timer of this class runs. */
  boolean isStable() {
    return selected != null
        && sessions.size() == 1
        && demoted.isEmpty()
        && !route.isStale()
        && selected.equals(owner.getLinks(route).get(0));
  }

  @Nullable BrokerLink getSelected() {
    return selected;
  }

  /** Passes each broker that has a session, available or not, to {@code action}. */
  void forEachAttached(Consumer<BrokerLink> action) {
    sessions.keySet().forEach(action);
  }

  boolean isSelected(BrokerLink broker) {
    return broker.equals(selected);
  }

  /** Records the status that {@code broker} reported, if it has a session. */
  void setAvailable(BrokerLink broker, boolean available) {
    Session session = sessions.get(broker);
    if (session != null) {
      if (available && session.holdsForeignPermit) {
        session.holdsForeignPermit = false;
        broker.releaseForeignSession();
      }
      session.available = available;
      session.reading = false;
      updateSessions();
    }
  }

  /** Records that {@code broker} is unavailable only until it has read the object store. */
  void setReading(BrokerLink broker) {
    Session session = sessions.get(broker);
    if (session != null) {
      session.available = false;
      session.reading = true;
      if (!session.hasStartedRead) {
        session.hasStartedRead = true;
        session.readStartNanos = eventLoop.getTimeNanos();
      }
      updateSessions();
    }
  }

  /** Handles a connect or a disconnect. A session ends with its connection. */
  void handleLinkChange(BrokerLink broker) {
    if (broker.isConnected() && broker.isFlapping() && owner.getLinks(route).contains(broker)) {
      rankLast(broker, FLAPPING_DEMOTION_NANOS);
    }
    detachSession(broker);
    updateSessions();
  }

  /** Ends a session that does not work as it reports, and ranks its broker last for a while. */
  void demoteBroker(BrokerLink broker) {
    rankLast(broker, DEMOTION_NANOS);
    detachSession(broker);
    updateSessions();
  }

  /**
   * Ranks the selected broker last, for as long as a flapping one: a return while its fault lasts
   * costs another write timeout. Its session stays until another is available.
   */
  void demoteSelected() {
    if (selected != null) {
      rankLast(selected, FLAPPING_DEMOTION_NANOS);
    }
  }

  /**
   * Restores the rank of the brokers whose links work. Call it when the stream has a new owner: a
   * stall of the previous one has made every broker look stalled.
   */
  void endDemotions() {
    demoted.removeIf(broker -> !broker.isSilent() && !broker.isFlapping());
  }

  /** Applies the rules of this class. Allocates nothing while the choice is stable. */
  void updateSessions() {
    if (!running) {
      return;
    }
    long nowNanos = eventLoop.getTimeNanos();
    if (selected != null && selected.isSilent()) {
      demoteSilentBrokers();
    }
    List<BrokerLink> ranked = rankBrokers(nowNanos);
    if (sessions.size() > 1 || !sessions.containsKey(selected)) {
      detachUnranked(ranked);
    }
    int bestRank = findBestAvailable(ranked);
    BrokerLink best = bestRank < 0 ? null : ranked.get(bestRank);
    boolean changed = !Objects.equals(best, selected);
    if (changed && selected != null) {
      unavailableSinceNanos = nowNanos;
    }
    selected = best;
    if (dormant) {
      finishDormantUpdate(ranked, bestRank, changed, nowNanos);
      return;
    }
    if (best == null) {
      attachWhileUnavailable(ranked, nowNanos);
    } else {
      fallbackStartNanos = OptionalLong.empty();
      selectedAtStop = null;
      attachAboveSelected(ranked, bestRank, nowNanos);
      if (!owner.allowsStandby()) {
        best.activate();
      }
    }
    if (changed) {
      route.markStale();
      owner.handleSelectionChange();
    }
    route.refreshIfDue(nowNanos, best);
  }

  private void finishDormantUpdate(
      List<BrokerLink> ranked, int selectedRank, boolean hasSelectionChanged, long nowNanos) {
    attachIfConnected(ranked.get(0), nowNanos);
    if (selectedRank >= 0 && sessions.size() > 1) {
      detachBelow(ranked, selectedRank);
    }
    if (hasSelectionChanged) {
      owner.handleSelectionChange();
    }
    // Only a broker with a session reports the stream's end, and a lookup without one would dial.
    if (selected != null) {
      route.refreshIfStreamChanged(nowNanos, selected);
    } else if (!sessions.isEmpty()) {
      route.refreshIfDue(nowNanos, null);
    }
  }

  /**
   * The controllers replace a silent owner by now. If all are silent, the cause is the client's.
   */
  private void demoteSilentBrokers() {
    List<BrokerLink> brokers = owner.getLinks(route);
    if (brokers.stream().anyMatch(broker -> broker.isConnected() && !broker.isSilent())) {
      for (BrokerLink broker : brokers) {
        if (broker.isSilent()) {
          rankLast(broker, DEMOTION_NANOS);
          detachSession(broker);
        }
      }
    }
  }

  private void rankLast(BrokerLink broker, long durationNanos) {
    long endNanos = eventLoop.getTimeNanos() + durationNanos;
    if (demoted.isEmpty() || endNanos - demotionEndNanos > 0) {
      demotionEndNanos = endNanos;
    }
    demoted.remove(broker);
    demoted.add(broker);
  }

  private List<BrokerLink> rankBrokers(long nowNanos) {
    if (nowNanos - demotionEndNanos > 0) {
      demoted.clear();
    }
    if (demoted.isEmpty()) {
      return owner.getLinks(route);
    }
    List<BrokerLink> ranked = new ArrayList<>(owner.getLinks(route));
    // A demoted broker stays among the preferred ones, since it may be the only available one.
    int preferredCount = Math.min(PREFERRED_BROKER_COUNT, ranked.size());
    Comparator<BrokerLink> byDemotion = Comparator.comparingInt(demoted::indexOf);
    ranked.subList(0, preferredCount).sort(byDemotion);
    ranked.subList(preferredCount, ranked.size()).sort(byDemotion);
    return ranked;
  }

  private int findBestAvailable(List<BrokerLink> ranked) {
    for (int rank = 0; rank < ranked.size(); rank++) {
      Session session = sessions.get(ranked.get(rank));
      if (session != null && session.available) {
        return rank;
      }
    }
    return -1;
  }

  private void attachWhileUnavailable(List<BrokerLink> ranked, long nowNanos) {
    int delayFactor = route.getDelayFactor();
    long overdueNanos =
        (nowNanos - unavailableSinceNanos) / delayFactor - SECOND_BROKER_DELAY_NANOS;
    long remainingCount = overdueNanos < 0 ? 1 : 2 + overdueNanos / NEXT_BROKER_DELAY_NANOS;
    if (overdueNanos >= 0) {
      route.markStale();
    }
    if (fallbackStartNanos.isEmpty()) {
      fallbackStartNanos = OptionalLong.of(nowNanos);
    }
    long waitNanos = nowNanos - fallbackStartNanos.orElseThrow();
    if (overdueNanos >= 0 || !ranked.get(0).isConnected()) {
      BrokerPool.activateCandidates(ranked, waitNanos, nowNanos);
    }
    BrokerLink fallback = chooseFallback(ranked, nowNanos);
    for (int rank = 0; rank < ranked.size(); rank++) {
      BrokerLink broker = ranked.get(rank);
      Session session = sessions.get(broker);
      if (isReadingInTime(session, nowNanos)) {
        detachBelow(ranked, rank);
        // After the timeout, brokers are again added one at a time.
        unavailableSinceNanos = nowNanos - delayFactor * SECOND_BROKER_DELAY_NANOS;
        fallbackStartNanos = OptionalLong.of(unavailableSinceNanos);
        return;
      }
      if (rank >= PREFERRED_BROKER_COUNT && !broker.equals(fallback)) {
        detachSession(broker);
        continue;
      }
      if (remainingCount > 0 && broker.isConnected() && session == null) {
        if (sessions.isEmpty()) {
          attachSession(broker, nowNanos);
        } else if (!broker.hasJustReconnected(nowNanos)) {
          attachFurtherSession(broker, rank, nowNanos);
        }
      }
      if (broker.isConnected() || broker.isStarting(nowNanos)) {
        remainingCount--;
      }
    }
  }

  /** The first brokers have the stream already. Thousands of sessions would overload the others. */
  private void attachFurtherSession(BrokerLink broker, int rank, long nowNanos) {
    if (rank < ZONE_COUNT) {
      if (!owner.allowsStandby() || broker.tryReserveSpareSession()) {
        attachSession(broker, nowNanos);
      }
    } else if (broker.tryReserveForeignSession()) {
      attachSession(broker, nowNanos);
      Optional.ofNullable(sessions.get(broker))
          .ifPresent(session -> session.holdsForeignPermit = true);
    }
  }

  /** Returns the broker beyond the preferred ones that may have a waiting session now, if any. */
  private @Nullable BrokerLink chooseFallback(List<BrokerLink> ranked, long nowNanos) {
    long intervalIndex = (nowNanos - fallbackStartNanos.orElseThrow()) / FALLBACK_INTERVAL_NANOS;
    if (intervalIndex == 0
        && selectedAtStop != null
        && selectedAtStop.isConnected()
        && ranked.indexOf(selectedAtStop) >= PREFERRED_BROKER_COUNT) {
      return selectedAtStop;
    }
    if (ranked.size() <= PREFERRED_BROKER_COUNT
        || (intervalIndex == 0
            && ranked.stream().limit(PREFERRED_BROKER_COUNT).anyMatch(BrokerLink::isConnected))) {
      return null;
    }
    List<BrokerLink> candidates =
        ranked.stream().skip(PREFERRED_BROKER_COUNT).filter(BrokerLink::isConnected).toList();
    return candidates.isEmpty()
        ? null
        : candidates.get(Math.floorMod(intervalIndex, candidates.size()));
  }

  private void attachAboveSelected(List<BrokerLink> ranked, int selectedRank, long nowNanos) {
    for (int rank = 0; rank < selectedRank; rank++) {
      BrokerLink broker = ranked.get(rank);
      Session session = sessions.get(broker);
      if (isReadingInTime(session, nowNanos)) {
        break;
      } else if (rank >= PREFERRED_BROKER_COUNT && !broker.hasSameBroker(selected)) {
        detachSession(broker);
      } else if (!broker.isConnected()) {
        broker.activate();
      } else if (owner.canTestBroker(broker)
          && (rank == 0 || !broker.hasJustReconnected(nowNanos))
          && (session == null || nowNanos - session.attachNanos > WAITING_SESSION_LIFETIME_NANOS)
          && broker.tryReserveSpareSession()) {
        attachSession(broker, nowNanos);
      }
    }
    if (sessions.size() > 1) {
      detachBelow(ranked, selectedRank);
    }
  }

  private boolean isReadingInTime(@Nullable Session session, long nowNanos) {
    if (session == null || !session.reading) {
      return false;
    }
    long elapsedNanos = nowNanos - session.readStartNanos;
    return elapsedNanos < READ_TIMEOUT_NANOS
        || (elapsedNanos < HEAL_READ_TIMEOUT_NANOS
            && !owner.delaysWrites()
            && owner.getLinks(route).stream()
                .anyMatch(broker -> broker.hasJustReconnected(session.readStartNanos)));
  }

  private void detachUnranked(List<BrokerLink> ranked) {
    if (!ranked.containsAll(sessions.keySet())) {
      sessions.keySet().stream()
          .filter(broker -> !ranked.contains(broker))
          .toList()
          .forEach(this::detachSession);
    }
  }

  private void detachBelow(List<BrokerLink> ranked, int lastRank) {
    for (int rank = lastRank + 1; rank < ranked.size(); rank++) {
      detachSession(ranked.get(rank));
    }
  }

  private void attachIfConnected(BrokerLink broker, long nowNanos) {
    if (!sessions.containsKey(broker) && broker.isConnected() && broker.tryReserveSpareSession()) {
      attachSession(broker, nowNanos);
    }
  }

  private void attachSession(BrokerLink broker, long nowNanos) {
    // In another history, the route's generation can have other records.
    if (route.findEnd() == null) {
      sessions.put(broker, new Session(nowNanos));
      owner.attach(broker);
    }
  }

  private void detachSession(BrokerLink broker) {
    if (sessions.remove(broker) != null) {
      owner.detach(broker);
    }
  }
}
