package io.orderbus.cli.client;

import io.orderbus.client.Producer;
import io.orderbus.server.process.CommandException;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Parses records from an input stream, in fixed memory. */
interface RecordSource {
  /**
   * Returns the next record that is already buffered, valid until the next call, or null.
   *
   * @throws CommandException if the input is invalid, with the position
   */
  @Nullable ByteBuffer pollRecord();

  /**
   * Blocks for more input, after {@link #pollRecord} returned null. Returns false if none is left.
   */
  boolean fillBuffer() throws IOException;

  /** Returns the tag of the last polled record. */
  default long getTag() {
    return Producer.NO_TAG;
  }

  /** Returns how many units of the input before the last polled record were no records. */
  default long getSkippedCount() {
    return 0;
  }

  /** Returns the noun with which messages count this source's records. */
  default String getUnitName() {
    return "record";
  }
}
