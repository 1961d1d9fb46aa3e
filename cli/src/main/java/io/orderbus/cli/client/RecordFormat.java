package io.orderbus.cli.client;

import io.orderbus.client.Producer;
import java.io.InputStream;
import java.util.Locale;

/** How {@code produce} reads records and {@code consume} writes them. */
enum RecordFormat {
  /** Text, with one record per line. */
  LINES,
  /** One JSON object per line, with the tag and the payload in Base64. */
  JSON,
  /** A 2-byte big-endian length before each record, as in an ITCH file. */
  LENGTH16,
  /** A 4-byte big-endian length before each record. */
  LENGTH32;

  static final String DESCRIPTION =
      "lines (default) for text; json; or length16 or length32, for a big-endian length of that"
          + " many bits before each record.";

  RecordSource createSource(InputStream input) {
    return switch (this) {
      case LINES -> new LineReader(input, Producer.MAX_RECORD_BYTES);
      case JSON -> new JsonRecordReader(input);
      case LENGTH16 -> new LengthPrefixedReader(input, Short.BYTES);
      case LENGTH32 -> new LengthPrefixedReader(input, Integer.BYTES);
    };
  }

  /** Returns the value of {@code --format}. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
