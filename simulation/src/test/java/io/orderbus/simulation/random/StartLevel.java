package io.orderbus.simulation.random;

import io.orderbus.protocol.SchemaVersions;
import java.util.Locale;

/** The feature level at which a random run starts: the option {@code --level}. */
enum StartLevel {
  CURRENT(SchemaVersions.CURRENT),
  PREVIOUS(SchemaVersions.CURRENT - 1),
  OLDEST(SchemaVersions.OLDEST);

  final int featureLevel;

  StartLevel(int featureLevel) {
    this.featureLevel = featureLevel;
  }

  static StartLevel parse(String text) {
    return valueOf(text.toUpperCase(Locale.ROOT));
  }

  /** Returns the option and a space, or nothing for the default. */
  String formatOption() {
    return this == CURRENT ? "" : "--level " + name().toLowerCase(Locale.ROOT) + " ";
  }
}
