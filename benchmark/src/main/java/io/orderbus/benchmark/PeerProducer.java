package io.orderbus.benchmark;

import io.orderbus.rig.bus.BusProducer;
import java.util.OptionalLong;

/** The only instance of a producer. It stores no cursor, is never fenced and never halts. */
public interface PeerProducer extends BusProducer {
  @Override
  default long getInitialCursor() {
    return 0;
  }

  @Override
  default OptionalLong tryResume() {
    return OptionalLong.empty();
  }

  @Override
  default boolean isFenced() {
    return false;
  }

  /** Does nothing: the client releases its producers. */
  @Override
  default void close() {}
}
