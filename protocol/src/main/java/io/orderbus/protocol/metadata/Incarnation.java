package io.orderbus.protocol.metadata;

import java.util.HexFormat;
import java.util.random.RandomGenerator;

/**
 * An incarnation is the random number with which a cluster's controllers begin their log. Stream
 * ids, epochs and metadata versions have a meaning only within it, so it separates two clusters
 * that have the same {@code cluster_id}. See journal/cluster-incarnation.md.
 */
public final class Incarnation {
  /** The value of a process or disk that has not joined a cluster yet. */
  public static final long UNKNOWN = -1;

  private Incarnation() {}

  public static long create(RandomGenerator random) {
    return random.nextLong(1, Long.MAX_VALUE);
  }

  /** Returns whether both are known, and differ. */
  public static boolean conflict(long first, long second) {
    return first != UNKNOWN && second != UNKNOWN && first != second;
  }

  public static String format(long incarnation) {
    return HexFormat.of().toHexDigits(incarnation);
  }
}
