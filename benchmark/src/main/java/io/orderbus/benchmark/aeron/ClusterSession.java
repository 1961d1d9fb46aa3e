package io.orderbus.benchmark.aeron;

import static java.util.stream.Collectors.joining;

import io.aeron.cluster.client.AeronCluster;
import io.aeron.cluster.client.EgressListener;
import io.aeron.logbuffer.Header;
import io.orderbus.benchmark.Threads;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries the batches of one client's producers to the leader, and reconnects when the session
 * closes. Only {@link #addProducer} is thread-safe.
 */
final class ClusterSession implements EgressListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterSession.class);
  private static final long KEEP_ALIVE_INTERVAL_NANOS = 500_000_000;

  private final ClientRuntime runtime;
  private final List<AeronProducer> producers = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Boolean> firstConnection = new CompletableFuture<>();
  private @Nullable CompletableFuture<AeronCluster> connection;
  private long keepAliveNanos = System.nanoTime();

  ClusterSession(ClientRuntime runtime) {
    this.runtime = runtime;
  }

  /** The future completes once the session is connected. */
  CompletableFuture<?> addProducer(AeronProducer producer) {
    producers.add(producer);
    return firstConnection;
  }

  void pollWork() {
    if (connection == null) {
      connection = producers.isEmpty() ? null : Threads.callAsync(this::connectCluster);
    } else if (connection.isCompletedExceptionally()) {
      LOGGER.warn("Cannot connect to the cluster: {}", connection.exceptionNow().toString());
      connection = null;
    } else if (connection.isDone() && !pollCluster(connection.resultNow())) {
      connection = null;
      producers.forEach(AeronProducer::rewindToUnacknowledged);
    }
  }

  @Override
  public void onMessage(
      long sessionId, long timestamp, DirectBuffer buffer, int index, int length, Header header) {
    for (AeronProducer producer : producers) {
      producer.handleAcknowledgement(buffer, index);
    }
  }

  @Override
  public void onNewLeader(long sessionId, long termId, int leaderId, String ingressEndpoints) {
    producers.forEach(AeronProducer::rewindToUnacknowledged);
  }

  /** Returns false if the session is closed. */
  private boolean pollCluster(AeronCluster cluster) {
    firstConnection.complete(true);
    while (!cluster.isClosed() && cluster.pollEgress() > 0) {
      // Each poll takes at most 10 acknowledgements.
    }
    if (cluster.isClosed()) {
      return false;
    }
    long nowNanos = System.nanoTime();
    for (AeronProducer producer : producers) {
      producer.sendBatches((batch, length) -> cluster.offer(batch, 0, length) > 0, nowNanos);
    }
    if (nowNanos - keepAliveNanos >= KEEP_ALIVE_INTERVAL_NANOS) {
      keepAliveNanos = nowNanos;
      cluster.sendKeepAlive();
    }
    return true;
  }

  private AeronCluster connectCluster() {
    List<String> addresses = runtime.memberAddresses;
    return AeronCluster.connect(
        new AeronCluster.Context()
            .aeron(runtime.aeron)
            .egressListener(this)
            .egressChannel(AeronSettings.formatChannel(runtime.localAddress, 0) + "|sparse=false")
            .ingressEndpoints(
                IntStream.range(0, addresses.size())
                    .mapToObj(id -> id + "=" + addresses.get(id) + ":" + AeronSettings.INGRESS_PORT)
                    .collect(joining(","))));
  }
}
