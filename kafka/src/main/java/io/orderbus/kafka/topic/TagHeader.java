package io.orderbus.kafka.topic;

import io.orderbus.client.Producer;
import io.orderbus.kafka.request.RequestException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.Record;

/** A record's tag as a Kafka header, whose value is a decimal number. */
public final class TagHeader {
  public static final String KEY = "orderbus-tag";

  private TagHeader() {}

  public static Header[] createHeaders(long tag) {
    return tag == Producer.NO_TAG
        ? Record.EMPTY_HEADERS
        : new Header[] {new RecordHeader(KEY, formatTag(tag))};
  }

  /** Throws a {@link RequestException} unless {@link #createHeaders} restores the same headers. */
  public static long parseHeaders(Header[] headers) {
    if (headers.length == 0) {
      return Producer.NO_TAG;
    }
    byte[] value = headers[0].value();
    if (headers.length > 1 || !headers[0].key().equals(KEY) || value == null) {
      throw new RequestException(
          Errors.INVALID_RECORD, "a stream stores no headers, except one named " + KEY);
    }
    long tag;
    try {
      tag = Long.parseLong(new String(value, StandardCharsets.US_ASCII));
    } catch (NumberFormatException _) {
      tag = Producer.NO_TAG;
    }
    if (tag == Producer.NO_TAG || !Arrays.equals(value, formatTag(tag))) {
      throw new RequestException(
          Errors.INVALID_RECORD,
          "the header %s must be a nonzero 64-bit decimal number, without leading zeros or a plus sign"
              .formatted(KEY));
    }
    return tag;
  }

  private static byte[] formatTag(long tag) {
    return Long.toString(tag).getBytes(StandardCharsets.US_ASCII);
  }
}
