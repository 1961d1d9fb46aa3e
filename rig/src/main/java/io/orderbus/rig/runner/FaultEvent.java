package io.orderbus.rig.runner;

import io.orderbus.rig.workload.Fault;
import io.orderbus.rig.workload.Selector;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** One step of the fault with the index {@code faultIndex}, at {@code timeNanos} from time 0. */
record FaultEvent(long timeNanos, Step step, int faultIndex) {
  /** Steps of the same instant run in this order. */
  enum Step {
    RESOLVE_TARGET,
    RESOLVE_PEER,
    /** Precedes {@link #HEAL}, so that two adjacent cuts of one link leave no gap. */
    BEGIN,
    HEAL
  }

  /** Returns the steps of all {@code faults} in order. Each heals by {@code endNanos}. */
  static List<FaultEvent> createSchedule(List<Fault> faults, long endNanos) {
    List<FaultEvent> events = new ArrayList<>();
    for (int index = 0; index < faults.size(); index++) {
      Fault fault = faults.get(index);
      events.add(new FaultEvent(fault.target().asOfNanos(), Step.RESOLVE_TARGET, index));
      Selector peer = fault.peer();
      if (peer != null) {
        events.add(new FaultEvent(peer.asOfNanos(), Step.RESOLVE_PEER, index));
      }
      events.add(new FaultEvent(fault.atNanos(), Step.BEGIN, index));
      Long durationNanos = fault.durationNanos();
      long healNanos = durationNanos == null ? endNanos : fault.atNanos() + durationNanos;
      events.add(new FaultEvent(Math.min(healNanos, endNanos), Step.HEAL, index));
    }
    events.sort(Comparator.comparingLong(FaultEvent::timeNanos).thenComparing(FaultEvent::step));
    return events;
  }
}
