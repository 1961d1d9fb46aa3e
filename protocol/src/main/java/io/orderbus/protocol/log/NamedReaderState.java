package io.orderbus.protocol.log;

import io.orderbus.protocol.codec.Since;

/**
 * One named reader's row in a stream's log.
 *
 * @param readerEpoch the index of the entry with which the newest instance claimed the name
 * @param nonce the client's nonce in that claim
 * @param generation the stream's generation, to which {@code offset} belongs
 * @param offset of the first record that the reader has not processed
 * @param timestampMicros that of the record at {@code offset}, or an estimate that is earlier
 * @param commitMicros when the reader last claimed the name or moved its position
 * @param startMicros the reader omits all before the first record or event with at least this
 *     timestamp; 0 once its position has passed that one
 * @param ownerDigest of the name of the client that may change it, or 0 until one has used it
 */
public record NamedReaderState(
    String name,
    long readerEpoch,
    long nonce,
    int generation,
    long offset,
    long timestampMicros,
    long commitMicros,
    @Since(6) long startMicros,
    @Since(6) long ownerDigest) {}
