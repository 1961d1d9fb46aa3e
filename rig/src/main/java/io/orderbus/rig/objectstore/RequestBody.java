package io.orderbus.rig.objectstore;

import com.sun.net.httpserver.Headers;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.zip.CRC32C;

/** Decodes the body of a PutObject request, and verifies its CRC32C header but no signature. */
final class RequestBody {
  static final String CHECKSUM_HEADER = "x-amz-checksum-crc32c";
  static final int BUFFER_BYTES = 64 << 10;

  private final InputStream input;
  private final OutputStream output;
  private final byte[] buffer = new byte[BUFFER_BYTES];
  private final CRC32C checksum = new CRC32C();

  private RequestBody(InputStream input, OutputStream output) {
    this.input = input;
    this.output = output;
  }

  /** Copies the object's content to {@code output}, and throws if it is incomplete or corrupt. */
  static void copyContent(Headers headers, InputStream input, OutputStream output)
      throws IOException {
    RequestBody body = new RequestBody(input, output);
    String contentLength = headers.getFirst("Content-Length");
    if (headers.containsKey("x-amz-decoded-content-length")) {
      body.copyChunks();
    } else if (contentLength != null) {
      body.copyBytes(Long.parseLong(contentLength));
    } else {
      throw new S3Error(411, "MissingContentLength", "the Content-Length header is required");
    }
    String expected = headers.getFirst(CHECKSUM_HEADER);
    String actual = body.formatChecksum();
    if (expected != null && !expected.equals(actual)) {
      throw new S3Error(400, "BadDigest", "the body has CRC32C=" + actual + ", not " + expected);
    }
  }

  private String formatChecksum() {
    ByteBuffer value = ByteBuffer.allocate(Integer.BYTES).putInt((int) checksum.getValue());
    return Base64.getEncoder().encodeToString(value.array());
  }

  /** An aws-chunked body repeats {@code HEX_SIZE[;signature] CRLF DATA CRLF} until size 0. */
  private void copyChunks() throws IOException {
    while (true) {
      long chunkBytes = Long.parseLong(Exchange.readLine(input).split(";")[0], 16);
      if (chunkBytes == 0) {
        input.transferTo(OutputStream.nullOutputStream());
        return;
      }
      copyBytes(chunkBytes);
      if (!Exchange.readLine(input).isEmpty()) {
        throw new S3Error(400, "InvalidRequest", "a chunk exceeds its size of " + chunkBytes);
      }
    }
  }

  private void copyBytes(long byteCount) throws IOException {
    for (long remaining = byteCount; remaining > 0; remaining -= BUFFER_BYTES) {
      int length = (int) Math.min(remaining, BUFFER_BYTES);
      if (input.readNBytes(buffer, 0, length) < length) {
        throw new EOFException("the request body ended before byteCount=" + byteCount);
      }
      output.write(buffer, 0, length);
      checksum.update(buffer, 0, length);
    }
  }
}
