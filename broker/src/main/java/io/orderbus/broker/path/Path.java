package io.orderbus.broker.path;

import java.util.List;
import java.util.function.Consumer;

/** The links that carry an owner's load in one direction. Each rate is that of one link. */
interface Path {
  /** Measures one link, and passes on whether it carries the rate. */
  @FunctionalInterface
  interface Probe {
    void start(long bytesPerSecond, Consumer<Boolean> callback);
  }

  /** Returns whether a queue delays the load now. */
  boolean isLate();

  /** Returns whether the path was late recently. */
  boolean isCongested();

  /** Returns the rate of the traffic, which is the capacity while the path is late. */
  long getBytesPerSecond();

  /** Returns a probe for each connected link, except the congested ones. */
  List<Probe> listProbes();

  /** Returns how many of the probes must pass. */
  int getRequiredLinkCount();
}
