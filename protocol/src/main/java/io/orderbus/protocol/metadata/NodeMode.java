package io.orderbus.protocol.metadata;

/** What an operator has decided about a node. */
public enum NodeMode {
  ACTIVE,
  /** Its status is {@code DRAINING} whenever it runs, also after a restart. */
  DRAINED,
  /** A target whose disk is gone, so that no takeover waits for it. Ends if the target returns. */
  LOST,
  /** The tombstone of a node that has left the cluster. A later run joins as a new node. */
  REMOVED,

  /** Like {@link #LOST}, but the target is {@link #DRAINED} if it returns. */
  DRAINED_AND_LOST;

  public boolean isDrained() {
    return this == DRAINED || this == DRAINED_AND_LOST;
  }

  public boolean isLost() {
    return this == LOST || this == DRAINED_AND_LOST;
  }
}
