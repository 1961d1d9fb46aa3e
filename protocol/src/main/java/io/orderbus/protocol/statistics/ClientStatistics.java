package io.orderbus.protocol.statistics;

import io.orderbus.protocol.statistics.StreamStatistics.Lag;
import java.util.List;

/**
 * The connections of one client name from one host to one broker.
 *
 * @param name the name in the certificate, or empty without TLS
 * @param host the connections' source address, without a port
 * @param wireVersion the lowest of the connections
 * @param producerNames some of the attached producers' names
 * @param appends the records that the broker has taken, with their length prefixes and tags
 * @param reads the entries that it has delivered
 * @param throttleCount how often it has suspended a producer, in an overload or for a quota
 * @param readerLag that of the reader that is the most records behind
 */
public record ClientStatistics(
    String name,
    String host,
    int wireVersion,
    int connectionCount,
    int producerCount,
    List<String> producerNames,
    int readerCount,
    Traffic appends,
    Traffic reads,
    long throttleCount,
    Lag readerLag) {
  public static final int MAX_PRODUCER_NAMES = 3;

  /**
   * The traffic of one direction.
   *
   * @param totalBytes since the first of the connections opened
   * @param bytesPerSecond in about the last second
   * @param atQuota whether the name has used up its quota for this direction
   */
  public record Traffic(long totalBytes, long bytesPerSecond, boolean atQuota) {}
}
