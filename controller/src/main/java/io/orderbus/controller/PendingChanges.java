package io.orderbus.controller;

import io.orderbus.controller.state.Change;
import io.orderbus.controller.state.ClusterState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The proposed changes that are not applied yet, oldest first. After a change of the metadata, only
 * as many are checked again as one entry can hold.
 */
final class PendingChanges {
  /** Further proposals are dropped, and their senders repeat them. */
  private static final int MAX_COUNT = 16_384;

  private final ClusterState state;

  /** Each value is the metadata version in which its change was last effective. */
  private final Map<Change, Long> checkedVersions = new LinkedHashMap<>();

  private boolean mayHaveCommands;

  PendingChanges(ClusterState state) {
    this.state = state;
  }

  boolean contains(Change change) {
    return checkedVersions.containsKey(change);
  }

  /** Adds {@code change}, which is effective now. Returns false if the queue is full. */
  boolean addChange(Change change) {
    if (checkedVersions.size() >= MAX_COUNT) {
      return false;
    }
    checkedVersions.put(change, state.getMetadata().getVersion());
    mayHaveCommands |= isCommand(change);
    return true;
  }

  void removeChange(Change change) {
    checkedVersions.remove(change);
  }

  void removeIf(Predicate<Change> filter) {
    checkedVersions.keySet().removeIf(filter);
  }

  void removeCommands() {
    if (mayHaveCommands) {
      mayHaveCommands = false;
      removeIf(PendingChanges::isCommand);
    }
  }

  /** Removes up to {@code maxCount} of the oldest changes that are no longer effective. */
  void removeAppliedChanges(int maxCount) {
    listEffectiveChanges(maxCount);
  }

  /**
   * Returns up to {@code maxCount} of the oldest changes that are effective now, and removes up to
   * as many that are not.
   */
  List<Change> listEffectiveChanges(int maxCount) {
    Long version = state.getMetadata().getVersion();
    List<Change> changes = new ArrayList<>();
    int removedCount = 0;
    var iterator = checkedVersions.entrySet().iterator();
    while (iterator.hasNext() && changes.size() < maxCount && removedCount < maxCount) {
      Map.Entry<Change, Long> entry = iterator.next();
      if (entry.getValue().equals(version) || state.isEffective(entry.getKey())) {
        entry.setValue(version);
        changes.add(entry.getKey());
      } else {
        iterator.remove();
        removedCount++;
      }
    }
    return changes;
  }

  static boolean isCommand(Change change) {
    return change instanceof Change.ApplyCommandInOrder
        || change instanceof Change.RaiseFeatureLevel;
  }
}
