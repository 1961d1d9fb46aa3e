package io.orderbus.client;

import java.time.Duration;
import java.time.Instant;

/**
 * The stored state of a {@linkplain ReaderOptions#withName named reader}, whether it runs or not.
 *
 * @param offset its committed position: the first record that it has not processed
 * @param stale whether the stream was restored, or a loss was accepted, after that commit. The
 *     reader then cannot open until its position is set, and it lags by all retained records.
 * @param lagRecordCount the committed records from {@code offset} on
 * @param lag the age of the first of them. For one that has left the owner's memory, it is an
 *     estimate from the time of the commit.
 * @param commitTime when it last opened or moved its position
 */
public record NamedReader(
    String name,
    long offset,
    boolean stale,
    long lagRecordCount,
    Duration lag,
    Instant commitTime) {}
