package io.orderbus.kafka.produce;

/**
 * Where a Kafka producer's newest epoch begins. Its sequences restart at 0 in each epoch, while the
 * stream keeps counting. Each batch's cursor stores it.
 *
 * @param recordCount the records of the earlier epochs, modulo 2^31
 */
record SequenceOrigin(short kafkaEpoch, int recordCount) {
  static final SequenceOrigin FIRST = new SequenceOrigin((short) 0, 0);

  static SequenceOrigin decodeCursor(long cursor) {
    return cursor >= 0
        ? FIRST
        : new SequenceOrigin((short) (~cursor >> Integer.SIZE), (int) ~cursor);
  }

  /**
   * The first origin needs no bits, so its cursor holds the positive {@code producerEpoch} for
   * outcome queries.
   */
  long encodeCursor(long producerEpoch) {
    return equals(FIRST) ? producerEpoch : ~((long) kafkaEpoch << Integer.SIZE | recordCount);
  }

  /**
   * Returns the origin of {@code batchEpoch}, which begins after {@code totalRecordCount} records
   * if it is new.
   */
  SequenceOrigin advanceTo(short batchEpoch, long totalRecordCount) {
    return batchEpoch > kafkaEpoch
        ? new SequenceOrigin(batchEpoch, (int) (totalRecordCount & Integer.MAX_VALUE))
        : this;
  }
}
