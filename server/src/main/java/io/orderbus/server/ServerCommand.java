package io.orderbus.server;

import io.orderbus.controller.ControllerNode;
import io.orderbus.node.Node;
import io.orderbus.node.NodeConfig;
import io.orderbus.node.NodeProblems;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.ReleaseTooOldError;
import io.orderbus.protocol.WireVersions;
import io.orderbus.protocol.health.NodeCondition;
import io.orderbus.protocol.health.Problem;
import io.orderbus.protocol.health.ReportedProblem;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.server.config.HostMemory;
import io.orderbus.server.config.HttpConfig;
import io.orderbus.server.monitoring.MonitoringServer;
import io.orderbus.server.monitoring.ProbeServer;
import io.orderbus.server.process.ExitCode;
import io.orderbus.server.process.HugePages;
import io.orderbus.server.process.Logging;
import io.orderbus.server.process.SoftHeapLimit;
import io.orderbus.server.security.NodeSecurity;
import io.orderbus.server.warmup.CompilerExclusions;
import io.orderbus.server.warmup.OutageWatch;
import io.orderbus.server.warmup.WarmUp;
import io.orderbus.server.warmup.WarmUpSchedule;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.Network;
import io.orderbus.transport.netty.NettyRuntime;
import io.orderbus.transport.tls.FileWatcher;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** Runs one node until a signal or a fatal error ends the process. */
abstract class ServerCommand implements Callable<Void> {
  /** Starts a node in two steps, both on its event loop. */
  interface NodeStarter {
    /** Does what may overlap the warm-up, and returns the step that joins the cluster. */
    Supplier<? extends Node> openNode(Network network, NodeSecurity security);
  }

  private static final Logger LOG = LoggerFactory.getLogger(ServerCommand.class);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration CONTROLLER_DRAIN_TIMEOUT =
      ControllerNode.QUORUM_TIMEOUT.plus(DRAIN_TIMEOUT);

  /** About one group commit, which is the longest gap in the input of a loaded target. */
  private static final Duration MAX_POLL_TIME = Duration.ofNanos(400_000);

  private static final boolean HAS_SPARE_CORES = Runtime.getRuntime().availableProcessors() > 4;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      required = true,
      description = "The node's YAML file; see docs/configuration.md.")
  Path configFile;

  @Option(
      names = "--node",
      paramLabel = "ID",
      description = "The node to run, if FILE lists the whole cluster.")
  @Nullable String nodeId;

  @Option(
      names = "--probe-listen",
      paramLabel = "HOST:PORT",
      description =
          "Also answer /health and /ready here, without TLS and with only a status code; see"
              + " docs/containers.md.")
  @Nullable String probeAddress;

  // The warm-up keeps about 3 cores busy, which a small machine cannot spare beside its other
  // nodes. Enable it there if the first peak matters more than the start; see journal/warm-up.md.
  @Option(
      names = "--warm-up",
      paramLabel = "true|false",
      arity = "1",
      description =
          "Run traffic and failovers in a private cluster at startup, so that the first real ones"
              + " are fast. Default: true with more than 4 cores.")
  boolean warmUpEnabled = HAS_SPARE_CORES;

  static void deriveCodecs() {
    for (int version = WireVersions.CURRENT.max();
        version >= WireVersions.CURRENT.min();
        version--) {
      Message.CODEC.forVersion(version).deriveVariants();
    }
  }

  /**
   * Starts a node on a new event loop, and never returns.
   *
   * @param directBytes the buffers that the node needs under load
   * @param preparation runs at once, so that slow work which it starts overlaps the rest of the
   *     start.
   */
  Void runNode(
      Role role, NodeConfig config, long directBytes, Function<EventLoop, NodeStarter> preparation)
      throws IOException, InterruptedException {
    CompletableFuture<Optional<SchedulerCalls>> schedulerCalls =
        CompletableFuture.supplyAsync(
            () -> prepareCompilers(role),
            Thread.ofPlatform().name("compiler-setup").daemon()::start);
    HostMemory.checkProcess(config.nodeId(), directBytes, warmUpEnabled);
    Logging.enableServerEvents();
    SoftHeapLimit.followLiveHeap();
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> haltOnFailure(failure));
    // Many message types are first used in a failover, which must not wait for their codecs.
    Thread.ofPlatform().name("codec-derivation").daemon().start(ServerCommand::deriveCodecs);
    if (role != Role.CONTROLLER) {
      Thread.ofPlatform().name("huge-pages").daemon().start(HugePages::collapseHeap);
    }
    NettyRuntime runtime =
        NettyRuntime.start(config.nodeId(), getLoopOptions(role), ServerCommand::haltOnFailure);
    EventLoop loop = runtime.getEventLoop();
    NodeStarter nodeStarter = preparation.apply(loop);
    NodeSecurity security = NodeSecurity.open(configFile, role, config);
    var controllerAddresses =
        new FileWatcher<>(
            "controllers' addresses",
            List.of(configFile),
            new ControllerAddressLoader(config.controllers().keySet(), this::readNodeConfig));
    Optional<ThreadScheduling> scheduling =
        schedulerCalls
            .join()
            .map(
                calls ->
                    new ThreadScheduling(
                        calls, role, runtime.invokeOnEachThread(calls::getCurrentThreadId)));
    Network network = security.createNetwork(runtime, config.getIdleTimeout());
    CompletableFuture<Supplier<? extends Node>> opened =
        CompletableFuture.supplyAsync(() -> nodeStarter.openNode(network, security), loop::execute);
    Supplier<Node> starter = () -> runtime.invokeAndWait(() -> opened.join().get());
    Optional<MonitoringServer> httpPort = startHttpPort(role, security, starter);
    Optional<ProbeServer> probePort =
        Optional.ofNullable(probeAddress).map(Address::parse).map(ProbeServer::start);
    var warmUpOptions = new WarmUp.Options(role, security.usesTls(), getLoopOptions(role));
    var warmUp =
        new WarmUpSchedule(
            WarmUpSchedule.Timing.DEFAULT,
            cancellation -> startWarmUp(warmUpOptions, cancellation, scheduling));
    if (warmUpEnabled && role != Role.CONTROLLER) {
      waitUntilJoin(role, config, security, warmUp, opened);
    }
    Node node = starter.get();
    security.attachNode(loop, node);
    CompletableFuture<?> warmedUp =
        warmUpEnabled
            ? warmUp.runAfterJoining(
                () -> runtime.invokeAndWait(node::findReadinessProblem).isEmpty(),
                () -> readLoopBusyNanos(role, runtime, scheduling),
                () ->
                    node instanceof ControllerNode controller
                        && runtime.invokeAndWait(controller::isClusterRestarting))
            : CompletableFuture.completedFuture(null);
    // A controller has no traffic to prepare for, so only its first failover needs the warm-up.
    CompletableFuture<?> prepared =
        role == Role.CONTROLLER ? CompletableFuture.completedFuture(null) : warmedUp;
    httpPort.ifPresent(server -> server.serveNode(config, role, loop, node, prepared));
    probePort.ifPresent(server -> server.serveNode(loop, node, prepared));
    scheduling.ifPresent(ThreadScheduling::startUpdating);
    NodeProblems.Source configProblems =
        sink ->
            controllerAddresses.findError().map(ServerCommand::createConfigProblem).ifPresent(sink);
    loop.execute(() -> node.getProblems().addSource(configProblems));
    NodeProblems.Source versionProblems =
        sink ->
            network.listVersionMismatches().stream()
                .map(ServerCommand::createVersionProblem)
                .forEach(sink);
    loop.execute(() -> node.getProblems().addSource(versionProblems));
    Duration drainTimeout = role == Role.CONTROLLER ? CONTROLLER_DRAIN_TIMEOUT : DRAIN_TIMEOUT;
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> drainAndHalt(loop, node, drainTimeout), "shutdown"));
    LOG.info(
        "started: role={}, cluster_id={}, node_id={}, zone={}, listen={}, pid={}, release={}",
        role,
        config.clusterId(),
        config.nodeId(),
        config.zone(),
        config.listen(),
        ProcessHandle.current().pid(),
        NodeCondition.RELEASE);
    controllerAddresses.setListener(
        addresses -> {
          LOG.info("applying controllers={}", addresses);
          loop.execute(() -> node.setControllerAddresses(addresses));
        });
    Thread.currentThread().join();
    throw new AssertionError("the main thread has ended");
  }

  /** Reads the configuration file again. */
  abstract NodeConfig readNodeConfig();

  private static Optional<SchedulerCalls> prepareCompilers(Role role) {
    Optional<SchedulerCalls> calls = SchedulerCalls.find();
    // A controller has no C2.
    if (role != Role.CONTROLLER) {
      calls.ifPresent(ThreadScheduling::prepareStart);
      CompilerExclusions.excludeUnusedCode(role);
    }
    return calls;
  }

  /**
   * Warms up unless the cluster needs the node, or {@code opened} fails. The node's own loop may be
   * scanning the WAL meanwhile, so the watch has another.
   */
  private static void waitUntilJoin(
      Role role,
      NodeConfig config,
      NodeSecurity security,
      WarmUpSchedule warmUp,
      CompletableFuture<?> opened) {
    try (var runtime = NettyRuntime.start("outage-watch", ServerCommand::haltOnFailure)) {
      Network network = security.createNetwork(runtime, config.getIdleTimeout());
      OutageWatch watch =
          runtime.invokeAndWait(
              () -> new OutageWatch(role, config, runtime.getEventLoop(), network));
      var _ =
          opened.whenComplete(
              (_, failure) ->
                  Optional.ofNullable(failure).ifPresent(watch.getOutage()::completeExceptionally));
      warmUp.runBeforeJoining(watch.getFirstReport(), watch.getOutage());
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /**
   * Opens the HTTP port first, so that the warm-up or a long recovery of the WAL does not look like
   * a hang.
   */
  private Optional<MonitoringServer> startHttpPort(
      Role role, NodeSecurity security, Supplier<Node> starter) {
    try {
      return HttpConfig.findListenAddress(configFile, role, nodeId)
          .map(address -> MonitoringServer.start(address, security));
    } catch (UncheckedIOException e) {
      // If another process of this node has the port, the node's own error names that cause.
      var _ = starter.get();
      throw e;
    }
  }

  /**
   * A starved loop has little CPU time, so its wait for a core counts too. A controller's does not:
   * at a first start, it waits behind the other servers' warm-ups.
   */
  private static long readLoopBusyNanos(
      Role role, NettyRuntime runtime, Optional<ThreadScheduling> scheduling) {
    long waitNanos =
        role == Role.CONTROLLER
            ? 0
            : scheduling.map(ThreadScheduling::readLoopWaitNanos).orElse(0L);
    return waitNanos
        + runtime.invokeAndWait(ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime);
  }

  private static CompletableFuture<?> startWarmUp(
      WarmUp.Options options,
      CompletableFuture<?> cancellation,
      Optional<ThreadScheduling> scheduling) {
    return CompletableFuture.runAsync(
        () -> {
          scheduling.ifPresent(ThreadScheduling::prepareWarmUpThread);
          WarmUp.runAndLog(options, cancellation);
        },
        Thread.ofPlatform().name("warm-up").daemon()::start);
  }

  private static NettyRuntime.Options getLoopOptions(Role role) {
    return role == Role.CONTROLLER
        ? NettyRuntime.Options.DEFAULT
        : new NettyRuntime.Options(
            MAX_POLL_TIME,
            CoreLayout.countSocketThreads(Runtime.getRuntime().availableProcessors()));
  }

  private static ReportedProblem createConfigProblem(String error) {
    return ReportedProblem.ofNode(
        Problem.Kind.RELOAD_FAILED,
        "the previous configuration stays in force: " + error,
        "Correct the node's configuration file.");
  }

  private static ReportedProblem createVersionProblem(String mismatch) {
    return ReportedProblem.ofNode(
        Problem.Kind.VERSION_MISMATCH,
        "refuses " + mismatch,
        "Upgrade the end that has the lower version.");
  }

  private static void drainAndHalt(EventLoop loop, Node node, Duration timeout) {
    LOG.info("draining");
    CountDownLatch drained = new CountDownLatch(1);
    loop.execute(() -> node.drain(drained::countDown));
    try {
      boolean isDrained = drained.await(timeout.toNanos(), TimeUnit.NANOSECONDS);
      LOG.info("stopping: drained={}", isDrained);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    haltProcess(ExitCode.SUCCESS);
  }

  private static void haltOnFailure(Throwable failure) {
    try {
      if (failure instanceof ReleaseTooOldError) {
        LOG.error("stopping: {}", failure.getMessage());
      } else {
        LOG.error("fatal error in thread {}", Thread.currentThread().getName(), failure);
      }
    } finally {
      haltProcess(ExitCode.FAILURE);
    }
  }

  private static void haltProcess(ExitCode exitCode) {
    try {
      Logging.flush();
    } finally {
      Runtime.getRuntime().halt(exitCode.getValue());
    }
  }
}
