package io.orderbus.server.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.orderbus.archive.ObjectStore.Page;
import io.orderbus.archive.ObjectStore.Summary;
import io.orderbus.archive.s3.S3Config;
import io.orderbus.protocol.Address;
import io.orderbus.server.config.HttpServerProperties;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLDecoder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;

/** Serves a {@link MemoryBucket} under a random name, with the S3 requests that a broker sends. */
final class LoopbackS3Server implements AutoCloseable {
  private static final byte[] COPY_RESULT =
      "<CopyObjectResult><ETag>0</ETag></CopyObjectResult>".getBytes(UTF_8);
  private static final byte[] NO_SUCH_KEY = "<Error><Code>NoSuchKey</Code></Error>".getBytes(UTF_8);
  private static final byte[] NO_BODY = {};

  private final String bucketName = UUID.randomUUID().toString();
  private final MemoryBucket bucket;
  private final HttpServer server;

  LoopbackS3Server(MemoryBucket bucket) throws IOException {
    this.bucket = bucket;
    HttpServerProperties.applyDefaults();
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/" + bucketName, this::handleExchange);
    server.start();
  }

  S3Config getConfig() {
    InetSocketAddress socket = server.getAddress();
    String host = socket.getAddress().getHostAddress();
    Address address = new Address(host.contains(":") ? "[" + host + "]" : host, socket.getPort());
    return new S3Config(bucketName, "us-east-1", URI.create("http://" + address), "none", "none");
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      String path = exchange.getRequestURI().getPath();
      String key = path.substring(Math.min(path.length(), bucketName.length() + "//".length()));
      exchange.getResponseHeaders().set("ETag", "\"0\"");
      String copySource = exchange.getRequestHeaders().getFirst("x-amz-copy-source");
      if (copySource != null) {
        boolean isCopied = bucket.copyObject(copySource.substring(bucketName.length() + 1), key);
        sendResponse(exchange, isCopied ? 200 : 404, isCopied ? COPY_RESULT : NO_SUCH_KEY);
      } else if (exchange.getRequestMethod().equals("PUT")) {
        bucket.getContentsByKey().put(key, exchange.getRequestBody().readAllBytes());
        sendResponse(exchange, 200, NO_BODY);
      } else if (exchange.getRequestMethod().equals("DELETE")) {
        bucket.getContentsByKey().remove(key);
        sendResponse(exchange, 204, NO_BODY);
      } else if (key.isEmpty()) {
        sendResponse(exchange, 200, formatListing(exchange.getRequestURI()).getBytes(UTF_8));
      } else {
        sendObject(exchange, key);
      }
    }
  }

  private void sendObject(HttpExchange exchange, String key) throws IOException {
    byte[] content = bucket.getContentsByKey().get(key);
    String range = exchange.getRequestHeaders().getFirst("Range");
    if (content == null) {
      sendResponse(exchange, 404, NO_SUCH_KEY);
    } else if (range == null) {
      sendResponse(exchange, 200, content);
    } else {
      String[] bounds = range.substring("bytes=".length()).split("-", 2);
      int endIndex = Math.min(content.length, Integer.parseInt(bounds[1]) + 1);
      sendResponse(
          exchange, 206, Arrays.copyOfRange(content, Integer.parseInt(bounds[0]), endIndex));
    }
  }

  private String formatListing(URI uri) {
    Map<String, String> parameters = new HashMap<>();
    for (String parameter : uri.getRawQuery().split("&", -1)) {
      String[] parts = parameter.split("=", 2);
      parameters.put(parts[0], parts.length == 2 ? URLDecoder.decode(parts[1], UTF_8) : "");
    }
    Page page =
        bucket.listObjects(
            parameters.getOrDefault("prefix", ""),
            parameters.getOrDefault("start-after", ""),
            Integer.parseInt(parameters.getOrDefault("max-keys", "1000")));
    StringBuilder xml = new StringBuilder("<ListBucketResult>");
    xml.append("<IsTruncated>").append(page.isTruncated()).append("</IsTruncated>");
    for (Summary object : page.objects()) {
      xml.append("<Contents><Key>").append(object.key()).append("</Key>");
      xml.append("<Size>").append(object.sizeBytes()).append("</Size></Contents>");
    }
    return xml.append("</ListBucketResult>").toString();
  }

  private static void sendResponse(HttpExchange exchange, int status, byte[] body)
      throws IOException {
    exchange.sendResponseHeaders(status, body.length == 0 ? -1 : body.length);
    if (body.length > 0) {
      exchange.getResponseBody().write(body);
    }
  }
}
