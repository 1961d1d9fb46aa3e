package io.orderbus.storage;

import io.orderbus.node.ClusterClock;
import io.orderbus.node.ControllerClient;
import io.orderbus.node.Node;
import io.orderbus.node.NodeConfig;
import io.orderbus.node.NodeProblems;
import io.orderbus.node.Readiness;
import io.orderbus.node.ZoneAdmission;
import io.orderbus.node.access.RoleCheckingNetwork;
import io.orderbus.node.disk.Disk;
import io.orderbus.node.disk.DiskProbe;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.UnsupportedFormatException;
import io.orderbus.protocol.health.NodeCondition;
import io.orderbus.protocol.health.Problem.Kind;
import io.orderbus.protocol.health.ReportedProblem;
import io.orderbus.protocol.message.ControllerMessage;
import io.orderbus.protocol.message.ControllerMessage.Heartbeat;
import io.orderbus.protocol.message.ControllerMessage.NodeReport;
import io.orderbus.protocol.message.ControllerMessage.RequestReport;
import io.orderbus.protocol.message.PathStatus;
import io.orderbus.protocol.message.UploadState;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.ClusterTerm;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.RightsTable;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.statistics.NodeStatistics.TargetStatistics;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.IncarnationCheckingNetwork;
import io.orderbus.transport.Network;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A running storage target. Once its disk has joined a cluster, it serves brokers whether or not it
 * reaches a controller.
 */
public final class StorageNode implements Node, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StorageNode.class);

  private final SegmentStore store;
  private final RightsStore rights;
  private final NodeInfo info;
  private final Cancellable listener;
  private final ControllerClient controllers;
  private final ClusterMetadata metadata = new ClusterMetadata();
  private final ZoneRejoin rejoin;
  private final NodeProblems problems = new NodeProblems();
  private final List<DiskProbe> diskProbes;
  private final Queue<Runnable> drainCallbacks = new ArrayDeque<>();
  private boolean draining;

  private StorageNode(
      StorageConfig storageConfig,
      Disk disk,
      EventLoop eventLoop,
      Network network,
      SegmentStore store) {
    NodeConfig config = storageConfig.node();
    this.store = store;
    problems.addSource(store::reportCorruption);
    problems.addSource(store::reportSlowSpill);
    this.info = config.createNodeInfo(Role.STORAGE, store.getDiskId(), eventLoop.getRandom());
    this.rights =
        new RightsStore(
            disk, storageConfig.dataDirectory(), eventLoop, metadata, store.getStreamVersion());
    var forwarder = new EntryForwarder(eventLoop, network, metadata);
    this.listener =
        network.listen(
            config.listen(), new TargetService(eventLoop, store, rights, forwarder, info.bootId()));
    this.controllers =
        new ControllerClient(config, eventLoop, network, metadata, new ControllerListener());
    // The controllers confirm a command only after that heartbeat.
    store.setVersionListener(controllers::sendHeartbeat);
    this.diskProbes =
        Stream.of(storageConfig.dataDirectory(), storageConfig.spillDirectory())
            .map(directory -> new DiskProbe(disk, directory, eventLoop))
            .toList();
    problems.addSource(this::reportWalFailure);
    diskProbes.forEach(problems::addSource);
    problems.addSource(controllers.getClock());
    problems.addSource(new ZoneAdmission(metadata, info));
    this.rejoin = new ZoneRejoin(metadata, info.zone());
  }

  /** Runs both steps of {@link #open} at once. */
  public static StorageNode start(
      StorageConfig config, EventLoop eventLoop, Network network, Disk disk) {
    return open(config, eventLoop, network, disk).get();
  }

  /**
   * Opens or formats the directories, and returns the step that starts to serve. Call both on
   * {@code eventLoop}, which this blocks while it creates or scans the WAL.
   *
   * @throws UncheckedIOException with a message for the operator, if a directory cannot be used.
   *     The step throws it for the listen address.
   */
  public static Supplier<StorageNode> open(
      StorageConfig config, EventLoop eventLoop, Network network, Disk disk) {
    try {
      SegmentStore store = SegmentStore.open(config, eventLoop, disk);
      return () -> serveStore(config, eventLoop, network, disk, store);
    } catch (IOException e) {
      // The message of a FileSystemException is often only a path.
      String cause = e instanceof FileSystemException ? e.toString() : e.getMessage();
      throw new UncheckedIOException(
          "cannot open data_directory=%s: %s".formatted(config.dataDirectory(), cause), e);
    } catch (UnsupportedFormatException e) {
      throw new UncheckedIOException(
          "cannot open data_directory=%s: %s".formatted(config.dataDirectory(), e.getMessage()),
          new IOException(e));
    }
  }

  private static StorageNode serveStore(
      StorageConfig config, EventLoop eventLoop, Network network, Disk disk, SegmentStore store) {
    try {
      var peers =
          new IncarnationCheckingNetwork(
              new RoleCheckingNetwork(network, Role.STORAGE),
              eventLoop,
              Role.STORAGE,
              incarnation -> joinCluster(store, incarnation));
      peers.setIncarnation(store.getIncarnation());
      return new StorageNode(config, disk, eventLoop, peers, store);
    } catch (RuntimeException e) {
      store.close();
      throw e;
    }
  }

  public NodeInfo getInfo() {
    return info;
  }

  public TargetStatistics collectStatistics() {
    return store.collectStatistics();
  }

  @Override
  public RightsTable getStoredRights() {
    return rights.getConfirmedRights();
  }

  @Override
  public ClusterClock getClock() {
    return controllers.getClock();
  }

  @Override
  public NodeProblems getProblems() {
    return problems;
  }

  @Override
  public Optional<String> findReadinessProblem() {
    if (draining) {
      return Optional.of("the node is stopping");
    }
    Optional<String> problem = problems.findReadinessProblem();
    if (problem.isPresent()) {
      return problem;
    }
    if (!store.hasSpace()) {
      return Optional.of("the WAL and spill are full");
    }
    return Readiness.findRegistrationProblem(metadata, info);
  }

  @Override
  public Optional<String> findRejoinProblem() {
    return rejoin.findProblem();
  }

  @Override
  public void setControllerAddresses(Map<String, Address> addressesById) {
    controllers.setAddresses(addressesById);
  }

  /** Completes when no open segment has this run as a member. */
  @Override
  public void drain(Runnable onDrained) {
    draining = true;
    drainCallbacks.add(onDrained);
    controllers.sendHeartbeat();
    checkDrained();
  }

  /**
   * Stops the I/O threads and unlocks the directories, for a process that outlives the event loop.
   * Blocks. Ending the process without it is safe.
   */
  @Override
  public void close() {
    listener.cancel();
    diskProbes.forEach(DiskProbe::close);
    rights.close();
    store.close();
  }

  /** Blocks the event loop once for each new disk, before the target serves any broker. */
  private static void joinCluster(SegmentStore store, long incarnation) {
    try {
      store.storeIncarnation(incarnation);
    } catch (IOException e) {
      LOG.error("Cannot join the cluster; retrying: {}", e.toString());
      throw new MalformedDataException("the target cannot store its incarnation: " + e, e);
    }
  }

  private void reportWalFailure(Consumer<ReportedProblem> sink) {
    if (store.getWriter().isFailed()) {
      sink.accept(
          ReportedProblem.ofNode(
              Kind.DISK_FAILING,
              "a write to the WAL has failed.",
              "Read its log, and replace the disk if it is failing."));
    }
  }

  private void checkDrained() {
    while (!drainCallbacks.isEmpty() && metadata.getVersion() > 0 && !isMemberOfOpenSegment()) {
      drainCallbacks.remove().run();
    }
  }

  private boolean isMemberOfOpenSegment() {
    return metadata.getStreams().stream()
        .flatMap(stream -> stream.findOpenSegment().stream())
        .flatMap(segment -> segment.ensemble().stream())
        .anyMatch(
            member -> member.targetId().equals(info.nodeId()) && member.bootId() == info.bootId());
  }

  private final class ControllerListener implements ControllerClient.Listener {
    @Override
    public Heartbeat createHeartbeat() {
      // The acceptance ends once a controller has sent metadata that covers the recorded version.
      boolean acceptsOlderMetadata = store.acceptsOlderMetadata() && metadata.getVersion() == 0;
      return new Heartbeat(
          info,
          metadata.getVersion(),
          store.getStreamVersion(),
          acceptsOlderMetadata,
          draining,
          List.of(),
          List.of(),
          List.of(),
          List.of(),
          UploadState.IDLE,
          /* unaffectedStreamIds= */ List.of(),
          PathStatus.IDLE,
          acceptsOlderMetadata ? store.getTerm() : ClusterTerm.NONE);
    }

    @Override
    public void sendReports(RequestReport request, Consumer<ControllerMessage> sender) {
      sender.accept(new NodeReport(collectStatistics()));
    }

    @Override
    public NodeCondition createCondition() {
      return NodeCondition.create(
          info.nodeId(),
          /* full= */ !store.hasSpace(),
          problems.collectProblems(),
          problems.getAccessDigests());
    }

    @Override
    public void handleMetadataUpdate(MetadataUpdate update) {
      rights.handleMetadataUpdate();
      store.applyMetadata(update);
      checkDrained();
    }
  }
}
