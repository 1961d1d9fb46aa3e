package io.orderbus.server.monitoring;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.orderbus.node.Node;
import io.orderbus.protocol.Address;
import io.orderbus.server.config.HttpServerProperties;
import io.orderbus.transport.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Answers {@code /health} and {@code /ready} without TLS, for a caller that has no certificate,
 * such as a kubelet. A response has no body, so it reveals nothing but its status code.
 */
public final class ProbeServer implements AutoCloseable {
  private static final int NO_BODY = -1;

  private final HttpServer server;
  private final ExecutorService threads = MonitoringServer.createRequestThreads();
  private volatile @Nullable LoopQuery<Optional<String>> readiness;

  private ProbeServer(HttpServer server) {
    this.server = server;
    server.setExecutor(threads);
    server.createContext("/", this::handleExchange);
    server.start();
  }

  /**
   * Starts to listen. Until {@link #serveNode}, the node counts as alive and not ready.
   *
   * @throws UncheckedIOException with a message for the operator, if the address cannot be used
   */
  public static ProbeServer start(Address address) {
    HttpServerProperties.applyDefaults();
    try {
      return new ProbeServer(
          HttpServer.create(new InetSocketAddress(address.host(), address.port()), 0));
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot listen on --probe-listen=%s: %s".formatted(address, e.getMessage()), e);
    }
  }

  /** Starts to answer for {@code node}, which is not ready before {@code warmUp} is done. */
  public void serveNode(EventLoop loop, Node node, Future<?> warmUp) {
    readiness = NodeEndpoints.createReadinessQuery(loop, node, warmUp);
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(
          getStatusCode(exchange.getRequestMethod(), exchange.getRequestURI().getPath()), NO_BODY);
    }
  }

  private int getStatusCode(String method, String path) {
    if (!List.of("GET", "HEAD").contains(method) || !List.of("/health", "/ready").contains(path)) {
      return 404;
    }
    LoopQuery<Optional<String>> query = readiness;
    try {
      boolean isReady = query != null && query.getResult().isEmpty();
      return isReady || path.equals("/health") ? 200 : 503;
    } catch (UnavailableException _) {
      return 503;
    }
  }
}
