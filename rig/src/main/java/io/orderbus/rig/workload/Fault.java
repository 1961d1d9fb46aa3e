package io.orderbus.rig.workload;

import org.jspecify.annotations.Nullable;

/**
 * One entry of {@code faults}.
 *
 * @param durationNanos null if the fault lasts until the run ends
 * @param peer null for everything other than {@code target}
 * @param delayNanos 0 unless the action is {@code SLOW_DISK} or {@code SLOW_LINK}
 * @param loss 0 unless the action is {@code PACKET_LOSS}
 */
public record Fault(
    long atNanos,
    @Nullable Long durationNanos,
    Action action,
    Selector target,
    @Nullable Selector peer,
    boolean oneWay,
    long delayNanos,
    double loss,
    Disk disk) {

  /** What a fault does to its target. */
  public enum Action {
    STOP,
    KILL,
    POWER_LOSS,
    PAUSE,
    SLOW_DISK,
    CUT,
    SLOW_LINK,
    PACKET_LOSS;

    public boolean isNetworkAction() {
      return this == CUT || this == SLOW_LINK || this == PACKET_LOSS;
    }

    /** Returns whether the process ends, and is restarted when the fault heals. */
    public boolean endsProcess() {
      return this == STOP || this == KILL || this == POWER_LOSS;
    }
  }

  /** The disk with which a process restarts. */
  public enum Disk {
    SAME,
    EMPTY,
    OLD
  }
}
