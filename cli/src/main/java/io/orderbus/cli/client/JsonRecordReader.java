package io.orderbus.cli.client;

import io.orderbus.client.Producer;
import io.orderbus.server.process.CommandException;
import io.orderbus.server.process.ExitCode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Reads the output of {@code consume --json}: each object's {@code payload_base64}, and its {@code
 * tag} if it has one. Skips blank lines and producer events.
 */
final class JsonRecordReader implements RecordSource {
  /** The largest record in Base64, even if each character is an escaped slash. */
  private static final int MAX_LINE_BYTES = 3 * Producer.MAX_RECORD_BYTES;

  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(
              DeserializationFeature.FAIL_ON_TRAILING_TOKENS,
              DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY)
          .build();

  private static final Set<String> EVENT_KEYS =
      Set.of(
          "stream",
          "offset",
          "timestamp_us",
          "event",
          "event_id",
          "producer",
          "producer_epoch",
          "last_sequence");

  private final LineReader lines;
  private long tag;
  private long skippedCount;

  JsonRecordReader(InputStream input) {
    this.lines = new LineReader(input, MAX_LINE_BYTES);
  }

  @Override
  public @Nullable ByteBuffer pollRecord() {
    for (ByteBuffer line; (line = lines.pollRecord()) != null; ) {
      JsonNode object = parseLine(line);
      if (object.has("payload_base64") || !(object.isMissingNode() || isProducerEvent(object))) {
        tag = parseTag(object.path("tag"));
        return parsePayload(object.path("payload_base64"));
      }
      skippedCount++;
    }
    return null;
  }

  @Override
  public boolean fillBuffer() throws IOException {
    return lines.fillBuffer();
  }

  @Override
  public long getTag() {
    return tag;
  }

  @Override
  public long getSkippedCount() {
    return skippedCount;
  }

  @Override
  public String getUnitName() {
    return lines.getUnitName();
  }

  /** An application's own object can have an {@code event_id} too. */
  private static boolean isProducerEvent(JsonNode object) {
    return object.path("event").isString()
        && object.path("event_id").isIntegralNumber()
        && EVENT_KEYS.containsAll(object.propertyNames());
  }

  private JsonNode parseLine(ByteBuffer line) {
    try {
      return MAPPER.readTree(line.array(), line.arrayOffset() + line.position(), line.remaining());
    } catch (JacksonException e) {
      throw createError("invalid JSON: " + e.getOriginalMessage());
    }
  }

  private long parseTag(JsonNode value) {
    if (value.isMissingNode()) {
      return Producer.NO_TAG;
    }
    if (!value.isIntegralNumber() || !value.canConvertToLong()) {
      throw createError("\"tag\" must be a signed 64-bit integer");
    }
    return value.longValue();
  }

  private ByteBuffer parsePayload(JsonNode value) {
    if (!value.isString()) {
      throw createError("expected an object with the string \"payload_base64\"");
    }
    byte[] payload;
    try {
      payload = Base64.getDecoder().decode(value.stringValue());
    } catch (IllegalArgumentException e) {
      throw createError("\"payload_base64\" is invalid: " + e.getMessage());
    }
    if (payload.length > Producer.MAX_RECORD_BYTES) {
      throw createError(
          "a payload of %d bytes exceeds the record size limit of %d bytes"
              .formatted(payload.length, Producer.MAX_RECORD_BYTES));
    }
    return ByteBuffer.wrap(payload);
  }

  private CommandException createError(String cause) {
    return new CommandException(
        ExitCode.INVALID_INPUT, "line %d: %s".formatted(lines.getLineCount(), cause));
  }
}
