package io.orderbus.kafka.server;

import io.orderbus.client.OrderbusClient;
import io.orderbus.kafka.request.BufferBudget;
import io.orderbus.kafka.request.EndpointSet;
import io.orderbus.protocol.Address;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts the connections of Kafka clients. It stores nothing, so it needs no orderly stop. */
public final class Endpoint {
  private static final Logger LOG = LoggerFactory.getLogger(Endpoint.class);
  private static final int MAX_CONNECTIONS = 4096;
  private static final long TIMER_INTERVAL_MILLIS = 200;

  private final OrderbusClient client;
  private final EndpointSecurity security;
  private final EndpointSet endpoints;
  private final RequestDispatcher dispatcher;
  private final Semaphore connectionPermits = new Semaphore(MAX_CONNECTIONS);

  /** Growing and encoding a response take up to three further copies. */
  private final BufferBudget buffers = new BufferBudget(Runtime.getRuntime().maxMemory() / 8);

  public Endpoint(OrderbusClient client, EndpointSecurity security, EndpointSet endpoints) {
    this.client = client;
    this.security = security;
    this.endpoints = endpoints;
    this.dispatcher = new RequestDispatcher(client, endpoints, security.getClusterId());
  }

  /** Never returns normally. */
  public void serve(Address listenAddress) throws IOException {
    try (var server = new ServerSocket();
        ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
      try {
        server.bind(
            new InetSocketAddress(listenAddress.host(), listenAddress.port()), MAX_CONNECTIONS);
      } catch (IOException e) {
        throw new IOException(
            "cannot listen on %s: %s".formatted(listenAddress, e.getMessage()), e);
      }
      timer.scheduleWithFixedDelay(
          dispatcher::runTimers, 0, TIMER_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
      IntStream.range(0, endpoints.getNodeCount())
          .filter(nodeId -> nodeId != endpoints.getOwnNodeId())
          .forEach(
              nodeId -> Thread.startVirtualThread(new EndpointProbe(endpoints, security, nodeId)));
      LOG.info(
          "started: role=kafka, listen={}, node_id={}, pid={}",
          listenAddress,
          endpoints.getOwnNodeId(),
          ProcessHandle.current().pid());
      server.setSoTimeout((int) TIMER_INTERVAL_MILLIS);
      CompletableFuture<Void> termination = client.getTermination();
      while (!termination.isDone()) {
        try {
          startConnection(server.accept());
        } catch (SocketTimeoutException _) {
          // No client has connected.
        }
      }
      // Its peers take over only once it no longer answers their probes.
      throw new IOException("the endpoint's client has stopped");
    }
  }

  private void startConnection(Socket socket) throws IOException {
    if (!connectionPermits.tryAcquire()) {
      LOG.warn(
          "Refused {}: there are {} connections", socket.getRemoteSocketAddress(), MAX_CONNECTIONS);
      socket.close();
      return;
    }
    Thread.startVirtualThread(
        () -> {
          try {
            new Connection(socket, security, dispatcher, buffers)
                .serveRequests(new ConnectionState(client));
          } finally {
            connectionPermits.release();
          }
        });
  }
}
