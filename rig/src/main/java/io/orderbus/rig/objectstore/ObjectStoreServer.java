package io.orderbus.rig.objectstore;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Serves the bucket {@link #BUCKET_NAME} over HTTP, and accepts any credentials. */
public final class ObjectStoreServer implements AutoCloseable {
  public static final String BUCKET_NAME = "orderbus";

  private final BlockingHttpServer server;

  /** Starts the server. Each request first waits for a uniformly drawn latency. */
  public ObjectStoreServer(
      InetSocketAddress address, Path directory, Duration minLatency, Duration maxLatency)
      throws IOException {
    this(address, new S3Handler(BUCKET_NAME, new Bucket(directory)), minLatency, maxLatency);
  }

  /** Starts a server that spreads the objects over the servers at {@code shards}. */
  public ObjectStoreServer(InetSocketAddress address, List<URI> shards) throws IOException {
    this(address, new ShardRouter(shards), Duration.ZERO, Duration.ZERO);
  }

  private ObjectStoreServer(
      InetSocketAddress address,
      BlockingHttpServer.Handler handler,
      Duration minLatency,
      Duration maxLatency)
      throws IOException {
    server =
        new BlockingHttpServer(
            address,
            exchange -> {
              sleepBetween(minLatency, maxLatency);
              handler.handleRequest(exchange);
            });
  }

  /** Arguments: address, port, directory, and the minimum and maximum latency in ISO 8601. */
  public static void main(String[] arguments) throws IOException {
    ObjectStoreServer server =
        new ObjectStoreServer(
            new InetSocketAddress(arguments[0], Integer.parseInt(arguments[1])),
            Path.of(arguments[2]),
            Duration.parse(arguments[3]),
            Duration.parse(arguments[4]));
    System.out.println("listening on port " + server.getPort());
  }

  public int getPort() {
    return server.getPort();
  }

  @Override
  public void close() {
    server.close();
  }

  private static void sleepBetween(Duration minLatency, Duration maxLatency) {
    long nanos =
        ThreadLocalRandom.current().nextLong(minLatency.toNanos(), maxLatency.toNanos() + 1);
    try {
      Thread.sleep(Duration.ofNanos(nanos));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
