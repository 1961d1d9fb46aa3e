package io.orderbus.client;

/**
 * The rates that all clients with one name may use together, in the whole cluster.
 *
 * @param clientName the name in their certificates
 * @param appendBytesPerSecond or {@link #NONE}
 * @param replayBytesPerSecond for records that are over 10 s old, or {@link #NONE}
 */
public record Quota(String clientName, long appendBytesPerSecond, long replayBytesPerSecond) {
  /** The rate that sets no limit. */
  public static final long NONE = 0;
}
