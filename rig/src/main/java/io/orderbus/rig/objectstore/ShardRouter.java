package io.orderbus.rig.objectstore;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * Presents several object stores as one: an object is on the shard that the hash of its key
 * selects, and a listing merges all shards. It has no state, so any number can serve one list of
 * shards. Thread-safe.
 */
final class ShardRouter implements BlockingHttpServer.Handler {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
  private static final Set<String> TRANSPORT_HEADERS =
      Set.of(
          "connection", "content-length", "date", "expect", "host", "transfer-encoding", "upgrade");
  private static final Pattern LISTED_OBJECT =
      Pattern.compile("<Key>([^<]*)</Key><Size>(\\d+)</Size>");

  private final List<URI> shards;
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  ShardRouter(List<URI> shards) {
    this.shards = List.copyOf(shards);
  }

  @Override
  public void handleRequest(Exchange exchange) throws IOException {
    String copySource = exchange.getRequestHeaders().getFirst(S3Handler.COPY_SOURCE_HEADER);
    try {
      if (S3Handler.parseQuery(exchange).containsKey("list-type")) {
        mergeListings(exchange);
      } else if (copySource != null) {
        copyObject(exchange, copySource);
      } else {
        sendResponse(
            exchange, forwardRequest(exchange, selectShard(exchange.getRequestUri())).join());
      }
    } catch (CompletionException e) {
      S3Handler.sendError(
          exchange, new S3Error(503, "ServiceUnavailable", "a shard failed: " + e.getCause()));
    }
  }

  /** The source and the destination can be on different shards. */
  private void copyObject(Exchange exchange, String copySource) throws IOException {
    URI sourceUri = URI.create(copySource.startsWith("/") ? copySource : "/" + copySource);
    HttpResponse<byte[]> response = sendToShard("GET", sourceUri, new byte[0]);
    if (response.statusCode() == 200) {
      response = sendToShard("PUT", exchange.getRequestUri(), response.body());
    }
    if (response.statusCode() == 200) {
      S3Handler.sendCopyResult(exchange);
    } else {
      sendResponse(exchange, response);
    }
  }

  private HttpResponse<byte[]> sendToShard(String method, URI uri, byte[] body) {
    HttpRequest request = createRequest(selectShard(uri), method, uri, body).build();
    return client.sendAsync(request, BodyHandlers.ofByteArray()).join();
  }

  private static HttpRequest.Builder createRequest(URI shard, String method, URI uri, byte[] body) {
    return HttpRequest.newBuilder(URI.create(shard.toString() + uri))
        .timeout(REQUEST_TIMEOUT)
        .method(method, BodyPublishers.ofByteArray(body));
  }

  private URI selectShard(URI uri) {
    CRC32C hash = new CRC32C();
    hash.update(uri.getPath().getBytes(StandardCharsets.UTF_8));
    return shards.get(Math.floorMod(hash.getValue(), shards.size()));
  }

  private void mergeListings(Exchange exchange) throws IOException {
    List<CompletableFuture<HttpResponse<byte[]>>> responses = new ArrayList<>();
    for (URI shard : shards) {
      responses.add(forwardRequest(exchange, shard));
    }
    SortedMap<String, Long> sizesByKey = new TreeMap<>();
    boolean hasMore = false;
    for (CompletableFuture<HttpResponse<byte[]>> pending : responses) {
      HttpResponse<byte[]> response = pending.join();
      if (response.statusCode() != 200) {
        sendResponse(exchange, response);
        return;
      }
      String xml = new String(response.body(), StandardCharsets.UTF_8);
      hasMore |= xml.contains("<IsTruncated>true");
      LISTED_OBJECT
          .matcher(xml)
          .results()
          .forEach(
              object ->
                  sizesByKey.put(unescapeXml(object.group(1)), Long.valueOf(object.group(2))));
    }
    S3Handler.sendListing(exchange, List.copyOf(sizesByKey.entrySet()), hasMore);
  }

  private CompletableFuture<HttpResponse<byte[]>> forwardRequest(Exchange exchange, URI shard)
      throws IOException {
    HttpRequest.Builder request =
        createRequest(
            shard,
            exchange.getRequestMethod(),
            exchange.getRequestUri(),
            exchange.getRequestBody().readAllBytes());
    copyHeaders(exchange.getRequestHeaders(), request::header);
    return client.sendAsync(request.build(), BodyHandlers.ofByteArray());
  }

  private static void sendResponse(Exchange exchange, HttpResponse<byte[]> response)
      throws IOException {
    copyHeaders(response.headers().map(), exchange.getResponseHeaders()::add);
    byte[] body = response.body();
    exchange.startResponse(response.statusCode(), body.length).write(body);
  }

  private static void copyHeaders(
      Map<String, List<String>> headers, BiConsumer<String, String> consumer) {
    headers.forEach(
        (name, values) -> {
          if (!TRANSPORT_HEADERS.contains(name.toLowerCase(Locale.ROOT))) {
            values.forEach(value -> consumer.accept(name, value));
          }
        });
  }

  private static String unescapeXml(String text) {
    return text.replace("&lt;", "<").replace("&gt;", ">").replace("&amp;", "&");
  }
}
