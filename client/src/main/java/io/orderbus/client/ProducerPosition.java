package io.orderbus.client;

import java.util.OptionalLong;

/**
 * What a producer had committed when an epoch of it was opened.
 *
 * @param producerEpoch the opened epoch
 * @param lastSequence the sequence of the last committed record, or 0. Sequences count a producer's
 *     committed records from 1, across its epochs and instances.
 * @param cursor the cursor of the last committed batch that had one
 */
public record ProducerPosition(long producerEpoch, long lastSequence, OptionalLong cursor) {}
