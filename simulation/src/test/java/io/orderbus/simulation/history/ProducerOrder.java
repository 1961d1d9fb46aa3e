package io.orderbus.simulation.history;

import io.orderbus.client.ProducerPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** Checks the order of one producer name's committed writes, across its epochs and instances. */
final class ProducerOrder {
  private final Violations violations;
  private final NavigableMap<Long, Write> writesBySequence = new TreeMap<>();
  private final List<ProducerPosition> positions = new ArrayList<>();

  ProducerOrder(Violations violations) {
    this.violations = violations;
  }

  void addCommittedWrite(Write write) {
    long sequence = write.writeId.sequence();
    Write duplicate = writesBySequence.put(sequence, write);
    violations.check(
        duplicate == null, () -> "%s has the sequence of %s".formatted(write, duplicate));
    Optional.ofNullable(writesBySequence.lowerEntry(sequence))
        .ifPresent(earlier -> checkOrder(earlier.getValue(), write));
    Optional.ofNullable(writesBySequence.higherEntry(sequence))
        .ifPresent(later -> checkOrder(write, later.getValue()));
  }

  void addPosition(ProducerPosition position) {
    positions.add(position);
  }

  /** Checks what needs the whole log: sequences have no gap, and every position was true. */
  void checkComplete() {
    long nextSequence = 1;
    for (Write write : writesBySequence.values()) {
      violations.check(
          write.writeId.sequence() == nextSequence, () -> "a sequence is missing before " + write);
      nextSequence += write.recordCount;
    }
    positions.forEach(this::checkPosition);
  }

  private void checkOrder(Write earlier, Write later) {
    violations.check(
        earlier.offset < later.offset
            && earlier.number < later.number
            && earlier.writeId.producerEpoch() <= later.writeId.producerEpoch(),
        () -> "%s must precede %s".formatted(earlier, later));
    boolean isAdjacent =
        earlier.writeId.sequence() + earlier.recordCount == later.writeId.sequence();
    violations.check(
        !isAdjacent
            || earlier.cursor == Write.NONE
            || later.cursor == Write.NONE
            || later.cursor == earlier.cursor + 1,
        () -> "the cursor skips or repeats from %s to %s".formatted(earlier, later));
  }

  private void checkPosition(ProducerPosition position) {
    long lastSequence = 0;
    long cursor = Write.NONE;
    for (Write write : writesBySequence.values()) {
      if (write.writeId.producerEpoch() < position.producerEpoch()) {
        lastSequence += write.recordCount;
        cursor = write.cursor == Write.NONE ? cursor : write.cursor;
      }
    }
    if (lastSequence != position.lastSequence() || cursor != position.cursor().orElse(Write.NONE)) {
      violations.report(
          "%s differs from the log: lastSequence=%d, cursor=%d"
              .formatted(position, lastSequence, cursor),
          null);
    }
  }
}
