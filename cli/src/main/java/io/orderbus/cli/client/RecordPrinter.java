package io.orderbus.cli.client;

import io.orderbus.client.RecordHandler;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Base64;

/** Writes each record as one line: its bytes unchanged, or a JSON object. */
final class RecordPrinter implements RecordHandler {
  private static final int BUFFER_BYTES = 256 << 10;

  private final OutputStream output;
  private final boolean json;

  RecordPrinter(OutputStream output, boolean json) {
    this.output = new BufferedOutputStream(output, BUFFER_BYTES);
    this.json = json;
  }

  @Override
  public void handleRecord(long offset, long timestampMicros, ByteBuffer payload) {
    byte[] bytes = new byte[payload.remaining()];
    payload.get(payload.position(), bytes);
    try {
      output.write(json ? formatJson(offset, timestampMicros, bytes) : bytes);
      output.write('\n');
    } catch (IOException e) {
      throw createWriteError(e);
    }
  }

  void flush() {
    try {
      output.flush();
    } catch (IOException e) {
      throw createWriteError(e);
    }
  }

  private static byte[] formatJson(long offset, long timestampMicros, byte[] payload) {
    String object =
        "{\"offset\":"
            + offset
            + ",\"timestamp_us\":"
            + timestampMicros
            + ",\"payload_base64\":\""
            + Base64.getEncoder().encodeToString(payload)
            + "\"}";
    return object.getBytes(StandardCharsets.US_ASCII);
  }

  private static UncheckedIOException createWriteError(IOException cause) {
    return new UncheckedIOException("cannot write standard output: " + cause.getMessage(), cause);
  }
}
