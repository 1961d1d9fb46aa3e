package io.orderbus.protocol.log;

import io.orderbus.protocol.codec.Since;

/** What an {@link Entry} holds. Only {@link #DATA} entries take offsets. */
public enum EntryType {
  /** One or more producer batches; see {@link BatchReader}. */
  DATA,
  /** The {@link ProducerState} after an open. */
  PRODUCER_OPENED,
  /** The {@link ProducerState} after its epoch has ended. */
  PRODUCER_CLOSED,
  /** A {@link Checkpoint}: all that is needed to apply the following entries. */
  CHECKPOINT,
  /** No body. Its commit proves that the owner was current when it was appended. */
  BARRIER,

  /**
   * What a reader's filter selects from a range of offsets; see {@link SelectionFormat}. Sent only
   * to readers, and never part of a log.
   */
  SELECTION,

  /** A {@link PagingChange}. */
  PRODUCER_PAGING,

  /** A {@link ReaderChange}. */
  @Since(4)
  READER_CHANGE,

  /** A {@link #SELECTION} that also has each record's sequence, and the ends of batches. */
  @Since(4)
  DETAILED_SELECTION,

  /** A data entry without its records. Relayed only to followers, and never stored. */
  @Since(4)
  BATCH_HEADERS;

  public boolean isSelection() {
    return this == SELECTION || this == DETAILED_SELECTION;
  }
}
