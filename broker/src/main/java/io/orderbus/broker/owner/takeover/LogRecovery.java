package io.orderbus.broker.owner.takeover;

import io.orderbus.transport.Cancellable;
import java.util.List;

/**
 * The first half of a takeover: brings the log to the end of what earlier owners can have
 * committed.
 */
public sealed interface LogRecovery extends Cancellable permits ArchiveRecovery, TailRecovery {
  /** Starts or repeats the requests that are due. */
  void update();

  /** Returns an index after which no entry of the recovered log has two copies. */
  default long getReplicatedIndex() {
    return Long.MAX_VALUE;
  }

  /** Returns the targets whose copy of the open segment cannot be trusted. */
  default List<String> getDamagedTargetIds() {
    return List.of();
  }

  /** Returns whether it waits only for failed reads of targets, as any other broker would. */
  default boolean isBlockedByReadErrors() {
    return false;
  }

  /** Returns the awaited targets that run, and cannot read the end of the open segment. */
  default List<String> getUnreadableTargetIds() {
    return List.of();
  }
}
