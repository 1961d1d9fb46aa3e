package io.orderbus.rig.runner;

import static java.util.stream.Collectors.toMap;

import io.orderbus.rig.environment.Disk;
import io.orderbus.rig.environment.EnvironmentException;
import io.orderbus.rig.environment.JavaCommand;
import io.orderbus.rig.environment.Machine;
import io.orderbus.rig.environment.MemoryBallast;
import io.orderbus.rig.environment.Polling;
import io.orderbus.rig.history.ContinuityCheck;
import io.orderbus.rig.history.RunHistory;
import io.orderbus.rig.load.LoadSession;
import io.orderbus.rig.objectstore.ObjectStoreServer;
import io.orderbus.rig.plan.LoadPlan;
import io.orderbus.rig.plan.ProducerPlan;
import io.orderbus.rig.plan.WorkerPlan;
import io.orderbus.rig.report.FloorSample;
import io.orderbus.rig.report.Report;
import io.orderbus.rig.report.ResourceUsage;
import io.orderbus.rig.report.ServerObservations;
import io.orderbus.rig.standby.RegionOperator;
import io.orderbus.rig.system.ClusterState;
import io.orderbus.rig.system.Deployment;
import io.orderbus.rig.system.OrderbusSystem;
import io.orderbus.rig.system.ServerPlan;
import io.orderbus.rig.system.SystemUnderTest;
import io.orderbus.rig.system.SystemUnderTest.ClusterAdmin;
import io.orderbus.rig.workload.Standby;
import io.orderbus.rig.workload.Workload;
import io.orderbus.rig.workload.Zone;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One run of a workload, from an empty sandbox to the report. */
final class WorkloadRun {
  private static final int OBJECT_STORE_PORT = 9000;
  private static final int SERIAL_CREATION_COUNT = 512;
  private static final int CONCURRENT_CREATION_COUNT = 64;
  private static final Duration STARTUP_TIMEOUT = Duration.ofMinutes(2);

  /** Startup may also take this long for each byte of WAL that a zone preallocates. */
  private static final long WAL_FORMAT_NANOS_PER_BYTE = 50;

  private static final long OPEN_MILLIS_PER_PRODUCER = 1;
  private static final long START_MILLIS_PER_CLIENT = 60;

  /** The tmpfs holds each record's object bytes, and its rows in the clients' histories. */
  private static final double MEMORY_BYTES_PER_PAYLOAD_BYTE = 1.6;

  private static final double SPILL_BYTES_PER_PAYLOAD_BYTE = 1.2;

  private static final long WORKER_HEAP_MEBIBYTES = 512;
  private static final long WORKER_HEAP_RESERVE_MEBIBYTES = 3584;

  /** Twice what a producer, or a client with its connections, keeps alive. */
  private static final long HEAP_BYTES_PER_PRODUCER = 16 << 10;

  private static final long HEAP_BYTES_PER_CLIENT = 1024 << 10;

  private static final List<String> IDLE_PRIORITY_COMMAND = List.of("chrt", "--idle", "0");
  private static final List<String> OBJECT_STORE_JVM_OPTIONS =
      List.of("-XX:+UseParallelGC", "-XX:ParallelGCThreads=2", "-Xmx1g");
  private static final List<String> WORKER_JVM_OPTIONS =
      List.of(
          "-XX:+UseZGC",
          "-XX:+AlwaysPreTouch",
          "-XX:-ZUncommit",
          "-XX:CICompilerCount=2",
          "-XX:ConcGCThreads=1",
          "-XX:MaxDirectMemorySize=16g",
          "-XX:+ExitOnOutOfMemoryError",
          "-Dio.netty.leakDetection.level=disabled");

  private final RunOptions options;
  private final Workload workload;
  private final SystemUnderTest system;
  private final List<ServerPlan> servers;
  private final Path runDirectory;
  private final Path memoryDirectory;
  private final Path serverDirectory;
  private final Path logDirectory;
  private final RunLog log = new RunLog();
  private final Testbed testbed;
  private volatile boolean isFinishing;

  WorkloadRun(RunOptions options, Workload workload, SystemUnderTest system, Path runDirectory) {
    this.options = options;
    this.workload = workload;
    this.system = system;
    this.runDirectory = runDirectory;
    servers = system.planServers(workload.topology());
    memoryDirectory = Disk.mountMemoryDirectory(runDirectory.resolve("memory"));
    serverDirectory = options.emulatedSyncMicros == null ? runDirectory : memoryDirectory;
    logDirectory =
        Objects.requireNonNullElse(options.keepDirectory, runDirectory.resolve("logs"))
            .toAbsolutePath();
    testbed = new Testbed(workload.topology(), runDirectory, logDirectory, log);
  }

  /** Returns whether the run passed. The caller's exit ends the processes. */
  boolean execute() {
    boolean passed = false;
    try (LoadSession load =
        LoadSession.create(
            options.workload.file.toAbsolutePath(),
            options.workload.rateFactor,
            options.systemName,
            Files.createDirectory(memoryDirectory.resolve("history")))) {
      FloorSampler floorSampler =
          new FloorSampler(testbed, serverDirectory, options.getEmulatedSyncLatency());
      Deployment deployment = buildTopology(load);
      StandbyCluster standby = addStandby(deployment);
      Deployment allRegions = standby == null ? deployment : standby.combineDeployments();
      prepareMachines();
      CoreAssignment assignment = testbed.assignCores();
      if (options.skipsWarmUp) {
        system.disableWarmUp();
      }
      if (options.tls) {
        system.enableTls(allRegions);
      }
      Report report;
      try (ClusterAdmin admin = system.connectAdmin(deployment)) {
        ClusterState state = startCluster(deployment, admin, load.getStreamNames(), assignment);
        try (RegionOperator operator =
                standby == null ? null : startStandby(standby, load, assignment);
            ClusterAdmin adminOfBoth = standby == null ? null : system.connectAdmin(allRegions)) {
          startWorkers(load, allRegions);
          ClusterAdmin primaryAdmin = Objects.requireNonNullElse(adminOfBoth, admin);
          report =
              runTraffic(load, allRegions, primaryAdmin, operator, state, floorSampler, assignment);
        }
      }
      report.writeFiles(options.report.file);
      passed = report.hasPassed();
      printLogTailsUnless(passed);
      System.out.println(report.formatSummary());
      return passed;
    } catch (IOException e) {
      throw new EnvironmentException("the run could not write a file", e);
    } catch (InterruptedException | TimeoutException e) {
      printLogTailsUnless(passed);
      throw new EnvironmentException("the client processes did not respond", e);
    } catch (RuntimeException e) {
      printLogTailsUnless(passed);
      throw e;
    }
  }

  private Deployment buildTopology(LoadSession load) throws IOException {
    Path storeParent = chooseObjectStoreDirectory();
    URI storeEndpoint = addObjectStore(SelectorResolver.OBJECT_STORE_NAME, storeParent);
    List<Deployment.Server> deployed = servers.stream().map(this::addServer).toList();
    for (WorkerPlan worker : load.getWorkers()) {
      testbed.addMachine(
          worker.name(),
          worker.zone(),
          runDirectory,
          DiskRequirements.NONE,
          exitCode -> isFinishing && exitCode == 0);
    }
    return new Deployment(
        deployed,
        logDirectory,
        memoryDirectory,
        storeEndpoint,
        ObjectStoreServer.BUCKET_NAME,
        chooseWalCapacityBytes(storeParent));
  }

  private @Nullable StandbyCluster addStandby(Deployment primary) throws IOException {
    Standby plan = workload.standby();
    if (plan == null) {
      return null;
    }
    if (!(system instanceof OrderbusSystem orderbus)) {
      throw new EnvironmentException(system.getName() + " runs only without the key standby");
    }
    Deployment deployment =
        primary.withServers(
            servers.stream().map(StandbyCluster::planServer).map(this::addServer).toList(),
            addObjectStore(StandbyCluster.OBJECT_STORE_NAME, chooseObjectStoreDirectory()));
    var standby = new StandbyCluster(plan, orderbus, primary, deployment);
    standby.placeMachines(testbed);
    return standby;
  }

  private URI addObjectStore(String name, Path parentDirectory) {
    Machine store =
        testbed.addMachine(name, null, parentDirectory, DiskRequirements.NONE, _ -> false);
    return URI.create("http://" + store.getHost().getAddress() + ":" + OBJECT_STORE_PORT);
  }

  private Deployment.Server addServer(ServerPlan server) {
    DiskRequirements requirements = DiskRequirements.of(server, workload.faults());
    Machine machine =
        testbed.addMachine(server.name(), server.zone(), serverDirectory, requirements, _ -> false);
    Duration syncLatency = options.getEmulatedSyncLatency();
    if (syncLatency != null && server.usesDisk()) {
      machine.getDisk().emulateSyncLatency(syncLatency);
    }
    return new Deployment.Server(
        server, machine.getHost().getAddress(), machine.getDisk().getDataDirectory());
  }

  private void prepareMachines() throws IOException {
    testbed.updateLinks();
    Files.createDirectories(logDirectory);
    for (Path logFile : getLogFiles()) {
      Files.write(logFile, new byte[0]);
    }
  }

  /**
   * Returns {@code wal_capacity}, or less if preallocated WALs on the tmpfs would take over half of
   * the space that objects and histories leave. The other half is for spill and the processes.
   */
  private long chooseWalCapacityBytes(Path storeParent) throws IOException {
    long capacityBytes = workload.getWalCapacityBytes(options.workload.rateFactor);
    if (!serverDirectory.equals(memoryDirectory)) {
      return capacityBytes;
    }
    long freeBytes = Files.getFileStore(memoryDirectory).getUsableSpace() - estimateMemoryBytes();
    if (!storeParent.equals(memoryDirectory)) {
      freeBytes += workload.getPayloadBytes(options.workload.rateFactor);
    }
    long limitBytes = Math.max(0, freeBytes / 2 / Zone.values().length / getRegionCount());
    if (limitBytes < capacityBytes) {
      log.printProgress(
          "wal_capacity does not fit in memory, so each zone gets %d MiB of WAL instead of %d MiB"
              .formatted(limitBytes >> 20, capacityBytes >> 20));
    }
    return Math.min(capacityBytes, limitBytes);
  }

  /** A real object store has its own disks, so this one shares the servers' only if it must. */
  private Path chooseObjectStoreDirectory() throws IOException {
    if (estimateMemoryBytes() < Files.getFileStore(memoryDirectory).getUsableSpace()) {
      return memoryDirectory;
    }
    log.printProgress("the objects do not fit in memory, so uploads share the servers' disk");
    return runDirectory;
  }

  private long estimateMemoryBytes() {
    return (long)
        (workload.getPayloadBytes(options.workload.rateFactor)
            * (MEMORY_BYTES_PER_PAYLOAD_BYTE + getRegionCount() - 1));
  }

  /** Each zone has a copy, with its framing. */
  private long estimateSpillMemoryBytes() {
    long payloadBytes =
        serverDirectory.equals(memoryDirectory)
            ? workload.getSpillBytes(options.workload.rateFactor)
            : 0;
    return (long) (payloadBytes * SPILL_BYTES_PER_PAYLOAD_BYTE * Zone.values().length);
  }

  private int getRegionCount() {
    return workload.standby() == null ? 1 : 2;
  }

  private ClusterState startCluster(
      Deployment deployment,
      ClusterAdmin admin,
      List<String> streamNames,
      CoreAssignment assignment) {
    log.printProgress("starting the object store and " + servers.size() + " servers");
    startObjectStore(SelectorResolver.OBJECT_STORE_NAME, assignment);
    for (Deployment.Server server : deployment.servers()) {
      Machine machine = testbed.getMachine(server.plan().name());
      machine.setCores(assignment.getServerCores(server.plan(), servers));
      machine.startProcess(system.configureServer(deployment, server));
    }
    waitDuringStartup("every server to be up", () -> getHealthyState(admin, 0).isPresent());
    log.printProgress("creating " + streamNames.size() + " streams");
    // Placement can depend on the order of creation, so the first and busiest streams keep theirs.
    for (int index = 0, count; index < streamNames.size(); index += count) {
      count = index < SERIAL_CREATION_COUNT ? 1 : CONCURRENT_CREATION_COUNT;
      List<String> names = streamNames.subList(index, Math.min(index + count, streamNames.size()));
      waitDuringStartup("the creation of " + names.getFirst(), () -> admin.tryCreateStreams(names));
    }
    log.printProgress("waiting until every stream is writable in three zones");
    List<ClusterState> states = new ArrayList<>();
    waitDuringStartup(
        "every stream to be writable in three zones",
        () -> getHealthyState(admin, streamNames.size()).map(states::add).orElse(false));
    return states.getLast();
  }

  private RegionOperator startStandby(
      StandbyCluster standby, LoadSession load, CoreAssignment assignment) {
    log.printProgress("starting the standby");
    startObjectStore(StandbyCluster.OBJECT_STORE_NAME, assignment);
    standby.startServers(testbed);
    try (ClusterAdmin admin = system.connectAdmin(standby.standby())) {
      waitDuringStartup(
          "every mirror to be in three zones",
          () -> getHealthyState(admin, load.getStreamNames().size()).isPresent());
    }
    return standby.createOperator(load.getStreamNames(), testbed, log);
  }

  private void startObjectStore(String name, CoreAssignment assignment) {
    Machine store = testbed.getMachine(name);
    List<String> arguments =
        List.of(
            ObjectStoreServer.class.getName(),
            store.getHost().getAddress(),
            String.valueOf(OBJECT_STORE_PORT),
            store.getDisk().getDataDirectory().toString(),
            Duration.ofNanos(workload.topology().minObjectStoreLatencyNanos()).toString(),
            Duration.ofNanos(workload.topology().maxObjectStoreLatencyNanos()).toString());
    // The floor's probes share the store's cores, and must not wait for its time slices.
    List<String> command =
        new ArrayList<>(assignment.isDivided() ? IDLE_PRIORITY_COMMAND : List.of());
    command.addAll(JavaCommand.buildCommand(OBJECT_STORE_JVM_OPTIONS, arguments));
    store.startProcess(command);
    waitDuringStartup("the object store", () -> store.getHost().isListening(OBJECT_STORE_PORT));
  }

  private void startWorkers(LoadSession load, Deployment deployment)
      throws InterruptedException, TimeoutException {
    log.printProgress("starting " + load.getWorkers().size() + " client processes");
    String bootstrapAddresses = system.getBootstrapAddresses(deployment);
    for (WorkerPlan worker : load.getWorkers()) {
      List<String> jvmOptions = new ArrayList<>(WORKER_JVM_OPTIONS);
      jvmOptions.addAll(chooseHeapOptions(load.getPlan(), worker));
      jvmOptions.addAll(system.getClientJvmOptions(deployment));
      List<String> arguments = load.getWorkerArguments(worker, bootstrapAddresses);
      // Hundreds of clients' threads stand for other machines, so the other processes go first.
      List<String> command =
          new ArrayList<>(worker.hasManyClients() ? IDLE_PRIORITY_COMMAND : List.of());
      command.addAll(JavaCommand.buildCommand(jvmOptions, arguments));
      testbed.getMachine(worker.name()).startProcess(command);
    }
    long producerCount =
        load.getPlan().streams().stream().mapToLong(s -> s.producers().size()).sum();
    long clientCount =
        load.getWorkers().stream()
            .mapToLong(worker -> countClients(load.getPlan(), worker))
            .max()
            .orElse(0);
    load.waitUntilReady(
        STARTUP_TIMEOUT.plusMillis(
            producerCount * OPEN_MILLIS_PER_PRODUCER + clientCount * START_MILLIS_PER_CLIENT));
  }

  /** The collector would run all the time in a heap that the live objects fill. */
  private static List<String> chooseHeapOptions(LoadPlan plan, WorkerPlan worker) {
    long mebibytes =
        Math.max(
            WORKER_HEAP_MEBIBYTES,
            (listProducers(plan, worker).size() * HEAP_BYTES_PER_PRODUCER
                    + countClients(plan, worker) * HEAP_BYTES_PER_CLIENT)
                >> 20);
    return List.of(
        "-Xms" + mebibytes + "m",
        "-XX:SoftMaxHeapSize=" + mebibytes + "m",
        "-Xmx" + (mebibytes + WORKER_HEAP_RESERVE_MEBIBYTES) + "m");
  }

  private static List<ProducerPlan> listProducers(LoadPlan plan, WorkerPlan worker) {
    return plan.streams().stream()
        .flatMap(stream -> stream.producers().stream())
        .filter(producer -> producer.worker().equals(worker))
        .toList();
  }

  private static long countClients(LoadPlan plan, WorkerPlan worker) {
    return listProducers(plan, worker).stream()
            .mapToInt(ProducerPlan::gatewayIndex)
            .distinct()
            .count()
        + plan.streams().stream()
            .flatMap(stream -> stream.getLiveReaders().stream())
            .filter(reader -> reader.hasOwnClient() && reader.worker().equals(worker))
            .count();
  }

  private Report runTraffic(
      LoadSession load,
      Deployment allRegions,
      ClusterAdmin admin,
      @Nullable RegionOperator operator,
      ClusterState initialState,
      FloorSampler floorSampler,
      CoreAssignment assignment)
      throws InterruptedException {
    List<ServerPlan> allServers =
        allRegions.servers().stream().map(Deployment.Server::plan).toList();
    SelectorResolver resolver = SelectorResolver.create(allServers, load);
    List<Machine> machines = servers.stream().map(s -> testbed.getMachine(s.name())).toList();
    MemoryBallast.start(estimateMemoryBytes() + estimateSpillMemoryBytes());
    assignment.getZoneCores(null).confineProcess(ProcessHandle.current().pid());
    for (WorkerPlan worker : load.getWorkers()) {
      testbed
          .getMachine(worker.name())
          .setCores(
              worker.hasManyClients()
                  ? assignment.getZoneCores(worker.zone())
                  : assignment.getClientCores(worker.zone(), servers));
    }
    long timeZeroNanos =
        load.startTraffic(allServers.stream().collect(toMap(ServerPlan::name, ServerPlan::zone)));
    log.setTimeZero(timeZeroNanos);
    log.printProgress("traffic started");
    if (operator != null) {
      operator.startSchedule(timeZeroNanos, workload.durationNanos());
    }
    ClusterMonitor monitor =
        new ClusterMonitor(admin, initialState, resolver, machines, timeZeroNanos, log);
    CompletableFuture<Double> serverCores = monitor.measureServerCores(workload.durationNanos());
    CompletableFuture<ResourceUsage> resourceUsage =
        new ResourceSampler(testbed).startSampling(timeZeroNanos, workload.durationNanos());
    CompletableFuture<List<FloorSample>> floorSamples =
        floorSampler.startSampling(timeZeroNanos, workload.durationNanos());
    if (options.upgradeHome != null) {
      new RollingUpgrade((OrderbusSystem) system, allRegions, testbed, log)
          .runProcedure(options.upgradeHome, timeZeroNanos, workload.durationNanos());
    }
    new FaultScheduler(
            workload,
            testbed,
            load,
            selector -> resolver.resolveSelector(selector, monitor.getState()),
            log)
        .runSchedule(timeZeroNanos);
    load.waitUntilTrafficEnds();
    monitor.close();
    ResourceUsage usage = resourceUsage.join();
    log.printProgress("traffic ended");
    assignment.cores().confineProcess(ProcessHandle.current().pid());
    isFinishing = true;
    if (options.finishTimeoutSeconds != null) {
      load.setFinishTimeout(Duration.ofSeconds(options.finishTimeoutSeconds));
    }
    RunHistory history = load.finishRun();
    log.printProgress("checking the history");
    if (options.upgradeHome != null) {
      ContinuityCheck.findInterruptions(history).forEach(log::addError);
    }
    Map<String, Duration> standbyFigures =
        operator == null ? Map.of() : operator.checkHistory(history);
    Report report =
        Report.create(
            history,
            new ServerObservations(
                monitor.getOwnershipSamples(),
                serverCores.join(),
                floorSamples.join(),
                options.emulatedSyncMicros,
                null,
                usage,
                log.getErrors()));
    if (!standbyFigures.isEmpty()) {
      report.addStandbyFigures(standbyFigures);
    }
    keepFailedHistory(history, report);
    return report;
  }

  /** The report is written even if the history does not fit on the disk. */
  private void keepFailedHistory(RunHistory history, Report report) {
    try {
      Optional<Path> directory = FailedHistory.storeHistory(history, report, options.report.file);
      if (directory.isPresent()) {
        Files.copy(options.workload.file, directory.get().resolve("workload.yaml"));
        log.printProgress("kept the history in " + directory.get());
      }
    } catch (IOException e) {
      log.printProgress("cannot keep the history beside --report: " + e);
    }
  }

  private static Optional<ClusterState> getHealthyState(ClusterAdmin admin, int streamCount) {
    return admin
        .tryGetState()
        .filter(state -> state.isHealthy() && state.streamsByName().size() == streamCount);
  }

  /** Throws after a timeout, or as soon as a process has failed. */
  private void waitDuringStartup(String description, BooleanSupplier condition) {
    Duration timeout =
        STARTUP_TIMEOUT.plusNanos(
            workload.getWalCapacityBytes(options.workload.rateFactor) * WAL_FORMAT_NANOS_PER_BYTE);
    if (!Polling.waitUntil(() -> !log.getErrors().isEmpty() || condition.getAsBoolean(), timeout)) {
      throw new EnvironmentException(
          "timed out after " + timeout.toSeconds() + " s of waiting for " + description);
    }
    if (!log.getErrors().isEmpty()) {
      throw new EnvironmentException("startup failed: " + String.join("; ", log.getErrors()));
    }
  }

  private void printLogTailsUnless(boolean passed) {
    if (!passed) {
      log.printLogTails(getLogFiles());
    }
  }

  private List<Path> getLogFiles() {
    return testbed.getProcesses().stream().map(p -> p.getMachine().getLogFile()).toList();
  }
}
