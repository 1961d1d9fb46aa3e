package io.orderbus.rig.bus;

import java.nio.ByteBuffer;

/** Reads one stream in order, across failures of the bus. For use by one thread. */
public interface BusReader {
  /** Receives records. */
  @FunctionalInterface
  interface Handler {
    /** {@code payload} is valid only during this call. */
    void handleRecord(long offset, ByteBuffer payload);
  }

  /** Passes up to {@code maxRecordCount} available records to {@code handler}; returns how many. */
  int pollRecords(Handler handler, int maxRecordCount);
}
