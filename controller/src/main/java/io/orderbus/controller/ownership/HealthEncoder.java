package io.orderbus.controller.ownership;

import io.orderbus.controller.ownership.HealthDelta.Progress;
import io.orderbus.controller.ownership.HealthDelta.Replacement;
import io.orderbus.controller.ownership.HealthReport.Observation;
import io.orderbus.protocol.message.ControllerMessage.Heartbeat;
import io.orderbus.protocol.metadata.NodeInfo;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Turns a controller's successive reports into {@link HealthDelta}s. */
public final class HealthEncoder {
  private static final class Slot {
    final int index;

    /** The observation of the last delta. */
    @Nullable Observation sent;

    /** The newest observation of the report that is being encoded. */
    @Nullable Observation next;

    Slot(int index) {
      this.index = index;
    }
  }

  /** The replacements of one delta, with their distinct lists of targets. */
  private static final class Replacements {
    final List<Replacement> values = new ArrayList<>();
    final Map<List<String>, Integer> listIndexes = new LinkedHashMap<>();

    void addObservation(int slot, Observation observation) {
      Heartbeat heartbeat = observation.heartbeat();
      values.add(
          new Replacement(
              slot,
              heartbeat.withReachableTargetIds(List.of()),
              observation.ageTicks(),
              listIndexes.computeIfAbsent(
                  heartbeat.reachableTargetIds(), _ -> listIndexes.size())));
    }
  }

  private final Map<NodeInfo, Slot> slotsByRun = new LinkedHashMap<>();
  private long sequence;
  private boolean complete;
  private int nextSlotIndex;

  /** Returns how {@code report} differs from the last one, with each run's newest observation. */
  public HealthDelta encodeReport(HealthReport report) {
    sequence++;
    complete = report.complete();
    for (Observation observation : report.observations()) {
      Slot slot =
          slotsByRun.computeIfAbsent(
              observation.heartbeat().node(), _ -> new Slot(nextSlotIndex++));
      if (slot.next == null || observation.ageTicks() < slot.next.ageTicks()) {
        slot.next = observation;
      }
    }
    List<Integer> removedSlots = new ArrayList<>();
    var replacements = new Replacements();
    List<Progress> progressList = new ArrayList<>();
    for (Iterator<Slot> slots = slotsByRun.values().iterator(); slots.hasNext(); ) {
      Slot slot = slots.next();
      if (slot.next == null) {
        removedSlots.add(slot.index);
        slots.remove();
        continue;
      }
      Progress progress = Progress.of(slot.index, slot.next);
      if (slot.sent == null || !progress.applyTo(slot.sent).equals(slot.next)) {
        replacements.addObservation(slot.index, slot.next);
      } else if (!progress.equals(Progress.of(slot.index, slot.sent))) {
        progressList.add(progress);
      }
      slot.sent = slot.next;
      slot.next = null;
    }
    return createDelta(/* isInitial= */ false, removedSlots, replacements, progressList);
  }

  /** Returns the whole last report, for a receiver that has missed a delta. */
  public HealthDelta encodeInitialDelta() {
    var replacements = new Replacements();
    for (Slot slot : slotsByRun.values()) {
      replacements.addObservation(slot.index, Objects.requireNonNull(slot.sent));
    }
    return createDelta(/* isInitial= */ true, List.of(), replacements, List.of());
  }

  private HealthDelta createDelta(
      boolean isInitial,
      List<Integer> removedSlots,
      Replacements replacements,
      List<Progress> progress) {
    return new HealthDelta(
        isInitial,
        sequence,
        complete,
        removedSlots,
        replacements.values,
        List.copyOf(replacements.listIndexes.keySet()),
        progress);
  }
}
