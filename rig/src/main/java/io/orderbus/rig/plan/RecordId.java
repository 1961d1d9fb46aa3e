package io.orderbus.rig.plan;

/**
 * The identity of a record within its stream, packed into a non-negative {@code long}: the
 * producer's index (13 bits), the output number (10 bits; 0 for the order itself) and the order's
 * index in its producer's schedule (40 bits).
 */
public final class RecordId {
  /** Stands for a delivered payload that no client sent. */
  public static final long CORRUPT = -1;

  private static final int ORDER_INDEX_BITS = 40;
  private static final int OUTPUT_NUMBER_BITS = 10;

  private RecordId() {}

  public static long encodeOrder(int producerIndex, long orderIndex) {
    return (long) producerIndex << (ORDER_INDEX_BITS + OUTPUT_NUMBER_BITS) | orderIndex;
  }

  /** Returns the identity of an order's output; {@code outputNumber} counts from 1. */
  public static long encodeOutput(long orderId, int outputNumber) {
    return orderId | (long) outputNumber << ORDER_INDEX_BITS;
  }

  public static boolean isOrder(long id) {
    return id >= 0 && getOutputNumber(id) == 0;
  }

  public static int getProducerIndex(long id) {
    return (int) (id >>> (ORDER_INDEX_BITS + OUTPUT_NUMBER_BITS));
  }

  public static long getOrderIndex(long id) {
    return id & ((1L << ORDER_INDEX_BITS) - 1);
  }

  public static String formatId(long id) {
    if (id == CORRUPT) {
      return "a corrupt record";
    }
    String order = "order %d of producer %d".formatted(getOrderIndex(id), getProducerIndex(id));
    return isOrder(id) ? order : "output %d of %s".formatted(getOutputNumber(id), order);
  }

  private static int getOutputNumber(long id) {
    return (int) (id >>> ORDER_INDEX_BITS) & ((1 << OUTPUT_NUMBER_BITS) - 1);
  }
}
