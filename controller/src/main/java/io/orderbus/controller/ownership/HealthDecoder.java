package io.orderbus.controller.ownership;

import io.orderbus.controller.ownership.HealthDelta.Progress;
import io.orderbus.controller.ownership.HealthDelta.Replacement;
import io.orderbus.controller.ownership.HealthReport.Observation;
import io.orderbus.protocol.MalformedDataException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Restores the reports from the {@link HealthDelta}s of one connection. */
public final class HealthDecoder {
  private final TargetLists targetLists;
  private final Map<Integer, Observation> observationsBySlot = new LinkedHashMap<>();
  private long nextSequence;

  public HealthDecoder(TargetLists targetLists) {
    this.targetLists = targetLists;
  }

  /**
   * Returns the sender's report.
   *
   * @throws MalformedDataException if {@code delta} does not continue the previous ones
   */
  public HealthReport decodeReport(HealthDelta delta) {
    if (delta.isInitial()) {
      observationsBySlot.clear();
    } else {
      checkDelta(delta.sequence() == nextSequence, "sequence", delta.sequence());
    }
    nextSequence = delta.sequence() + 1;
    delta.removedSlots().forEach(observationsBySlot::remove);
    List<List<String>> lists = delta.targetIdLists().stream().map(targetLists::internList).toList();
    for (Replacement replacement : delta.replacements()) {
      int listIndex = replacement.listIndex();
      checkDelta(listIndex >= 0 && listIndex < lists.size(), "listIndex", listIndex);
      observationsBySlot.put(
          replacement.slot(),
          new Observation(
              replacement.heartbeat().withReachableTargetIds(lists.get(listIndex)),
              replacement.ageTicks()));
    }
    for (Progress progress : delta.progress()) {
      Observation updated =
          observationsBySlot.computeIfPresent(
              progress.slot(), (_, previous) -> progress.applyTo(previous));
      checkDelta(updated != null, "slot", progress.slot());
    }
    return new HealthReport(delta.complete(), List.copyOf(observationsBySlot.values()));
  }

  private static void checkDelta(boolean isValid, String fieldName, long value) {
    if (!isValid) {
      throw new MalformedDataException(
          "a health delta has the invalid %s=%d".formatted(fieldName, value));
    }
  }
}
