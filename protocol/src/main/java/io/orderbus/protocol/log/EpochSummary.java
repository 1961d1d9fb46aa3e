package io.orderbus.protocol.log;

/**
 * What one producer epoch has written. Sequences start at 1 and continue across a producer's
 * epochs.
 *
 * @param producerEpoch the index of the entry that opened it, plus one of the {@link EpochShifts}
 * @param openOffset the base offset of that entry
 * @param firstSequence the sequence that its first record has, or would have
 * @param lastSequence the sequence of its last record, or {@code firstSequence - 1}
 * @param endOffset the offset after its last record, or {@code openOffset}
 */
public record EpochSummary(
    long producerEpoch, long openOffset, long firstSequence, long lastSequence, long endOffset) {}
