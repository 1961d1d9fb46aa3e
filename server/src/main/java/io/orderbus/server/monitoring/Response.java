package io.orderbus.server.monitoring;

import java.nio.charset.StandardCharsets;

/** The answer to an HTTP request. */
record Response(int status, String contentType, byte[] body) {
  static Response createText(int status, String line) {
    return new Response(
        status, "text/plain; charset=utf-8", (line + "\n").getBytes(StandardCharsets.UTF_8));
  }
}
