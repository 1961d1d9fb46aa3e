package io.orderbus.benchmark.aeron;

/** The byte offsets of the fields of the service's two messages. */
final class Messages {
  // Both messages start with these.
  static final int PRODUCER_ID = 0;
  static final int BATCH_NUMBER = 8;

  // A batch. Each record is a 32-bit length and the payload.
  static final int STREAM_ID = 16;
  static final int RECORD_COUNT = 24;
  static final int RECORDS = 28;

  // An acknowledgement.
  static final int BASE_OFFSET = 16;
  static final int ACKNOWLEDGEMENT_BYTES = 24;

  private Messages() {}
}
