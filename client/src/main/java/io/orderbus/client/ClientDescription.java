package io.orderbus.client;

import java.time.Duration;
import java.util.List;

/**
 * The connections of one client name from one address, summed over the brokers.
 *
 * @param name the name in its certificate, or empty without TLS
 * @param wireVersion 3 for release 0.3.0, 4 for 0.4.0, and so on
 * @param producerNames some of its producers' names
 * @param appendBytesPerSecond in about the last second, like {@code readBytesPerSecond}
 * @param throttleCount how often a broker has suspended one of its producers, in an overload or for
 *     its quota
 * @param lagRecordCount the committed records that its slowest reader has not been sent
 * @param lag the age of the first of those
 */
public record ClientDescription(
    String name,
    String address,
    int wireVersion,
    List<String> brokerIds,
    int producerCount,
    List<String> producerNames,
    int readerCount,
    long appendBytesPerSecond,
    long readBytesPerSecond,
    boolean atAppendQuota,
    boolean atReplayQuota,
    long throttleCount,
    long lagRecordCount,
    Duration lag) {}
