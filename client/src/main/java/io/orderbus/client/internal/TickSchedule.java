package io.orderbus.client.internal;

import io.orderbus.client.internal.SessionTable.Participant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides which participants get each tick, so that a client's work follows its traffic and not the
 * number of its producers and readers. One that {@linkplain Participant#isIdle is idle} gets a tick
 * only each {@link #IDLE_INTERVAL_NANOS}.
 */
final class TickSchedule {
  /** A participant counts as idle only after this many ticks without an event. */
  static final int MIN_IDLE_TICK_COUNT = 10;

  static final long IDLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int TICKS_PER_IDLE_INTERVAL =
      (int) (IDLE_INTERVAL_NANOS / ClientContext.TICK_NANOS);

  private final Set<Participant> active = new LinkedHashSet<>();

  /** The time of each idle participant's last tick, oldest first. */
  private final Map<Participant, Long> idleTickNanos = new LinkedHashMap<>();

  /** A copy, so that a participant can leave during an iteration. Null after a change. */
  private @Nullable List<Participant> activeSnapshot;

  int getCount() {
    return active.size() + idleTickNanos.size();
  }

  int getActiveCount() {
    return active.size();
  }

  /** Returns the time until a participant needs a tick, up to {@link #IDLE_INTERVAL_NANOS}. */
  long getIdleNanos(long nowNanos) {
    if (!active.isEmpty()) {
      return 0;
    }
    return idleTickNanos.isEmpty()
        ? IDLE_INTERVAL_NANOS
        : idleTickNanos.values().iterator().next() + IDLE_INTERVAL_NANOS - nowNanos;
  }

  /** Returns a copy. */
  List<Participant> listParticipants() {
    List<Participant> participants = new ArrayList<>(active);
    participants.addAll(idleTickNanos.keySet());
    return participants;
  }

  /** Returns whether {@code participant} is new. */
  boolean add(Participant participant) {
    activeSnapshot = null;
    return !idleTickNanos.containsKey(participant) && active.add(participant);
  }

  /** Returns whether {@code participant} was present. */
  boolean remove(Participant participant) {
    activeSnapshot = null;
    return active.remove(participant) || idleTickNanos.remove(participant) != null;
  }

  /** Gives {@code participant} each tick again, until it is idle after one. */
  void resumeTicks(Participant participant) {
    if (idleTickNanos.remove(participant) != null) {
      add(participant);
    }
  }

  void resumeAllTicks() {
    active.addAll(idleTickNanos.keySet());
    idleTickNanos.clear();
    activeSnapshot = null;
  }

  void handleTick(long nowNanos) {
    // The limit spreads the participants that became idle together over the interval.
    int remainingCount = 1 + getCount() / TICKS_PER_IDLE_INTERVAL;
    while (remainingCount-- > 0 && !idleTickNanos.isEmpty()) {
      Map.Entry<Participant, Long> oldest = idleTickNanos.entrySet().iterator().next();
      if (nowNanos - oldest.getValue() < IDLE_INTERVAL_NANOS) {
        break;
      }
      resumeTicks(oldest.getKey());
    }
    if (activeSnapshot == null) {
      activeSnapshot = List.copyOf(active);
    }
    List<Participant> current = activeSnapshot;
    for (int index = 0; index < current.size(); index++) {
      Participant participant = current.get(index);
      participant.handleTick(nowNanos);
      if (participant.isIdle() && remove(participant)) {
        idleTickNanos.put(participant, nowNanos);
      }
    }
  }
}
