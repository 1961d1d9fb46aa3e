package io.orderbus.server.monitoring;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsExchange;
import com.sun.net.httpserver.HttpsParameters;
import com.sun.net.httpserver.HttpsServer;
import io.orderbus.node.Node;
import io.orderbus.node.NodeConfig;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.server.config.HttpServerProperties;
import io.orderbus.server.process.CommandException;
import io.orderbus.server.security.NodeSecurity;
import io.orderbus.transport.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Listens on {@code http_listen}, checks each request, and passes it to the node's endpoints. */
public final class MonitoringServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MonitoringServer.class);

  private static final Map<String, String> RESPONSE_HEADERS =
      Map.of(
          "Cache-Control", "no-store",
          "X-Content-Type-Options", "nosniff",
          "Content-Security-Policy",
              "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self';"
                  + " img-src data:; base-uri 'none'; form-action 'none'");

  private final HttpServer server;
  private final NodeSecurity security;
  private final ExecutorService threads = createRequestThreads();

  private volatile @Nullable NodeEndpoints endpoints;

  private MonitoringServer(HttpServer server, NodeSecurity security) {
    this.server = server;
    this.security = security;
    server.setExecutor(threads);
    server.createContext("/", this::handleExchange);
    server.start();
  }

  /**
   * Starts to listen. Until {@link #serveNode}, the node counts as alive and not ready.
   *
   * @throws UncheckedIOException with a message for the operator, if the address cannot be used
   */
  public static MonitoringServer start(Address address, NodeSecurity security) {
    security.checkListenAddress("http_listen", address);
    HttpServerProperties.applyDefaults();
    InetSocketAddress socketAddress = new InetSocketAddress(address.host(), address.port());
    Optional<SSLContext> context = security.findServerContext();
    try {
      return new MonitoringServer(
          context.isPresent()
              ? createHttpsServer(socketAddress, context.get())
              : HttpServer.create(socketAddress, 0),
          security);
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot listen on http_listen=%s: %s".formatted(address, e.getMessage()), e);
    }
  }

  /** Starts to answer for {@code node}, which is not ready before {@code warmUp} is done. */
  public void serveNode(NodeConfig config, Role role, EventLoop loop, Node node, Future<?> warmUp) {
    endpoints = new NodeEndpoints(config, role, loop, node, security, warmUp);
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
  }

  /** Has one thread for each request in progress, so the connection limit bounds them. */
  static ExecutorService createRequestThreads() {
    return Executors.newCachedThreadPool(
        Thread.ofPlatform()
            .name("http-", 0)
            .daemon()
            // The process's default handler would halt the node.
            .uncaughtExceptionHandler((_, failure) -> LOG.error("HTTP thread failed", failure))
            .factory());
  }

  private static HttpsServer createHttpsServer(InetSocketAddress address, SSLContext context)
      throws IOException {
    HttpsServer server = HttpsServer.create(address, 0);
    server.setHttpsConfigurator(
        new HttpsConfigurator(context) {
          @Override
          public void configure(HttpsParameters parameters) {
            SSLParameters required = new SSLParameters();
            required.setProtocols(new String[] {"TLSv1.3"});
            required.setNeedClientAuth(true);
            parameters.setSSLParameters(required);
          }
        });
    return server;
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      Response response = createResponse(exchange);
      RESPONSE_HEADERS.forEach(exchange.getResponseHeaders()::set);
      exchange.getResponseHeaders().set("Content-Type", response.contentType());
      if (exchange.getRequestMethod().equals("HEAD")) {
        exchange.sendResponseHeaders(response.status(), -1);
      } else {
        exchange.sendResponseHeaders(response.status(), response.body().length);
        exchange.getResponseBody().write(response.body());
      }
    }
  }

  private Response createResponse(HttpExchange exchange) {
    if (exchange instanceof HttpsExchange secure) {
      Optional<String> denial = security.findMonitorDenial(secure.getSSLSession());
      if (denial.isPresent()) {
        exchange.getResponseHeaders().set("Connection", "close");
        return Response.createText(403, denial.get());
      }
    }
    if (!List.of("GET", "HEAD").contains(exchange.getRequestMethod())) {
      exchange.getResponseHeaders().set("Allow", "GET, HEAD");
      return Response.createText(405, "this port is read-only: the method must be GET or HEAD");
    }
    String path = exchange.getRequestURI().getPath();
    NodeEndpoints current = endpoints;
    if (current == null) {
      return Response.createText(path.equals("/health") ? 200 : 503, "the node is starting");
    }
    try {
      return current.getResponse(path);
    } catch (UnavailableException e) {
      return Response.createText(503, CommandException.formatMessage(e));
    } catch (IOException | RuntimeException e) {
      LOG.error("Cannot answer an HTTP request", e);
      return Response.createText(500, "internal error; see the node's log");
    }
  }
}
