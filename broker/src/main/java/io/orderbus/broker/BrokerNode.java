package io.orderbus.broker;

import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.bundle.BundleSource;
import io.orderbus.archive.bundle.BundleSweeper;
import io.orderbus.archive.bundle.BundleUnpacker;
import io.orderbus.archive.bundle.BundleWriter;
import io.orderbus.archive.identity.BucketGate;
import io.orderbus.archive.stream.Archive;
import io.orderbus.broker.feed.FeedServer;
import io.orderbus.broker.follower.Follower;
import io.orderbus.broker.follower.PeerPool;
import io.orderbus.broker.history.HistoryScan;
import io.orderbus.broker.history.UnreadableHistory;
import io.orderbus.broker.log.TailCache;
import io.orderbus.broker.owner.Owner;
import io.orderbus.broker.owner.ordering.SessionTimeouts;
import io.orderbus.broker.path.PathMonitor;
import io.orderbus.broker.primary.PrimaryCluster;
import io.orderbus.broker.primary.RightsSync;
import io.orderbus.broker.primary.SettingsSync;
import io.orderbus.broker.primary.StandbyMonitor;
import io.orderbus.broker.primary.TermSync;
import io.orderbus.broker.role.BrokerContext;
import io.orderbus.broker.role.BrokerCounters;
import io.orderbus.broker.role.OffloadPacer;
import io.orderbus.broker.role.QueueBudget;
import io.orderbus.broker.role.StreamRole;
import io.orderbus.broker.snapshot.SnapshotSweeper;
import io.orderbus.broker.targets.ForwardingPolicy;
import io.orderbus.broker.targets.Target;
import io.orderbus.broker.targets.TargetPool;
import io.orderbus.node.ClusterClock;
import io.orderbus.node.ControllerClient;
import io.orderbus.node.LoopMonitor;
import io.orderbus.node.Node;
import io.orderbus.node.NodeConfig;
import io.orderbus.node.NodeProblems;
import io.orderbus.node.Readiness;
import io.orderbus.node.TickClock;
import io.orderbus.node.ZoneAdmission;
import io.orderbus.node.access.AccessPolicy;
import io.orderbus.node.access.RoleCheckingNetwork;
import io.orderbus.node.background.BackgroundScheduler;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.health.NodeCondition;
import io.orderbus.protocol.message.ControllerMessage;
import io.orderbus.protocol.message.ControllerMessage.Heartbeat;
import io.orderbus.protocol.message.ControllerMessage.NodeReport;
import io.orderbus.protocol.message.ControllerMessage.ProposeChange;
import io.orderbus.protocol.message.ControllerMessage.RelayVersion;
import io.orderbus.protocol.message.ControllerMessage.RequestReport;
import io.orderbus.protocol.message.ControllerMessage.StreamReport;
import io.orderbus.protocol.message.Result.ClusterDescribed;
import io.orderbus.protocol.message.TargetMessage.ForwardingStatus;
import io.orderbus.protocol.message.TargetMessage.StoreEntry;
import io.orderbus.protocol.message.TargetMessage.StoreRejected;
import io.orderbus.protocol.message.UploadState;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.RightsTable;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.protocol.statistics.ClientStatistics;
import io.orderbus.protocol.statistics.NodeStatistics.BrokerStatistics;
import io.orderbus.protocol.statistics.StreamStatistics;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.IncarnationCheckingNetwork;
import io.orderbus.transport.Network;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of a broker. It wires the broker's parts to the controllers, targets and clients. */
public final class BrokerNode implements Node {
  private static final Logger LOG = LoggerFactory.getLogger(BrokerNode.class);

  /** Exceeds the interval between two results of {@link Archive#probeUpload}. */
  private static final long RECENT_UPLOAD_NANOS = TimeUnit.SECONDS.toNanos(4);

  private final BrokerContext context;
  private final StreamRegistry streams;
  private final DeletionFences deletionFences;
  private final FeedServer feeds;
  private final DeletedStreamCleaner deletedStreamCleaner;
  private final InboundConnections connections;
  private final LoadReporter loadReporter;
  private final PathMonitor pathMonitor;
  private final Cancellable listener;

  private boolean draining;

  private @Nullable Runnable onDrained;
  private @Nullable ObjIntConsumer<Runnable> idleScanRunner;

  private BrokerNode(
      BrokerConfig config,
      EventLoop eventLoop,
      Network network,
      ObjectStore objectStore,
      AccessPolicy policy) {
    NodeConfig node = config.node();
    var metadata = new ClusterMetadata();
    var bucket =
        new BucketGate(
            objectStore,
            node.clusterId(),
            node.nodeId(),
            eventLoop,
            metadata,
            this::refreshMetadata,
            this::proposeChange);
    var peers =
        new IncarnationCheckingNetwork(
            new RoleCheckingNetwork(network, Role.BROKER),
            eventLoop,
            Role.BROKER,
            bucket::startChecks);
    Events events = new Events();
    var controllers = new ControllerClient(node, eventLoop, peers, metadata, events);
    var archive =
        new Archive(
            node.clusterId(),
            eventLoop,
            bucket,
            streamId ->
                metadata.findStream(streamId).map(StreamMetadata::getOrigins).orElse(List.of()));
    bucket.setAcceptListener(archive::repeatFailedRequests);
    var bundles = new BundleSource(node.clusterId(), eventLoop, bucket);
    var unreadableHistory = new UnreadableHistory(eventLoop, metadata, controllers, archive);
    var clock = new TickClock(node.getHeartbeatIntervalNanos());
    var loopMonitor = new LoopMonitor(node, eventLoop);
    var forwardingPolicy =
        new ForwardingPolicy(
            node, eventLoop, clock, loopMonitor, config.tuning().forwardingBytesPerSecond());
    var targets = new TargetPool(node, eventLoop, peers, clock, metadata, forwardingPolicy, events);
    var cache = new TailCache(config.cacheBytes());
    var primary =
        new PrimaryCluster(
            config.primary(),
            eventLoop,
            new RoleCheckingNetwork(network, Role.BROKER),
            metadata,
            peers::getIncarnation,
            config.tuning().getFeedWindowBytes());
    NodeInfo self = node.createNodeInfo(Role.BROKER, 0, eventLoop.getRandom());
    context =
        new BrokerContext(
            node,
            config.tuning(),
            self,
            eventLoop,
            metadata,
            controllers,
            targets,
            bucket,
            archive,
            unreadableHistory,
            cache,
            new QueueBudget(config.tuning().getQueuedLimitBytes()),
            new BackgroundScheduler(
                eventLoop,
                config.tuning().getStepBytes(),
                targets::getSyncDelayNanos,
                cache::getOrderedBytes),
            new OffloadPacer(clock, config.tuning(), metadata),
            bundles,
            new BundleWriter(
                bundles,
                self.bootId(),
                eventLoop,
                metadata,
                config.tuning().getBundleIntervalNanos()),
            new BundleUnpacker(bundles, eventLoop, archive),
            clock,
            loopMonitor,
            new BrokerCounters(),
            new NodeProblems(),
            new StandbyMonitor(
                primary,
                new SettingsSync(primary, eventLoop, metadata, controllers),
                new RightsSync(primary, metadata, controllers, !policy.isUnrestricted()),
                new TermSync(primary, eventLoop, metadata, controllers),
                metadata,
                controllers.getClock()));
    streams =
        new StreamRegistry(
            context, new PeerPool(node, eventLoop, peers, clock, context.queueBudget()));
    loadReporter = new LoadReporter(context, streams);
    pathMonitor = new PathMonitor(context, peers, streams.getPeers()::getRemoteLinks);
    feeds = new FeedServer(context, streams::findServedStream);
    connections = new InboundConnections(context, streams, pathMonitor, feeds, policy);
    context.problems().addSource(context.standby()::reportProblems);
    context.problems().addSource(pathMonitor::reportProblems);
    context.problems().addSource(streams.getPeers()::reportProblems);
    context.problems().addSource(context.targets()::reportProblems);
    deletionFences = new DeletionFences(context);
    context.problems().addSource(bucket::reportProblems);
    deletedStreamCleaner = new DeletedStreamCleaner(context);
    context.problems().addSource(unreadableHistory::reportProblems);
    SnapshotSweeper.startSweeps(context);
    BundleSweeper.startSweeps(bundles, eventLoop, metadata, self);
    context.problems().addSource(bundles::reportProblems);
    HistoryScan.startScans(eventLoop, metadata, context.self(), unreadableHistory);
    listener = peers.listen(node.listen(), connections);
    eventLoop.scheduleRepeating(node.getHeartbeatIntervalNanos(), this::handleTick);

    eventLoop.scheduleRepeating(SessionTimeouts.TICK_NANOS, streams::advanceSessionTimers);
    context.problems().addSource(streams::reportStalls);
    context.problems().addSource(context.controllers().getClock());
    context.problems().addSource(streams::reportFutureTimestamps);
    context.problems().addSource(new ZoneAdmission(metadata, context.self()));
    LOG.info("Broker {} listens on {}", node.nodeId(), node.listen());
  }

  /** Starts a broker that grants every right, for a network without TLS. */
  public static BrokerNode start(
      BrokerConfig config, EventLoop eventLoop, Network network, ObjectStore objectStore) {
    return start(config, eventLoop, network, objectStore, AccessPolicy.UNRESTRICTED);
  }

  /** Starts a broker. Call it on {@code eventLoop}. */
  public static BrokerNode start(
      BrokerConfig config,
      EventLoop eventLoop,
      Network network,
      ObjectStore objectStore,
      AccessPolicy policy) {
    return new BrokerNode(config, eventLoop, network, objectStore, policy);
  }

  /** Replaces the rights of the file, and ends the sessions and subscriptions that lose theirs. */
  public void setAccessPolicy(AccessPolicy policy) {
    connections.getRights().setFilePolicy(policy);
  }

  @Override
  public void drain(Runnable onDrained) {
    draining = true;
    this.onDrained = onDrained;
    context.controllers().sendHeartbeat();
  }

  @Override
  public RightsTable getStoredRights() {
    return connections.getRights().getStoredRights();
  }

  @Override
  public ClusterClock getClock() {
    return context.controllers().getClock();
  }

  @Override
  public NodeProblems getProblems() {
    return context.problems();
  }

  @Override
  public Optional<String> findReadinessProblem() {
    if (draining) {
      return Optional.of("the node is stopping");
    }
    return context
        .problems()
        .findReadinessProblem()
        .or(() -> Readiness.findRegistrationProblem(context.metadata(), context.self()))
        .or(
            () ->
                context.targets().getPreferredEnsemble().isEmpty()
                    ? Optional.of("the broker reaches storage targets in fewer than two zones")
                    : Optional.empty());
  }

  public BrokerStatistics collectStatistics() {
    return new BrokerStatistics(
        context.counters().getAckLatency().createHistogram(),
        context.counters().getThrottleCount(),
        context.archive().getFailureCount(),
        context.cache().getUncommittedBytes(),
        connections.getClientCount(),
        streams.getOwners().size(),
        context.targets().getReachableTargetIds().size());
  }

  /** Returns the clients at their quota first, and then those with the most traffic. */
  public List<ClientStatistics> listBusiestClients(int maxCount) {
    return connections.getRegistry().listBusiestClients(maxCount);
  }

  /** Returns whether each owned or followed stream has an owner that commits, by stream name. */
  public Map<String, Boolean> getStreamReachability() {
    return streams.getReachability();
  }

  /** Returns how far each stream that this broker owns in a standby cluster is behind, by name. */
  public Map<String, StreamStatistics.Lag> computeStandbyLags() {
    return context.standby().computeLags();
  }

  /** Calls {@code onSlice} for a few streams in each iteration of the loop, then {@code onEnd}. */
  public void collectStreamStatistics(Consumer<List<StreamStatistics>> onSlice, Runnable onEnd) {
    streams.collectStatistics(onSlice, onEnd);
  }

  /**
   * After the next tick, passes to {@code runner} the tick and the id of each stream that has not
   * requested one. A simulation runs them, and checks that they have no effect.
   */
  public void scanIdleStreams(ObjIntConsumer<Runnable> runner) {
    idleScanRunner = runner;
  }

  @Override
  public void setControllerAddresses(Map<String, Address> addressesById) {
    context.controllers().setAddresses(addressesById);
  }

  private void refreshMetadata(Consumer<Boolean> callback) {
    context
        .controllers()
        .refreshMetadata(result -> callback.accept(result instanceof ClusterDescribed));
  }

  private void proposeChange(ProposeChange proposal) {
    context.controllers().broadcast(proposal);
  }

  private UploadState getUploadState() {
    if (context.archive().getUploadOutageNanos() > 0) {
      return UploadState.FAILING;
    }
    return context.archive().getNanosSinceUpload() < RECENT_UPLOAD_NANOS
        ? UploadState.WORKING
        : UploadState.IDLE;
  }

  private List<Integer> listUnaffectedStreamIds() {
    return context.archive().hasSelectiveUploadOutage()
        ? streams.getOwners().stream()
            .map(Owner::getStreamId)
            .filter(context.archive()::isUnaffectedByUploadOutage)
            .toList()
        : List.of();
  }

  private void handleTick() {
    context.clock().tick();
    context.offloadPacer().grantPermits();
    pathMonitor.handleTick(/* isOwner= */ !streams.getOwners().isEmpty());
    streams.getPeers().handleTick();
    streams.handleTick();
    if (idleScanRunner != null) {
      streams.scanIdleStreams(idleScanRunner);
      idleScanRunner = null;
    }
    connections.getRegistry().handleTick();
    connections.getRights().readUnlessKnown();
    deletionFences.retryRequests();
    loadReporter.sendReportIfDue();
    checkDrained();
  }

  /** The broker is drained once it owns nothing, and the controllers know to assign it nothing. */
  private void checkDrained() {
    Runnable callback = onDrained;
    if (callback != null
        && streams.getOwners().stream().noneMatch(this::isStillAssigned)
        && context
            .metadata()
            .findNode(context.self().nodeId())
            .filter(node -> node.status() == NodeStatus.UP)
            .isEmpty()) {
      onDrained = null;
      listener.cancel();
      connections.disconnectClients("the broker is stopping");
      callback.run();
    }
  }

  /** The streams get an update over several iterations, and the clients must not wait for that. */
  private boolean isStillAssigned(Owner owner) {
    return context
        .metadata()
        .findStream(owner.getStreamId())
        .filter(stream -> stream.isOwnedBy(context.self()))
        .isPresent();
  }

  private final class Events implements ControllerClient.Listener, TargetPool.Listener {
    @Override
    public Heartbeat createHeartbeat() {
      return new Heartbeat(
          context.self(),
          context.metadata().getVersion(),
          /* recordedVersion= */ 0,
          /* acceptsOlderMetadata= */ false,
          draining,
          context.targets().getReachableTargetIds(),
          streams.getUnavailableStreamIds(),
          streams.getBlockedStreamIds(),
          streams.getPeers().getUnreachableBrokerIds(),
          getUploadState(),
          listUnaffectedStreamIds(),
          pathMonitor.getStatus());
    }

    @Override
    public void relayVersion(RelayVersion request, Consumer<ControllerMessage> sender) {
      VersionRelay.relayVersion(context, request, sender);
    }

    @Override
    public void probeUpload() {
      context.archive().probeUpload();
    }

    @Override
    public NodeCondition createCondition() {
      return BrokerConditions.createCondition(context, streams);
    }

    @Override
    public void handleMetadataUpdate(MetadataUpdate update) {
      connections.getRights().handleMetadataUpdate();
      connections.announceNewTerm();
      streams.applyUpdate(update);
      update.quotas().forEach(connections.getRegistry()::putQuota);
      connections.resumeDeferredRequests(update);
      connections.reportBrokersChange(update);
      feeds.handleMetadataUpdate(update);
      context.standby().handleMetadataUpdate(update);
      deletionFences.handleMetadataUpdate(update);
      deletedStreamCleaner.handleMetadataUpdate(update);
      checkDrained();
    }

    @Override
    public void sendReports(RequestReport request, Consumer<ControllerMessage> sender) {
      sender.accept(new NodeReport(collectStatistics()));
      if (request.includesStreams()) {
        collectStreamStatistics(slice -> sender.accept(new StreamReport(slice)), () -> {});
      }
    }

    @Override
    public void handleSynced(Target target, int streamId, long segmentId, long syncedIndex) {
      StreamRole role = streams.findRole(streamId);
      if (role != null) {
        role.handleSynced(target, segmentId, syncedIndex);
      }
    }

    @Override
    public void handleRelayedEntry(StoreEntry relayed) {
      if (streams.findRole(relayed.streamId()) instanceof Follower follower) {
        follower.handleRelayedEntry(relayed);
      }
    }

    @Override
    public void handleTargetConnect(Target target) {
      streams.handleTargetConnect(target);
    }

    @Override
    public void handleStoreRejected(Target target, StoreRejected rejected) {
      Owner owner = streams.findOwner(rejected.streamId());
      if (owner != null) {
        owner.handleStoreRejected(target, rejected);
      }
    }

    @Override
    public void handleForwardingStatus(Target target, ForwardingStatus status) {
      Owner owner = streams.findOwner(status.streamId());
      if (owner != null) {
        owner.handleForwardingStatus(target, status);
      }
    }

    @Override
    public void handleTargetWritable() {
      streams.sendEntries();
    }

    @Override
    public Set<String> getUsedTargetIds() {
      return streams.getUsedTargetIds();
    }

    @Override
    public void handleTargetHealthChange() {
      streams.updateOwners();
    }
  }
}
