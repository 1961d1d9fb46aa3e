package io.orderbus.kafka.produce;

/**
 * Where a Kafka producer's newest epoch begins. Its sequences restart at 0 in each epoch, while the
 * stream keeps counting. Each batch's cursor stores it, with that batch's length.
 *
 * @param recordCount the stream's count of the producer's records at sequence 0, modulo 2^31
 */
record SequenceOrigin(short kafkaEpoch, int recordCount) {
  static final SequenceOrigin FIRST = new SequenceOrigin((short) 0, 0);

  private static final int BATCH_LENGTH_SHIFT = Integer.SIZE + Short.SIZE;

  /** An endpoint of release 0.5.0 has stored the first origin as a positive number. */
  static SequenceOrigin decodeCursor(long cursor) {
    return cursor >= 0
        ? FIRST
        : new SequenceOrigin((short) (~cursor >> Integer.SIZE), (int) ~cursor);
  }

  /**
   * Returns the record count of the batch that has stored {@code cursor}, or 0 if it is unknown.
   */
  static int decodeBatchLength(long cursor) {
    return cursor >= 0 ? 0 : (int) (~cursor >> BATCH_LENGTH_SHIFT);
  }

  long encodeCursor(int batchLength) {
    long storedLength = batchLength <= Short.MAX_VALUE ? batchLength : 0;
    return ~(storedLength << BATCH_LENGTH_SHIFT | (long) kafkaEpoch << Integer.SIZE | recordCount);
  }

  /** Returns the origin with which {@code batch} follows {@code totalRecordCount} records. */
  static SequenceOrigin alignWith(DecodedBatch batch, long totalRecordCount) {
    return new SequenceOrigin(
        batch.producerEpoch(),
        (int) ((totalRecordCount - batch.baseSequence()) & Integer.MAX_VALUE));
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
