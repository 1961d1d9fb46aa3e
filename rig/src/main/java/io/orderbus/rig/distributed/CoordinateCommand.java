package io.orderbus.rig.distributed;

import io.orderbus.client.NodeDescription;
import io.orderbus.client.StreamDescription;
import io.orderbus.rig.distributed.Documents.RunRecord;
import io.orderbus.rig.environment.EnvironmentException;
import io.orderbus.rig.environment.Polling;
import io.orderbus.rig.environment.TimeServer;
import io.orderbus.rig.history.RunHistory;
import io.orderbus.rig.load.LoadSession;
import io.orderbus.rig.plan.LoadPlan;
import io.orderbus.rig.plan.WorkerPlan;
import io.orderbus.rig.runner.ClusterMonitor;
import io.orderbus.rig.runner.RunLog;
import io.orderbus.rig.runner.SelectorResolver;
import io.orderbus.rig.system.ClusterState;
import io.orderbus.rig.system.OrderbusAdmin;
import io.orderbus.rig.system.ServerPlan;
import io.orderbus.rig.workload.Zone;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.core.JacksonException;

/** Creates a run's streams, steps its generators through the phases, and records its faults. */
@Command(
    name = "coordinate",
    description =
        "Create a workload's streams in an existing cluster, and keep its generators in step.",
    sortOptions = false,
    footer =
        "%nExample:%n  ./orderbus workload coordinate workloads/smoke.yaml --listen control:7400 \\%n    --bootstrap broker-a:7100 --history history")
public final class CoordinateCommand implements Callable<Integer> {
  static final String SYSTEM_NAME = "orderbus";
  private static final Duration STARTUP_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration GENERATOR_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(10);

  /** The first streams are created in order, so that their placement is repeatable. */
  private static final int MAX_ORDERED_STREAM_COUNT = 100;

  @Mixin LoadOptions options;

  private final RunLog log = new RunLog();
  private final long runId = new SplittableRandom().nextLong();

  @Override
  public Integer call() throws InterruptedException {
    RunDefinition definition = options.readDefinition();
    LoadPlan plan = definition.createPlan();
    try (TemporaryDirectory workDirectory = TemporaryDirectory.create(options.workDirectory);
        TimeServer _ = new TimeServer(options.listenAddress);
        OrderbusAdmin admin = connectAdmin();
        LoadSession load =
            LoadSession.create(options.workload.file, plan, SYSTEM_NAME, workDirectory.path())) {
      Path recordFile = Documents.prepareNewFile(options.historyDirectory, Documents.RUN_FILE_NAME);
      createStreams(admin, load.getStreamNames());
      RunRecord record;
      try (CoordinatorServer server =
          new CoordinatorServer(options.listenAddress, runId, definition, load)) {
        record = runTraffic(definition, load, admin, server);
        Polling.waitUntil(server::areAllGeneratorsExiting, EXIT_TIMEOUT);
      }
      Documents.MAPPER.writeValue(recordFile, record);
      return record.errors().isEmpty() ? 0 : 1;
    } catch (IOException | JacksonException e) {
      throw new EnvironmentException("cannot write to --history or --work-directory", e);
    } catch (TimeoutException e) {
      throw new EnvironmentException("the generators did not connect", e);
    }
  }

  private OrderbusAdmin connectAdmin() {
    try {
      return new OrderbusAdmin(options.getClientSettings(), 0);
    } catch (IllegalArgumentException e) {
      throw new EnvironmentException("--bootstrap or --tls is invalid", e);
    }
  }

  /** The checker requires streams that hold only the records of this run. */
  private void createStreams(OrderbusAdmin admin, List<String> streamNames) {
    for (StreamDescription stream :
        waitForValue("the cluster at " + options.bootstrap, admin::tryDescribeCluster).streams()) {
      if (streamNames.contains(stream.name())) {
        throw new EnvironmentException(
            "the cluster already has the stream "
                + stream.name()
                + ", but a run needs new streams");
      }
    }
    Consumer<String> createStream =
        name ->
            waitForValue(
                "the creation of stream " + name,
                () -> Optional.of(name).filter(admin::tryCreateStream));
    int orderedCount = Math.min(streamNames.size(), MAX_ORDERED_STREAM_COUNT);
    streamNames.subList(0, orderedCount).forEach(createStream);
    streamNames.subList(orderedCount, streamNames.size()).parallelStream().forEach(createStream);
  }

  private RunRecord runTraffic(
      RunDefinition definition, LoadSession load, OrderbusAdmin admin, CoordinatorServer server)
      throws InterruptedException, TimeoutException {
    log.printProgress(
        "waiting for " + load.getWorkers().stream().map(WorkerPlan::name).sorted().toList());
    load.waitUntilReady(GENERATOR_TIMEOUT);
    ClusterState state =
        waitForValue(
            "every stream to be writable in three zones",
            () -> admin.tryGetState().filter(ClusterState::isHealthy));
    List<ServerPlan> servers =
        waitForValue("the list of nodes", admin::tryDescribeCluster).nodes().stream()
            .map(CoordinateCommand::convertNode)
            .toList();
    SelectorResolver resolver = SelectorResolver.create(servers, load);

    long timeZeroNanos =
        load.startTraffic(
            servers.stream().collect(Collectors.toMap(ServerPlan::name, ServerPlan::zone)));
    log.setTimeZero(timeZeroNanos);
    ClusterMonitor monitor =
        new ClusterMonitor(admin, state, resolver, List.of(), timeZeroNanos, log);
    DeclaredFaults faults =
        new DeclaredFaults(
            load, selector -> resolver.resolveSelector(selector, monitor.getState()), log);
    try (monitor) {
      server.acceptFaults(faults);
      log.printProgress(
          "traffic started; time 0 is "
              + Instant.now().plusNanos(timeZeroNanos - System.nanoTime()));
      load.waitUntilTrafficEnds();
    }
    log.printProgress("traffic ended");
    RunHistory history = load.finishRun();
    history.errors().forEach(log::addError);
    faults.checkDeclarations();
    log.printProgress("the final read ended");
    return new RunRecord(
        Documents.FORMAT_VERSION,
        runId,
        history.workloadName(),
        definition,
        history.timeline(),
        monitor.getOwnershipSamples(),
        log.getErrors());
  }

  private static ServerPlan convertNode(NodeDescription node) {
    Zone zone =
        Arrays.stream(Zone.values())
            .filter(candidate -> candidate.toString().equals(node.zone()))
            .findAny()
            .orElseThrow(
                () ->
                    new EnvironmentException(
                        "%s is in zone %s, expected a, b or c"
                            .formatted(node.nodeId(), node.zone())));
    boolean isBroker = node.role() == NodeDescription.Role.BROKER;
    return new ServerPlan(
        node.nodeId(),
        zone,
        isBroker ? ServerPlan.Kind.BROKER : ServerPlan.Kind.STORAGE,
        !isBroker);
  }

  private static <T> T waitForValue(String description, Supplier<Optional<T>> attempt) {
    return Polling.waitForValue(attempt, STARTUP_TIMEOUT)
        .orElseThrow(
            () ->
                new EnvironmentException(
                    "timed out after %d s of waiting for %s"
                        .formatted(STARTUP_TIMEOUT.toSeconds(), description)));
  }
}
