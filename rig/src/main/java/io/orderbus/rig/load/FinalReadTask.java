package io.orderbus.rig.load;

import java.util.ArrayList;
import java.util.List;

/** Runs the final readers of a worker, a limited number at a time, and none before their phase. */
final class FinalReadTask implements Task {
  private static final int MAX_INCOMPLETE_READER_COUNT = 256;

  private final List<Task> readers;
  private final List<Task> incompleteReaders = new ArrayList<>();
  private int startedCount;

  FinalReadTask(List<Task> readers) {
    this.readers = readers;
  }

  @Override
  public boolean pollWork(Phase phase) {
    if (phase != Phase.FINAL_READ) {
      return false;
    }
    incompleteReaders.removeIf(reader -> reader.hasCompleted(phase));
    while (startedCount < readers.size()
        && incompleteReaders.size() < MAX_INCOMPLETE_READER_COUNT) {
      incompleteReaders.add(readers.get(startedCount++));
    }
    // A complete reader still records what the bus delivers past the end offset.
    boolean hasWorked = false;
    for (Task reader : readers.subList(0, startedCount)) {
      hasWorked |= reader.pollWork(phase);
    }
    return hasWorked;
  }

  @Override
  public boolean hasCompleted(Phase phase) {
    return phase != Phase.FINAL_READ
        || (startedCount == readers.size() && incompleteReaders.isEmpty());
  }
}
