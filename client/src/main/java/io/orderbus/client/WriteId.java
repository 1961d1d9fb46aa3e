package io.orderbus.client;

import io.orderbus.protocol.Limits;

/**
 * The identity of a transmitted write, for {@link OrderbusClient#getAppendOutcome}.
 *
 * @param sequence of the record, or of the batch's first record
 */
public record WriteId(String streamName, String producerName, long producerEpoch, long sequence) {
  public WriteId {
    Limits.checkName("stream name", streamName);
    Limits.checkName("producer name", producerName);
    if (producerEpoch < 1 || sequence < 1) {
      throw new IllegalArgumentException(
          "producerEpoch=%d and sequence=%d must be positive".formatted(producerEpoch, sequence));
    }
  }
}
