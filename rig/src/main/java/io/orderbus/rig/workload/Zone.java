package io.orderbus.rig.workload;

import java.util.Locale;

/** One of the three zones. */
public enum Zone {
  A,
  B,
  C;

  /** Returns the zone {@code steps} after this one; the next zone after {@code C} is {@code A}. */
  public Zone plus(int steps) {
    return values()[Math.floorMod(ordinal() + steps, values().length)];
  }

  /** Returns the name used in workload files: {@code a}, {@code b} or {@code c}. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
