package io.orderbus.protocol.log;

/**
 * One named reader's row in a stream's log.
 *
 * @param readerEpoch the index of the entry with which the newest instance claimed the name
 * @param nonce the client's nonce in that claim
 * @param generation the stream's generation, to which {@code offset} belongs
 * @param offset of the first record that the reader has not processed
 * @param timestampMicros that of the record at {@code offset}, or an estimate that is earlier
 * @param commitMicros when the reader last claimed the name or moved its position
 */
public record NamedReaderState(
    String name,
    long readerEpoch,
    long nonce,
    int generation,
    long offset,
    long timestampMicros,
    long commitMicros) {}
