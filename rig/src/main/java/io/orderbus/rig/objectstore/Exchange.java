package io.orderbus.rig.objectstore;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.sun.net.httpserver.Headers;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ProtocolException;
import java.net.URI;
import java.util.Objects;

/** One HTTP/1.1 request and its response. A body must have a {@code Content-Length}. */
final class Exchange {
  private static final int MAX_LINE_LENGTH = 8 << 10;
  private static final int MAX_HEADER_COUNT = 100;

  private final InputStream input;
  private final OutputStream output;
  private final String method;
  private final URI uri;
  private final Headers requestHeaders = new Headers();
  private final Headers responseHeaders = new Headers();
  private final InputStream requestBody = new BodyStream();
  private long remainingBodyBytes;

  /** Reads the next request up to its body. Throws {@link EOFException} if there is none. */
  Exchange(InputStream input, OutputStream output) throws IOException {
    this.input = input;
    this.output = output;
    String[] requestLine = splitLine(readLine(input), " ", 3);
    method = requestLine[0];
    uri = URI.create(requestLine[1]);
    int headerCount = 0;
    for (String line = readLine(input); !line.isEmpty(); line = readLine(input)) {
      String[] header = splitLine(line, ":", 2);
      if (++headerCount > MAX_HEADER_COUNT || header[0].equalsIgnoreCase("Transfer-Encoding")) {
        throw new ProtocolException("header %d is refused: %s".formatted(headerCount, line));
      }
      requestHeaders.add(header[0], header[1].strip());
    }
    remainingBodyBytes =
        Long.parseLong(Objects.requireNonNullElse(requestHeaders.getFirst("Content-Length"), "0"));
    if (requestHeaders.containsKey("Expect")) {
      output.write("HTTP/1.1 100 Continue\r\n\r\n".getBytes(ISO_8859_1));
    }
  }

  /** Returns the next line without its terminator. */
  static String readLine(InputStream input) throws IOException {
    StringBuilder line = new StringBuilder();
    for (int next = input.read(); next != '\n'; next = input.read()) {
      if (next < 0 || line.length() == MAX_LINE_LENGTH) {
        throw new EOFException("no line terminator after " + line.length() + " bytes");
      }
      line.append((char) next);
    }
    return line.toString().strip();
  }

  String getRequestMethod() {
    return method;
  }

  URI getRequestUri() {
    return uri;
  }

  Headers getRequestHeaders() {
    return requestHeaders;
  }

  InputStream getRequestBody() {
    return requestBody;
  }

  Headers getResponseHeaders() {
    return responseHeaders;
  }

  /** Skips the rest of the request, and returns the stream for exactly {@code bodyBytes}. */
  OutputStream startResponse(int status, long bodyBytes) throws IOException {
    requestBody.transferTo(OutputStream.nullOutputStream());
    StringBuilder head = new StringBuilder("HTTP/1.1 " + status + " \r\n");
    responseHeaders.set("Content-Length", Long.toString(bodyBytes));
    responseHeaders.forEach(
        (name, values) -> values.forEach(value -> head.append(name + ": " + value + "\r\n")));
    output.write(head.append("\r\n").toString().getBytes(ISO_8859_1));
    return output;
  }

  private static String[] splitLine(String line, String separator, int partCount)
      throws ProtocolException {
    String[] parts = line.split(separator, partCount);
    if (parts.length != partCount) {
      throw new ProtocolException("expected %d parts in: %s".formatted(partCount, line));
    }
    return parts;
  }

  private final class BodyStream extends InputStream {
    @Override
    public int read() throws IOException {
      byte[] next = new byte[1];
      return read(next, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(next[0]);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      if (remainingBodyBytes <= 0) {
        return -1;
      }
      int byteCount = input.read(bytes, offset, (int) Math.min(length, remainingBodyBytes));
      if (byteCount < 0) {
        throw new EOFException("the request body lacks " + remainingBodyBytes + " bytes");
      }
      remainingBodyBytes -= byteCount;
      return byteCount;
    }
  }
}
