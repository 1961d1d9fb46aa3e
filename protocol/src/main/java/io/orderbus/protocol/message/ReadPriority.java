package io.orderbus.protocol.message;

/** What waits for a read from a target, most important first. */
public enum ReadPriority {
  /** A takeover. Such reads have their own threads and connection. */
  URGENT,
  /** A producer or a query. */
  SEARCH,
  /** An upload, which frees the target's space. */
  OFFLOAD,
  /** A reader of recent entries. */
  CATCH_UP,
  /** A reader of older entries. */
  REPLAY,
  /** A new copy of a closed segment. */
  REPAIR
}
