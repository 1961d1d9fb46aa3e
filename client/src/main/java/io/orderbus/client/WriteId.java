package io.orderbus.client;

import io.orderbus.protocol.Limits;

/**
 * The identity of a transmitted write, for {@link OrderbusClient#getAppendOutcome}.
 *
 * @param streamId from {@link Producer#getStreamId}. It distinguishes a deleted stream from a later
 *     one of the same name, which reuses its sequences.
 * @param sequence of the record, or of the batch's first record
 */
public record WriteId(
    String streamName, int streamId, String producerName, long producerEpoch, long sequence) {

  public WriteId {
    Limits.checkName("stream name", streamName);
    Limits.checkName("producer name", producerName);
    if (streamId < 1) {
      throw new IllegalArgumentException("streamId=%d must be positive".formatted(streamId));
    }
    if (producerEpoch < 1 || sequence < 1) {
      throw new IllegalArgumentException(
          "producerEpoch=%d and sequence=%d must be positive".formatted(producerEpoch, sequence));
    }
  }
}
