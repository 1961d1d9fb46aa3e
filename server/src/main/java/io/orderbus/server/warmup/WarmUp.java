package io.orderbus.server.warmup;

import io.orderbus.broker.BrokerNode;
import io.orderbus.client.Admin;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.StreamDescription;
import io.orderbus.client.internal.warmup.CompilationMonitor;
import io.orderbus.client.internal.warmup.SyntheticTraffic;
import io.orderbus.node.Node;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.netty.NettyRuntime;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link LoopbackCluster} through the loss of an owner, the loss of a target and a handover,
 * and continues its traffic until the code is compiled. The failovers come first, so that the
 * compiled code includes their branches. See journal/warm-up.md for the gain and the cost.
 */
public final class WarmUp {
  /**
   * What the real node of this process uses.
   *
   * @param loop the options of its event loop
   */
  public record Options(Role role, boolean usesTls, NettyRuntime.Options loop) {}

  /** What a warm-up did. {@code stream} is the final state of the stream that failed over. */
  record Summary(StreamDescription stream, long recordCount, boolean isCompiled) {}

  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
  private static final List<String> STREAM_NAMES = List.of("hot", "warm", "cool", "cold");

  /** A step costs about 1 ms of CPU time in the nine nodes, which the compilers need more. */
  private static final Duration STEP_INTERVAL = Duration.ofMillis(1);

  /** From the start, the longest wait for the compilers. Only a busy machine reaches it. */
  private static final Duration COMPILATION_TIMEOUT = Duration.ofSeconds(30);

  /** From the start, the time after which a step that has not completed is a failure. */
  private static final Duration TIMEOUT = Duration.ofSeconds(40);

  private final LoopbackCluster cluster;
  private final SyntheticTraffic traffic;
  private final List<OrderbusClient> clients;
  private final Admin admin;

  private WarmUp(LoopbackCluster cluster, SyntheticTraffic traffic) {
    this.cluster = cluster;
    this.traffic = traffic;
    this.clients = LoopbackCluster.ZONES.stream().map(cluster::startClient).toList();
    this.admin = clients.getLast().getAdmin();
  }

  /** Runs the warm-up until it ends or {@code cancellation} completes. A failure is only logged. */
  public static void runAndLog(Options options, CompletableFuture<?> cancellation) {
    LOG.info("warming up");
    long startNanos = System.nanoTime();
    CompletableFuture<?> failure = createTimeout();
    var _ = cancellation.thenRun(() -> failure.cancel(false));
    try {
      Summary summary = run(options, COMPILATION_TIMEOUT, failure);
      LOG.info(
          "warmed up in {} ms: record_count={}, compilation_settled={}",
          TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos),
          summary.recordCount,
          summary.isCompiled);
    } catch (IOException | RuntimeException e) {
      if (!cancellation.isDone()) {
        LOG.warn("the warm-up failed, so the first peak and the first failover may be slower", e);
      }
    }
  }

  /** Runs each step once, and does not wait for the compilers. Throws if a step fails. */
  public static void runWithoutCompiling(Options options) throws IOException {
    run(options, Duration.ZERO, createTimeout());
  }

  private static CompletableFuture<?> createTimeout() {
    return new CompletableFuture<>().orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
  }

  /** Throws once {@code failure} has failed. An error that ends a node's loop fails it too. */
  static Summary run(Options options, Duration compilationTimeout, CompletableFuture<?> failure)
      throws IOException {
    // A controller has no optimizing compiler, and no traffic to prepare for.
    var compilation =
        new CompilationMonitor(
            options.role == Role.CONTROLLER ? Duration.ZERO : compilationTimeout);
    try (LoopbackCluster cluster = new LoopbackCluster(options, failure)) {
      cluster.startNodes();
      return new WarmUp(cluster, new SyntheticTraffic(STEP_INTERVAL, failure))
          .runSteps(compilation);
    } finally {
      failure.cancel(false);
    }
  }

  private Summary runSteps(CompilationMonitor compilation) {
    LoopbackCluster.getNodeIds(Role.BROKER).forEach(this::waitUntilReady);
    STREAM_NAMES.stream().map(admin::createStreamAsync).toList().forEach(traffic::awaitResult);
    traffic.openSessions(clients, STREAM_NAMES);
    traffic.runUntilProfiled();
    runFailovers();
    traffic.runUntilCompiled(compilation);
    return new Summary(waitUntil(_ -> true), traffic.getReadRecordCount(), compilation.isSettled());
  }

  /** Each node restarts, so that the remaining traffic has the usual three zones. */
  private void runFailovers() {
    String firstOwner = waitUntil(_ -> true).ownerId();
    traffic.awaitResult(cluster.callNode(firstOwner, WarmUp::collectStatistics));
    cluster.killNode(firstOwner);
    waitUntil(stream -> !stream.ownerId().equals(firstOwner));
    cluster.startNode(firstOwner);

    String targetId = LoopbackCluster.getNodeIds(Role.STORAGE).getFirst();
    cluster.killNode(targetId);
    String secondOwner = waitUntil(stream -> !stream.ensemble().contains(targetId)).ownerId();
    cluster.startNode(targetId);

    CompletableFuture<Void> drained = new CompletableFuture<>();
    traffic.awaitResult(cluster.callNode(secondOwner, node -> startDrain(node, drained)));
    traffic.awaitResult(drained);
    cluster.killNode(secondOwner);
    cluster.startNode(secondOwner);
  }

  /** The first scrape would otherwise load this code on the live event loop, for about 3 ms. */
  private static Node collectStatistics(Node broker) {
    ((BrokerNode) broker).collectStreamStatistics(_ -> {}, () -> {});
    return broker;
  }

  private static Node startDrain(Node node, CompletableFuture<Void> drained) {
    node.drain(() -> drained.complete(null));
    return node;
  }

  private void waitUntilReady(String nodeId) {
    while (traffic.awaitResult(cluster.callNode(nodeId, Node::findReadinessProblem)).isPresent()) {}
  }

  /** Waits until the first stream commits, and its description satisfies {@code condition}. */
  private StreamDescription waitUntil(Predicate<StreamDescription> condition) {
    StreamDescription stream;
    do {
      stream = traffic.awaitResult(admin.describeStreamAsync(STREAM_NAMES.getFirst()));
      traffic.awaitResult(clients.getLast().getEndOffsetAsync(STREAM_NAMES.getFirst()));
    } while (!stream.takeoverComplete() || !condition.test(stream));
    return stream;
  }
}
