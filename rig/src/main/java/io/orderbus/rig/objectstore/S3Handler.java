package io.orderbus.rig.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URLDecoder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * PutObject, CopyObject, GetObject, DeleteObject, ListObjectsV2 and HeadBucket on one path-style
 * bucket. Thread-safe.
 */
final class S3Handler implements BlockingHttpServer.Handler {
  static final String COPY_SOURCE_HEADER = "x-amz-copy-source";

  private static final int MAX_KEYS_PER_PAGE = 1000;
  private static final Pattern RANGE = Pattern.compile("bytes=(?:(\\d+)-(\\d+)?|-(\\d+))");
  private static final Set<String> LIST_PARAMETERS =
      Set.of("list-type", "prefix", "start-after", "continuation-token", "max-keys");

  private final String bucketName;
  private final Bucket bucket;

  S3Handler(String bucketName, Bucket bucket) {
    this.bucketName = bucketName;
    this.bucket = bucket;
  }

  @Override
  public void handleRequest(Exchange exchange) throws IOException {
    try {
      dispatchRequest(exchange);
    } catch (NumberFormatException e) {
      sendError(exchange, new S3Error(400, "InvalidArgument", e.toString()));
    } catch (S3Error e) {
      sendError(exchange, e);
    }
  }

  private void dispatchRequest(Exchange exchange) throws IOException {
    String[] path = exchange.getRequestUri().getPath().split("/", 3);
    if (!path[1].equals(bucketName)) {
      throw new S3Error(404, "NoSuchBucket", "the only bucket is " + bucketName);
    }
    String key = path.length == 3 ? path[2] : "";
    String method = exchange.getRequestMethod();
    Map<String, String> query = parseQuery(exchange);
    boolean isObjectRequest = !key.isEmpty() && query.isEmpty();
    if (isObjectRequest) {
      // An entity tag is opaque. Clients only check that there is one.
      exchange.getResponseHeaders().set("ETag", "\"0-1\"");
    }
    String copySource = exchange.getRequestHeaders().getFirst(COPY_SOURCE_HEADER);
    if (isObjectRequest && method.equals("PUT") && copySource != null) {
      copyObject(exchange, URLDecoder.decode(copySource, UTF_8).replaceFirst("/?[^/]+/", ""), key);
    } else if (isObjectRequest && method.equals("PUT")) {
      putObject(exchange, key);
    } else if (isObjectRequest && method.equals("GET")) {
      getObject(exchange, key);
    } else if (isObjectRequest && method.equals("DELETE")) {
      bucket.deleteObject(key);
      exchange.startResponse(204, 0);
    } else if (key.isEmpty() && method.equals("HEAD")) {
      exchange.startResponse(200, 0);
    } else if (query.containsKey("list-type") && LIST_PARAMETERS.containsAll(query.keySet())) {
      listObjects(exchange, query);
    } else {
      throw new S3Error(
          501, "NotImplemented", method + " " + exchange.getRequestUri() + " is not supported");
    }
  }

  private void putObject(Exchange exchange, String key) throws IOException {
    Headers headers = exchange.getRequestHeaders();
    bucket.putObject(
        key,
        "*".equals(headers.getFirst("If-None-Match")),
        output -> RequestBody.copyContent(headers, exchange.getRequestBody(), output));
    String checksum = headers.getFirst(RequestBody.CHECKSUM_HEADER);
    if (checksum != null) {
      exchange.getResponseHeaders().set(RequestBody.CHECKSUM_HEADER, checksum);
    }
    exchange.startResponse(200, 0);
  }

  private void copyObject(Exchange exchange, String sourceKey, String key) throws IOException {
    try (FileChannel source = bucket.openObject(sourceKey)) {
      bucket.putObject(
          key, /* requireAbsent= */ false, Channels.newInputStream(source)::transferTo);
    }
    sendCopyResult(exchange);
  }

  static void sendCopyResult(Exchange exchange) throws IOException {
    sendXml(exchange, 200, "<CopyObjectResult><ETag>0-1</ETag></CopyObjectResult>");
  }

  private void getObject(Exchange exchange, String key) throws IOException {
    try (FileChannel file = bucket.openObject(key)) {
      String rangeHeader = exchange.getRequestHeaders().getFirst("Range");
      ByteRange range = new ByteRange(0, file.size());
      if (rangeHeader != null) {
        range = parseRange(rangeHeader, file.size());
        String contentRange = "bytes " + range.start + "-" + (range.end - 1) + "/" + file.size();
        exchange.getResponseHeaders().set("Content-Range", contentRange);
      }
      long length = range.end - range.start;
      OutputStream body = exchange.startResponse(rangeHeader == null ? 200 : 206, length);
      // FileChannel.transferTo would write to the socket in pieces of 8 KiB.
      byte[] buffer = new byte[RequestBody.BUFFER_BYTES];
      InputStream content = Channels.newInputStream(file.position(range.start));
      for (long position = range.start; position < range.end; position += buffer.length) {
        int byteCount =
            content.readNBytes(buffer, 0, (int) Math.min(range.end - position, buffer.length));
        body.write(buffer, 0, byteCount);
      }
    }
  }

  /** {@code end} is exclusive. */
  private record ByteRange(long start, long end) {}

  private static ByteRange parseRange(String header, long size) {
    Matcher matcher = RANGE.matcher(header);
    if (matcher.matches()) {
      String suffixLength = matcher.group(3);
      String lastIndex = matcher.group(2);
      long start =
          suffixLength == null
              ? Long.parseLong(matcher.group(1))
              : Math.max(0, size - Long.parseLong(suffixLength));
      long end = lastIndex == null ? size : Math.min(size - 1, Long.parseLong(lastIndex)) + 1;
      if (start < end) {
        return new ByteRange(start, end);
      }
    }
    throw new S3Error(416, "InvalidRange", "Range=" + header + " is invalid for size=" + size);
  }

  /** A continuation token is the last key of its page. */
  private void listObjects(Exchange exchange, Map<String, String> query) throws IOException {
    String startAfter =
        query.getOrDefault("continuation-token", query.getOrDefault("start-after", ""));
    int pageSize = getPageSize(exchange);
    List<Map.Entry<String, Long>> objects =
        bucket.listObjects(query.getOrDefault("prefix", ""), startAfter, pageSize + 1);
    sendListing(exchange, objects, false);
  }

  /** Sends the first page of {@code objects}. {@code hasMore} says that others follow them. */
  static void sendListing(Exchange exchange, List<Map.Entry<String, Long>> objects, boolean hasMore)
      throws IOException {
    int pageSize = getPageSize(exchange);
    boolean isTruncated = hasMore || objects.size() > pageSize;
    List<Map.Entry<String, Long>> page = objects.subList(0, Math.min(pageSize, objects.size()));
    StringBuilder xml = new StringBuilder("<ListBucketResult>");
    xml.append(formatElement("KeyCount", page.size()));
    xml.append(formatElement("IsTruncated", isTruncated));
    if (isTruncated) {
      xml.append(formatElement("NextContinuationToken", page.getLast().getKey()));
    }
    for (Map.Entry<String, Long> object : page) {
      xml.append("<Contents>").append(formatElement("Key", object.getKey()));
      xml.append(formatElement("Size", object.getValue())).append("</Contents>");
    }
    sendXml(exchange, 200, xml + "</ListBucketResult>");
  }

  private static int getPageSize(Exchange exchange) {
    String maxKeys = parseQuery(exchange).get("max-keys");
    return maxKeys == null
        ? MAX_KEYS_PER_PAGE
        : Math.clamp(Integer.parseInt(maxKeys), 1, MAX_KEYS_PER_PAGE);
  }

  static Map<String, String> parseQuery(Exchange exchange) {
    Map<String, String> parameters = new HashMap<>();
    String query = exchange.getRequestUri().getRawQuery();
    for (String parameter : query == null ? new String[0] : query.split("&")) {
      String[] parts = parameter.split("=", 2);
      parameters.put(parts[0], parts.length == 2 ? URLDecoder.decode(parts[1], UTF_8) : "");
    }
    return parameters;
  }

  static void sendError(Exchange exchange, S3Error error) throws IOException {
    if (exchange.getRequestMethod().equals("HEAD")) {
      exchange.startResponse(error.getHttpStatus(), 0);
      return;
    }
    String elements =
        formatElement("Code", error.getCode())
            + formatElement("Message", String.valueOf(error.getMessage()));
    sendXml(exchange, error.getHttpStatus(), "<Error>" + elements + "</Error>");
  }

  private static void sendXml(Exchange exchange, int status, String xml) throws IOException {
    byte[] body = xml.getBytes(UTF_8);
    exchange.getResponseHeaders().set("Content-Type", "application/xml");
    exchange.startResponse(status, body.length).write(body);
  }

  private static String formatElement(String name, Object value) {
    String text = value.toString().replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
    return "<" + name + ">" + text + "</" + name + ">";
  }
}
