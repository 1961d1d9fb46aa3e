package io.orderbus.simulation.random;

/** What {@link FaultInjector} can do to a host. */
enum FaultKind {
  KILL,
  PAUSE,
  DRAIN,
  POWER_LOSS,
  ZONE_POWER_LOSS,
  TOTAL_POWER_LOSS,
  HOST_CUT,
  ZONE_CUT,
  /** The host loses one link, in one direction or both. */
  LINK_CUT,
  /** The host loses its links to all hosts of one role, in one direction or both. */
  ROLE_CUT,
  /** What one target sends to the other targets is lost, delayed, slow or reset. */
  FORWARDING_PATH,
  /** A broker loses its links to all controllers. */
  CONTROLLER_CUT,
  /** Packets to the host's listen port are dropped. The connections that it opens work. */
  BLOCKED_LISTEN_PORT,
  /** Packets of full size to a broker are dropped. */
  INBOUND_MTU,
  /** Each route between two hosts is cut or not, at random. */
  RANDOM_CUT,
  /**
   * The host's last messages reach only some hosts, and then it is killed while a target pauses. So
   * a takeover finds unequal tails, and cannot ask every member. Sometimes a disk is damaged too.
   */
  PARTIAL_SEND_AND_KILL,
  /**
   * An owner is killed while all targets sync slowly, and one broker gets no metadata. So a fence
   * finds queued entries, which that broker can still commit in the old epoch.
   */
  KILL_DURING_SYNC,
  /** A server stops, and its address leads to another server. */
  REUSED_ADDRESS,
  /** A second process, of the same role or not, runs with the node id of a server. */
  DUPLICATE_PROCESS,
  DELAY,
  /** All that the host sends shares a slow link. */
  HOST_BANDWIDTH,
  /** So does all that the host's zone sends to the others. */
  ZONE_BANDWIDTH,
  /** Each connection to a broker's listen port is slow. */
  INBOUND_BANDWIDTH,
  RESET,
  SLOW_DISK,
  FAILING_DISK,
  /** Reads of some blocks fail on one or all targets, which may lose power and start with them. */
  UNREADABLE_BLOCKS,
  FULL_DISK,
  /** The disks of all targets, or of all controllers, are full. */
  ALL_DISKS_FULL,
  HUNG_DISK,
  /** The host returns with an empty, old or corrupt disk. */
  DAMAGED_DISK,
  /** The host restarts with an empty, foreign or swapped data or spill directory. */
  WRONG_DIRECTORY,
  /** Every target does so, in a rolling restart. */
  ROLLING_WRONG_DIRECTORY,
  OBJECT_STORE,
  /** One broker cannot reach the object store. */
  OBJECT_STORE_CUT,
  WRONG_BUCKET,
  DELETED_BUCKET_MARKERS,
  /** The wall clock of a process jumps by up to an hour, and is not corrected. */
  CLOCK_JUMP,
  /** The wall clock of one machine is wrong by up to ten years. */
  WRONG_CLOCK
}
