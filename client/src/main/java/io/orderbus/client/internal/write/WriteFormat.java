package io.orderbus.client.internal.write;

/**
 * The layout of a write inside the client, from the {@link WriteRing} to its outcome.
 *
 * <pre>
 *  0  int32  length of the whole write
 *  4  int32  producerId, within this client
 *  8  int64  correlationId
 * 16  int64  deadline, in the event loop's nanoseconds
 * 24  int64  cursor, if flagged
 * 32  int32  generation; see {@link ProducerGate}
 * 36  uint16 flags
 * 38  uint16 recordCount
 * 40         the records, as in a batch
 * </pre>
 *
 * In the first write of a transmitted batch, the length and the record count of that batch replace
 * {@code producerId} and {@code generation}.
 */
public final class WriteFormat {
  public static final int LENGTH = 0;
  public static final int PRODUCER_ID = 4;
  public static final int CORRELATION_ID = 8;
  public static final int DEADLINE = 16;
  public static final int CURSOR = 24;
  public static final int GENERATION = 32;
  public static final int FLAGS = 36;
  public static final int RECORD_COUNT = 38;
  static final int BATCH_LENGTH = PRODUCER_ID;
  static final int BATCH_RECORD_COUNT = GENERATION;
  public static final int HEADER_BYTES = 40;

  public static final int CURSOR_FLAG = 1;

  /** The result goes to the future that {@code correlationId} identifies, not to the listener. */
  public static final int FUTURE_FLAG = 2;

  private WriteFormat() {}
}
