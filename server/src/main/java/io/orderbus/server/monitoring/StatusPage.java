package io.orderbus.server.monitoring;

import io.orderbus.controller.ControllerNode;
import io.orderbus.node.NodeConfig;
import io.orderbus.protocol.health.ClusterReport;
import io.orderbus.protocol.message.ControllerMessage;
import io.orderbus.protocol.message.ControllerMessage.NodeReport;
import io.orderbus.protocol.message.ControllerMessage.RequestReport;
import io.orderbus.protocol.message.ControllerMessage.StreamReport;
import io.orderbus.protocol.statistics.NodeStatistics;
import io.orderbus.protocol.statistics.StreamStatistics;
import io.orderbus.server.process.Json;
import io.orderbus.transport.EventLoop;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * A controller's status page: three static files, and the {@link StatusDocument} that they poll.
 * The controller asks all nodes for their statistics each second, so the page has a history when it
 * is opened. It asks for those of the streams only while a page is open.
 */
final class StatusPage {
  private record StaticFile(String name, String contentType) {}

  private static final Map<String, StaticFile> FILES_BY_PATH =
      Map.of(
          "/", new StaticFile("status.html", "text/html; charset=utf-8"),
          "/status.css", new StaticFile("status.css", "text/css; charset=utf-8"),
          "/status.js", new StaticFile("status.js", "text/javascript; charset=utf-8"));
  private static final Duration ROUND_INTERVAL = Duration.ofSeconds(1);
  private static final Duration VIEWER_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_QUEUED_UPDATE_COUNT = 8192;

  private final NodeConfig config;
  private final EventLoop loop;
  private final ControllerNode controller;
  private final LoopQuery<ClusterReport> query;

  /** Guarded by itself. The event loop never takes that lock. */
  private final RecentReports reports = new RecentReports();

  /** Applies the loop's updates to {@code reports} in order, and drops those it cannot queue. */
  private final ExecutorService updater =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_QUEUED_UPDATE_COUNT),
          Thread.ofPlatform().name("status-page").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  private volatile long viewerDeadlineNanos;

  StatusPage(NodeConfig config, EventLoop loop, ControllerNode controller) {
    this.config = config;
    this.loop = loop;
    this.controller = controller;
    this.query = LoopQuery.of(loop, controller::createReport);
    this.viewerDeadlineNanos = loop.getTimeNanos();
    loop.execute(() -> loop.scheduleRepeating(ROUND_INTERVAL.toNanos(), this::startRound));
  }

  static Optional<Response> findStaticFile(String path) throws IOException {
    StaticFile file = FILES_BY_PATH.get(path);
    if (file == null) {
      return Optional.empty();
    }
    try (InputStream input = StatusPage.class.getResourceAsStream(file.name)) {
      return Optional.of(new Response(200, file.contentType, input.readAllBytes()));
    }
  }

  Optional<Response> findResponse(String path) throws UnavailableException, IOException {
    if (!path.equals("/status.json")) {
      return findStaticFile(path);
    }
    viewerDeadlineNanos = loop.getTimeNanos() + VIEWER_TIMEOUT.toNanos();
    ClusterView view = new ClusterView(query.getResult());
    StatusDocument document;
    synchronized (reports) {
      document =
          new StatusBuilder(view, reports)
              .createDocument(config.clusterId(), config.nodeId(), System.currentTimeMillis());
    }
    return Optional.of(
        new Response(
            200,
            "application/json",
            Json.MAPPER.writeValueAsString(document).getBytes(StandardCharsets.UTF_8)));
  }

  private void startRound() {
    queueUpdate(reports::startRound);
    boolean hasViewer = viewerDeadlineNanos - loop.getTimeNanos() > 0;
    controller.requestReports(new RequestReport(hasViewer), this::handleReport);
  }

  private void handleReport(String nodeId, ControllerMessage message) {
    long timeNanos = loop.getTimeNanos();
    if (message instanceof NodeReport(NodeStatistics statistics)) {
      queueUpdate(() -> reports.addNodeReport(nodeId, timeNanos, statistics));
    } else if (message instanceof StreamReport(List<StreamStatistics> streams)) {
      queueUpdate(
          () -> streams.forEach(stream -> reports.addStreamReport(nodeId, timeNanos, stream)));
    }
  }

  private void queueUpdate(Runnable update) {
    updater.execute(
        () -> {
          synchronized (reports) {
            update.run();
          }
        });
  }
}
