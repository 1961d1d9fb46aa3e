package io.orderbus.node;

import io.orderbus.protocol.Address;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.health.ControllerReport;
import io.orderbus.protocol.health.NodeCondition;
import io.orderbus.protocol.message.Command.AdminCommand;
import io.orderbus.protocol.message.Command.ControllerCommand;
import io.orderbus.protocol.message.Command.DescribeCluster;
import io.orderbus.protocol.message.ControllerMessage;
import io.orderbus.protocol.message.ControllerMessage.ClockReading;
import io.orderbus.protocol.message.ControllerMessage.CountRun;
import io.orderbus.protocol.message.ControllerMessage.Heartbeat;
import io.orderbus.protocol.message.ControllerMessage.MetadataChanged;
import io.orderbus.protocol.message.ControllerMessage.ProbeUpload;
import io.orderbus.protocol.message.ControllerMessage.RelayVersion;
import io.orderbus.protocol.message.ControllerMessage.ReportReachability;
import io.orderbus.protocol.message.ControllerMessage.RequestReport;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.ClusterDescribed;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.ExpectedPeer;
import io.orderbus.transport.Link;
import io.orderbus.transport.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A broker's or target's links to all controllers. It sends heartbeats, and keeps the node's copy
 * of the metadata. That copy is always committed state, and may be stale.
 */
public final class ControllerClient {
  /** The node that a {@link ControllerClient} works for. */
  public interface Listener {
    Heartbeat createHeartbeat();

    NodeCondition createCondition();

    /** Called after {@code update} was applied to the metadata. */
    void handleMetadataUpdate(MetadataUpdate update);

    /** Passes the reports that {@code request} asks for to {@code sender}, now or later. */
    default void sendReports(RequestReport request, Consumer<ControllerMessage> sender) {}

    /** Handles a {@link ProbeUpload}. */
    default void probeUpload() {}

    /** Passes the answer to {@code request} to {@code sender}, if there is one. */
    default void relayVersion(RelayVersion request, Consumer<ControllerMessage> sender) {}
  }

  private static final Logger LOG = LoggerFactory.getLogger(ControllerClient.class);
  private static final int MAX_REPETITIONS_PER_HEARTBEAT = 8;

  private final ClusterMetadata metadata;
  private final Listener listener;
  private final EventLoop eventLoop;
  private final Network network;
  private final ClusterClock clock;
  private final RunCounter runCounter;
  private final List<String> controllerIds;

  /** In the order of {@link #controllerIds}. */
  private final List<Link> links = new ArrayList<>();

  private final long requestTimeoutNanos;
  private final List<NodeCondition.Setting> sharedSettings;
  private final SharedRead<Result> metadataReads;
  private int preferredLinkIndex;
  private int repetitionCount;
  private List<String> reportedTargetIds = List.of();
  private @Nullable NodeCondition reportedCondition;

  /** Starts to connect. Calls {@code listener} only from later tasks. */
  public ControllerClient(
      NodeConfig config,
      EventLoop eventLoop,
      Network network,
      ClusterMetadata metadata,
      Listener listener) {
    this.metadata = metadata;
    this.listener = listener;
    this.sharedSettings = config.listSharedSettings();
    this.requestTimeoutNanos = config.failureTimeout().multipliedBy(5).toNanos();
    this.metadataReads =
        new SharedRead<>(
            callback -> call(new DescribeCluster(metadata.getVersion()), callback),
            Failure.class::isInstance);
    this.eventLoop = eventLoop;
    this.network = network;
    this.clock = new ClusterClock(eventLoop);
    this.runCounter = new RunCounter(eventLoop.getRandom());
    this.controllerIds = List.copyOf(config.controllers().keySet());
    config.controllers().values().forEach(address -> links.add(createLink(links.size(), address)));
    eventLoop.scheduleRepeating(config.failureTimeout().toNanos(), this::reportChangedCondition);
    eventLoop.scheduleRepeating(config.getHeartbeatIntervalNanos(), this::handleTick);
    clock.start(this::broadcast);
  }

  public ClusterClock getClock() {
    return clock;
  }

  /** Sends a heartbeat now, in addition to the periodic ones. */
  public void sendHeartbeat() {
    broadcast(prepareHeartbeat());
  }

  /**
   * Returns whether a proposal may be repeated now. Without a limit, the repetitions of a mass
   * failover would slow down the controllers, and so cause more.
   */
  public boolean tryAcquireRepetition() {
    return repetitionCount++ < MAX_REPETITIONS_PER_HEARTBEAT;
  }

  /** Sends {@code message} to every connected controller. */
  public void broadcast(ControllerMessage message) {
    links.forEach(link -> link.send(message));
  }

  /**
   * Brings the metadata up to date with a linearizable read, which concurrent callers share. The
   * result is a {@link ClusterDescribed} or a {@link Failure}.
   */
  public void refreshMetadata(Consumer<Result> callback) {
    metadataReads.readValue(callback);
  }

  /**
   * Sends {@code command} to one controller. If that is unavailable, the next call uses another.
   */
  public void call(AdminCommand command, Consumer<Result> callback) {
    for (int skipped = 0; skipped < links.size(); skipped++) {
      if (!links.get(preferredLinkIndex).isConnected()) {
        preferredLinkIndex = (preferredLinkIndex + 1) % links.size();
      }
    }
    int linkIndex = preferredLinkIndex;
    links
        .get(linkIndex)
        .call(
            command,
            requestTimeoutNanos,
            result -> {
              if (result instanceof Failure failure && failure.code() == ErrorCode.UNAVAILABLE) {
                preferredLinkIndex = (linkIndex + 1) % links.size();
              }
              if (result instanceof ClusterDescribed described) {
                applyUpdate(described.update());
              } else if (result instanceof Result.ClusterObserved observed) {
                applyUpdate(observed.committed().update());
              }
              callback.accept(result);
            });
  }

  /**
   * Sends {@code command} to every controller, and passes on all results, ordered by controller id.
   */
  public void callAll(ControllerCommand command, Consumer<List<Result>> callback) {
    Map<Integer, Result> resultsByIndex = new TreeMap<>();
    for (int index = 0; index < links.size(); index++) {
      int linkIndex = index;
      // A silent controller must not delay the others' results beyond a client's timeout.
      links
          .get(index)
          .call(
              command,
              requestTimeoutNanos / 2,
              result -> {
                if (result instanceof Result.ClusterInspected inspected) {
                  applyUpdate(inspected.report().metadata());
                }
                resultsByIndex.put(linkIndex, result);
                if (resultsByIndex.size() == links.size()) {
                  callback.accept(List.copyOf(resultsByIndex.values()));
                }
              });
    }
  }

  /** Returns the report of a node that reaches no controller. */
  public List<ControllerReport> createUnreachableReports() {
    return IntStream.range(0, links.size())
        .mapToObj(
            index ->
                ControllerReport.createUnreachable(
                    controllerIds.get(index), links.get(index).getAddress()))
        .toList();
  }

  /** See {@link Node#setControllerAddresses}. */
  public void setAddresses(Map<String, Address> addressesById) {
    for (int index = 0; index < links.size(); index++) {
      Address address = Objects.requireNonNull(addressesById.get(controllerIds.get(index)));
      if (!address.equals(links.get(index).getAddress())) {
        links.get(index).close();
        links.set(index, createLink(index, address));
      }
    }
  }

  private Link createLink(int linkIndex, Address address) {
    String controllerId = controllerIds.get(linkIndex);
    return new Link(
        eventLoop,
        network,
        address,
        new ExpectedPeer(Role.CONTROLLER, controllerId),
        new LinkListener(controllerId, linkIndex));
  }

  /** Returns a heartbeat without the reachable targets, after reporting a change of those. */
  private Heartbeat prepareHeartbeat() {
    Heartbeat heartbeat = listener.createHeartbeat();
    if (!heartbeat.reachableTargetIds().equals(reportedTargetIds)) {
      reportedTargetIds = heartbeat.reachableTargetIds();
      broadcast(new ReportReachability(reportedTargetIds));
    }
    return heartbeat.withReachableTargetIds(List.of());
  }

  private void reportChangedCondition() {
    NodeCondition condition =
        listener
            .createCondition()
            .withVersionsAndSettings(network.getWireVersions(), sharedSettings);
    if (!condition.equals(reportedCondition)) {
      reportedCondition = condition;
      broadcast(new ControllerMessage.ReportCondition(condition));
    }
  }

  private void handleTick() {
    repetitionCount = 0;
    sendHeartbeat();
  }

  private void applyUpdate(MetadataUpdate update) {
    network.getWireVersions().checkFeatureLevel(update.featureLevel());
    MetadataUpdate completeUpdate = metadata.addMissedTombstones(update);
    if (metadata.apply(completeUpdate)) {
      listener.handleMetadataUpdate(completeUpdate);
    }
  }

  private final class LinkListener implements Link.Listener {
    private final String controllerId;
    private final int linkIndex;

    LinkListener(String controllerId, int linkIndex) {
      this.controllerId = controllerId;
      this.linkIndex = linkIndex;
    }

    @Override
    public void handleConnect() {
      LOG.info("Connected to controller {}", controllerId);
      links.get(linkIndex).send(clock.createRequest());
      if (!reportedTargetIds.isEmpty()) {
        links.get(linkIndex).send(new ReportReachability(reportedTargetIds));
      }
      links.get(linkIndex).send(prepareHeartbeat());
      if (reportedCondition == null) {
        reportChangedCondition();
      } else {
        links.get(linkIndex).send(new ControllerMessage.ReportCondition(reportedCondition));
      }
    }

    @Override
    public void handleMessage(Message message) {
      switch (message) {
        case MetadataChanged changed -> {
          if (changed.version() > metadata.getVersion()) {
            applyUpdate(changed.decodeUpdate(links.get(linkIndex).getWireVersion(), metadata));
          }
        }
        case ProbeUpload _ -> listener.probeUpload();
        case RelayVersion request -> listener.relayVersion(request, this::sendReport);
        case ClockReading reading -> clock.handleReading(controllerId, reading);
        case CountRun request ->
            links.get(linkIndex).send(runCounter.countRun(controllerId, request));
        case RequestReport request -> listener.sendReports(request, this::sendReport);
        default -> throw MalformedDataException.createUnexpected(message);
      }
    }

    /** Drops {@code report} on a congested link, where it would delay heartbeats. */
    private void sendReport(ControllerMessage report) {
      Link link = links.get(linkIndex);
      if (link.isWritable()) {
        link.send(report);
      }
    }

    @Override
    public void handleDisconnect(String reason) {
      LOG.warn("Disconnected from controller {}: {}", controllerId, reason);
    }
  }
}
