package io.orderbus.server.monitoring;

import io.orderbus.broker.BrokerNode;
import io.orderbus.controller.ControllerNode;
import io.orderbus.node.Node;
import io.orderbus.node.NodeConfig;
import io.orderbus.protocol.health.NodeCondition;
import io.orderbus.protocol.health.Problem;
import io.orderbus.protocol.health.ReportedProblem;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.server.security.NodeSecurity;
import io.orderbus.storage.StorageNode;
import io.orderbus.transport.EventLoop;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmBufferPoolMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Labels;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** The paths that a running node serves. Thread-safe. */
final class NodeEndpoints {
  /** Adds the metrics that are specific to a role. */
  private interface MetricSource {
    void addMetrics(MetricSet metrics) throws UnavailableException;
  }

  /** Loads the JVM's management classes at the first scrape, not at startup. */
  private static final class JvmMetrics {
    static final PrometheusRegistry REGISTRY = new PrometheusRegistry();

    static {
      // No thread metrics: collecting them stops all threads at a safepoint.
      ProcessMetrics.builder().register(REGISTRY);
      JvmMemoryMetrics.builder().register(REGISTRY);
      JvmBufferPoolMetrics.builder().register(REGISTRY);
      JvmGarbageCollectorMetrics.builder().register(REGISTRY);
    }
  }

  private final NodeConfig config;
  private final Role role;
  private final NodeSecurity security;
  private final LoopQuery<Optional<String>> readiness;
  private final LoopQuery<List<ReportedProblem>> problems;
  private final LoopQuery<Long> clockSkewMicros;
  private final MetricSource roleMetrics;
  private final @Nullable StatusPage statusPage;

  NodeEndpoints(
      NodeConfig config,
      Role role,
      EventLoop loop,
      Node node,
      NodeSecurity security,
      Future<?> warmUp) {
    this.config = config;
    this.role = role;
    this.security = security;
    this.readiness = createReadinessQuery(loop, node, warmUp);
    this.problems = LoopQuery.of(loop, () -> node.getProblems().collectProblems());
    this.clockSkewMicros = LoopQuery.of(loop, () -> node.getClock().getSkewMicros());
    this.roleMetrics =
        switch (node) {
          case BrokerNode broker -> new BrokerMetrics(loop, broker)::addMetrics;
          case StorageNode target -> new TargetMetrics(loop, target)::addMetrics;
          case ControllerNode controller ->
              new ControllerMetrics(config, loop, controller)::addMetrics;
          default -> throw new IllegalArgumentException("no metrics for " + node.getClass());
        };
    this.statusPage =
        node instanceof ControllerNode controller ? new StatusPage(config, loop, controller) : null;
  }

  /** Returns a query for the reason why {@code /ready} fails. */
  static LoopQuery<Optional<String>> createReadinessQuery(
      EventLoop loop, Node node, Future<?> warmUp) {
    return LoopQuery.of(
        loop,
        () ->
            warmUp.isDone()
                ? node.findReadinessProblem().or(node::findRejoinProblem)
                : Optional.of("the node is warming up"));
  }

  Response getResponse(String path) throws UnavailableException, IOException {
    return switch (path) {
      case "/health" -> {
        readiness.getResult();
        yield Response.createText(200, "alive");
      }
      case "/ready" ->
          readiness
              .getResult()
              .map(problem -> Response.createText(503, problem))
              .orElse(Response.createText(200, "ready"));
      case "/metrics" -> formatMetrics();
      default ->
          (statusPage == null ? Optional.<Response>empty() : statusPage.findResponse(path))
              .orElse(
                  Response.createText(
                      404,
                      "%s serves /health, /ready and /metrics. Each controller serves the status page at /."
                          .formatted(config.nodeId())));
    };
  }

  private void addProblems(MetricSet metrics) throws UnavailableException {
    Map<Problem.Kind, Integer> countsByKind = new EnumMap<>(Problem.Kind.class);
    for (Problem.Kind kind : Problem.Kind.values()) {
      countsByKind.put(kind, 0);
    }
    for (ReportedProblem problem : problems.getResult()) {
      countsByKind.merge(problem.kind(), Math.max(1, problem.streamIds().size()), Integer::sum);
    }
    countsByKind.forEach(
        (kind, count) ->
            metrics.addGauge(
                "orderbus_node_problems",
                "Problems of this kind that the node reports, counted for each stream.",
                metrics
                    .getNodeLabels()
                    .add("kind", MetricSet.formatName(kind))
                    .add("verdict", MetricSet.formatName(kind.getVerdict())),
                count));
  }

  private Response formatMetrics() throws UnavailableException, IOException {
    MetricSet metrics = new MetricSet(config);
    metrics.addGauge(
        "orderbus_node_ready",
        "Whether /ready answers with 200.",
        metrics
            .getNodeLabels()
            .merge(Labels.of("role", MetricSet.formatName(role), "release", NodeCondition.RELEASE)),
        readiness.getResult().isEmpty() ? 1 : 0);
    security
        .findCertificateExpiry()
        .ifPresent(
            expiry ->
                metrics.addGauge(
                    "orderbus_certificate_expiry_timestamp_seconds",
                    "When the node's certificate expires, in seconds since 1970.",
                    expiry.getEpochSecond()));
    metrics.addGauge(
        "orderbus_clock_skew_seconds",
        "The node's wall clock minus the cluster time.",
        clockSkewMicros.getResult() / 1e6);
    addProblems(metrics);
    roleMetrics.addMetrics(metrics);

    ByteArrayOutputStream text = new ByteArrayOutputStream();
    PrometheusTextFormatWriter writer = PrometheusTextFormatWriter.create();
    writer.write(text, metrics.createSnapshots());
    writer.write(text, JvmMetrics.REGISTRY.scrape());
    return new Response(200, writer.getContentType(), text.toByteArray());
  }
}
