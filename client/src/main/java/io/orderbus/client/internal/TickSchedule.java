package io.orderbus.client.internal;

import io.orderbus.client.internal.SessionTable.Participant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Decides which participants get each tick, so that a client's work follows its traffic and not the
 * number of its producers and readers. One that {@linkplain Participant#isIdle is idle} gets a tick
 * only each {@link #IDLE_INTERVAL_NANOS}. If there are many active or dormant ones, they take
 * turns.
 */
final class TickSchedule {
  static final long IDLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int TICKS_PER_IDLE_INTERVAL =
      (int) (IDLE_INTERVAL_NANOS / ClientContext.TICK_NANOS);

  /** A tick visits this many active participants, or more if {@link #MAX_TICKS_PER_ROUND} says. */
  private static final int ACTIVE_COUNT_PER_TICK = 128;

  private static final int MAX_TICKS_PER_ROUND = 20;

  /** A round of the most producers that a client can have then takes 10 s. */
  private static final int DORMANT_COUNT_PER_TICK = 16;

  /** A participant's position in one queue. A queue skips it once it is cancelled. */
  private static final class Slot {
    final Participant participant;
    boolean active = true;
    boolean cancelled;
    long idleTickNanos;

    Slot(Participant participant) {
      this.participant = participant;
    }
  }

  private final Map<Participant, Slot> slots = new LinkedHashMap<>();

  // Each is in the order of the last ticks.
  private final Queue<Slot> activeSlots = new ArrayDeque<>();
  private final Queue<Slot> idleSlots = new ArrayDeque<>();
  private final Queue<Slot> dormantSlots = new ArrayDeque<>();

  private final int[] recentActiveCounts = new int[MAX_TICKS_PER_ROUND];
  private int tickIndex;

  /** Returns the longest time until the next tick of the participant that has one now. */
  long getRoundNanos() {
    return ClientContext.TICK_NANOS
        * Math.min(MAX_TICKS_PER_ROUND, 1 + activeSlots.size() / ACTIVE_COUNT_PER_TICK);
  }

  int getCount() {
    return slots.size();
  }

  int countActiveParticipants() {
    return (int) activeSlots.stream().filter(slot -> !slot.cancelled).count();
  }

  /** Returns the time until a participant needs a tick, up to {@link #IDLE_INTERVAL_NANOS}. */
  long getIdleNanos(long nowNanos) {
    return activeSlots.isEmpty()
        ? Math.min(getDelayNanos(idleSlots, nowNanos), getDelayNanos(dormantSlots, nowNanos))
        : 0;
  }

  /** Returns a copy. */
  List<Participant> listParticipants() {
    return new ArrayList<>(slots.keySet());
  }

  /** Returns whether {@code participant} is new. */
  boolean add(Participant participant) {
    if (slots.containsKey(participant)) {
      return false;
    }
    addActiveSlot(participant);
    return true;
  }

  /** Returns whether {@code participant} was present. */
  boolean remove(Participant participant) {
    Slot slot = slots.remove(participant);
    if (slot != null) {
      slot.cancelled = true;
    }
    return slot != null;
  }

  /** Gives {@code participant} each tick again, until it is idle after one. */
  void resumeTicks(Participant participant) {
    Slot slot = slots.get(participant);
    if (slot != null && !slot.active) {
      slot.cancelled = true;
      addActiveSlot(participant);
    }
  }

  /** The same for all that are not dormant. */
  void resumeAllTicks() {
    while (!idleSlots.isEmpty()) {
      activateFirst(idleSlots);
    }
  }

  void handleTick(long nowNanos) {
    // The limit spreads the participants that became idle together over the interval.
    activateDueSlots(idleSlots, 1 + getCount() / TICKS_PER_IDLE_INTERVAL, nowNanos);
    activateDueSlots(dormantSlots, DORMANT_COUNT_PER_TICK, nowNanos);
    int activeCount = activeSlots.size();
    // The count must not fall while a participant waits behind those that are becoming idle.
    recentActiveCounts[tickIndex] = activeCount;
    tickIndex = (tickIndex + 1) % MAX_TICKS_PER_ROUND;
    int count = ACTIVE_COUNT_PER_TICK;
    for (int recentCount : recentActiveCounts) {
      count = Math.max(count, (recentCount + MAX_TICKS_PER_ROUND - 1) / MAX_TICKS_PER_ROUND);
    }
    for (int remaining = Math.min(count, activeCount); remaining > 0; remaining--) {
      Slot slot = activeSlots.remove();
      if (!slot.cancelled) {
        runTick(slot, nowNanos);
      }
    }
  }

  private void runTick(Slot slot, long nowNanos) {
    slot.participant.handleTick(nowNanos);
    if (slot.cancelled) {
      return;
    }
    if (slot.participant.isIdle()) {
      slot.active = false;
      slot.idleTickNanos = nowNanos;
      (slot.participant.isDormant() ? dormantSlots : idleSlots).add(slot);
    } else {
      activeSlots.add(slot);
    }
  }

  private void addActiveSlot(Participant participant) {
    Slot slot = new Slot(participant);
    slots.put(participant, slot);
    activeSlots.add(slot);
  }

  private void activateDueSlots(Queue<Slot> queue, int maxCount, long nowNanos) {
    for (int count = 0; count < maxCount && getDelayNanos(queue, nowNanos) <= 0; count++) {
      activateFirst(queue);
    }
  }

  private void activateFirst(Queue<Slot> queue) {
    Slot slot = queue.remove();
    if (!slot.cancelled) {
      slot.active = true;
      activeSlots.add(slot);
    }
  }

  private static long getDelayNanos(Queue<Slot> queue, long nowNanos) {
    while (!queue.isEmpty() && queue.element().cancelled) {
      queue.remove();
    }
    return queue.isEmpty()
        ? IDLE_INTERVAL_NANOS
        : queue.element().idleTickNanos + IDLE_INTERVAL_NANOS - nowNanos;
  }
}
