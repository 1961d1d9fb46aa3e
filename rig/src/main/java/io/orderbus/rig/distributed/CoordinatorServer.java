package io.orderbus.rig.distributed;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.orderbus.rig.distributed.Documents.Endpoint;
import io.orderbus.rig.distributed.Documents.Heartbeat;
import io.orderbus.rig.distributed.Documents.HeartbeatResponse;
import io.orderbus.rig.environment.EnvironmentException;
import io.orderbus.rig.load.LoadSession;
import io.orderbus.rig.plan.WorkerPlan;
import io.orderbus.rig.workload.Zone;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** The coordinator's HTTP endpoint, for heartbeats and fault declarations. Thread-safe. */
final class CoordinatorServer implements AutoCloseable {
  static final String HEARTBEAT_PATH = "/heartbeat";
  private static final Pattern FAULT_PATH = Pattern.compile("/faults/(\\d{1,9})/(begin|end)");
  private static final int MAX_REQUEST_BYTES = 1 << 20;

  private final long runId;
  private final RunDefinition definition;
  private final LoadSession load;
  private final Map<String, Heartbeat> firstHeartbeatsByName = new ConcurrentHashMap<>();
  private final Set<String> exitingNames = ConcurrentHashMap.newKeySet();
  private final HttpServer server;
  private volatile @Nullable DeclaredFaults faults;

  CoordinatorServer(
      InetSocketAddress address, long runId, RunDefinition definition, LoadSession load) {
    this.runId = runId;
    this.definition = definition;
    this.load = load;
    // The JDK reads this when a process creates its first HTTP server.
    System.setProperty("sun.net.httpserver.nodelay", "true");
    try {
      server = HttpServer.create(address, 0, "/", this::handleRequest);
    } catch (IOException e) {
      throw new EnvironmentException("cannot bind --listen " + address, e);
    }
    // A partition can leave a request incomplete, which must not delay the other generators.
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
  }

  void acceptFaults(DeclaredFaults declaredFaults) {
    faults = declaredFaults;
  }

  boolean areAllGeneratorsExiting() {
    return exitingNames.containsAll(firstHeartbeatsByName.keySet());
  }

  @Override
  public void close() {
    server.stop(1);
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      int status = 200;
      String body;
      try {
        body = dispatchRequest(exchange);
      } catch (IllegalArgumentException | JacksonException e) {
        status = 400;
        body = e.getMessage();
      }
      byte[] bytes = (body + "\n").getBytes(StandardCharsets.UTF_8);
      exchange.sendResponseHeaders(status, bytes.length);
      exchange.getResponseBody().write(bytes);
    }
  }

  private String dispatchRequest(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    Matcher faultPath = FAULT_PATH.matcher(path);
    if (!exchange.getRequestMethod().equals("POST")
        || !(path.equals(HEARTBEAT_PATH) || faultPath.matches())) {
      throw new IllegalArgumentException(
          "expected POST /faults/INDEX/begin or POST /faults/INDEX/end");
    }
    if (path.equals(HEARTBEAT_PATH)) {
      byte[] request = exchange.getRequestBody().readNBytes(MAX_REQUEST_BYTES);
      return Documents.MAPPER.writeValueAsString(
          handleHeartbeat(Documents.MAPPER.readValue(request, Heartbeat.class)));
    }
    DeclaredFaults declaredFaults = faults;
    if (declaredFaults == null) {
      throw new IllegalArgumentException("traffic has not started");
    }
    int index = Integer.parseInt(faultPath.group(1));
    if (faultPath.group(2).equals("begin")) {
      return String.join("\n", declaredFaults.beginFault(index));
    }
    declaredFaults.endFault(index);
    return "";
  }

  private HeartbeatResponse handleHeartbeat(Heartbeat heartbeat) {
    WorkerPlan worker = admitGenerator(heartbeat);
    if (heartbeat.isExiting()) {
      exitingNames.add(worker.name());
    }
    return new HeartbeatResponse(
        runId, load.exchangeState(worker, heartbeat.progress()), findFloorPeer(worker));
  }

  private WorkerPlan admitGenerator(Heartbeat heartbeat) {
    if (heartbeat.version() != Documents.FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "version=%d, expected %d".formatted(heartbeat.version(), Documents.FORMAT_VERSION));
    }
    if (heartbeat.definition() != null && !definition.equals(heartbeat.definition())) {
      throw new IllegalArgumentException(
          "its workload file, --rate-factor or --generators-per-zone differs from the coordinator's");
    }
    WorkerPlan worker =
        load.getWorkers().stream()
            .filter(candidate -> candidate.name().equals(heartbeat.name()))
            .findAny()
            .orElseThrow(
                () -> new IllegalArgumentException("unknown generator " + heartbeat.name()));
    if (heartbeat.definition() != null) {
      firstHeartbeatsByName.putIfAbsent(worker.name(), heartbeat);
    }
    Heartbeat first = firstHeartbeatsByName.get(worker.name());
    if (first == null) {
      throw new IllegalArgumentException("it belongs to an earlier run");
    }
    if (first.instanceId() != heartbeat.instanceId()) {
      throw new IllegalArgumentException("another process has joined under this name");
    }
    return worker;
  }

  /** The first generator of each zone measures the round trip to the first of the next zone. */
  private @Nullable Endpoint findFloorPeer(WorkerPlan worker) {
    if (!findFirstWorker(worker.zone()).equals(Optional.of(worker))) {
      return null;
    }
    return findFirstWorker(worker.zone().plus(1))
        .map(peer -> firstHeartbeatsByName.get(peer.name()))
        .map(Heartbeat::probeEndpoint)
        .orElse(null);
  }

  private Optional<WorkerPlan> findFirstWorker(Zone zone) {
    return load.getWorkers().stream().filter(worker -> worker.zone() == zone).findFirst();
  }
}
