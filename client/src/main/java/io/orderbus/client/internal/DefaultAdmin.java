package io.orderbus.client.internal;

import io.orderbus.client.Admin;
import io.orderbus.client.ClusterDescription;
import io.orderbus.client.ClusterStatus;
import io.orderbus.client.OrderbusException.Code;
import io.orderbus.client.StreamDescription;
import io.orderbus.client.UnreplicatedRecords;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.health.ClusterReport;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.Command.InspectCluster.Requirement;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.UnreplicatedRange;
import io.orderbus.protocol.metadata.NodeMode;
import io.orderbus.protocol.metadata.StreamAttribute.Retention;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** The {@link Admin}. Thread-safe. */
final class DefaultAdmin implements Admin {
  /**
   * Continues an operation on a stream. A command with {@code version} as its base commits only if
   * no other has changed {@code stream}, so a check of its settings holds at the commit.
   */
  private interface StreamAction {
    void run(Operation<Void> operation, long version, StreamMetadata stream);
  }

  /** How long a status request looks for a broker that knows a leader. Covers an election. */
  private static final long LEADER_SEARCH_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final int STREAMS_PER_PAGE = 512;

  private static final Duration MIN_RETENTION = Duration.ofMillis(Retention.MIN_AGE_MILLIS);
  private static final Duration MAX_RETENTION = Duration.ofMillis(Limits.MAX_RETENTION_MILLIS);

  private final ClientContext context;
  private final OperationRunner operations;

  DefaultAdmin(ClientContext context) {
    this.context = context;
    this.operations = context.getOperations();
  }

  @Override
  public void createStream(String streamName) {
    operations.awaitResult(() -> createStreamAsync(streamName));
  }

  @Override
  public CompletableFuture<Void> createStreamAsync(String streamName) {
    Limits.checkName("stream name", streamName);
    return operations.submitToCluster(
        operation ->
            operation.callWithin(
                operation.getRemainingNanos(),
                context.getBrokers()::getBrokers,
                Command.DescribeCluster.ofVersion(),
                result -> {
                  if (result instanceof Result.ClusterDescribed described) {
                    sendCreation(operation, described.update().version(), streamName);
                  } else if (result instanceof Result.Failure failure
                      && failure.code() == ErrorCode.PERMISSION_DENIED) {
                    // The denial of the creation names the right that this client needs.
                    sendCreation(operation, /* baseVersion= */ 0, streamName);
                  } else {
                    operation.fail(result);
                  }
                }));
  }

  private void sendCreation(Operation<Void> operation, long baseVersion, String streamName) {
    long nonce = context.getEventLoop().getRandom().nextLong();
    operation.call(
        context.getBrokers()::getBrokers,
        new Command.CreateStreamInOrder(baseVersion, new Command.CreateStream(streamName, nonce)),
        Result.StreamCreated.class,
        created -> operation.complete(null));
  }

  @Override
  public List<StreamDescription> listStreams() {
    return operations.awaitResult(this::listStreamsAsync);
  }

  @Override
  public CompletableFuture<List<StreamDescription>> listStreamsAsync() {
    return readCluster((operation, cluster) -> operation.complete(cluster.streams()));
  }

  @Override
  public StreamDescription describeStream(String streamName) {
    return operations.awaitResult(() -> describeStreamAsync(streamName));
  }

  @Override
  public CompletableFuture<StreamDescription> describeStreamAsync(String streamName) {
    Limits.checkName("stream name", streamName);
    return readMetadata(
        Command.DescribeCluster.ofStream(streamName),
        (operation, part) ->
            ClusterDescriptions.toDescription(part).streams().stream()
                .filter(stream -> stream.name().equals(streamName))
                .findFirst()
                .ifPresentOrElse(operation::complete, () -> failAsNotFound(operation, streamName)));
  }

  @Override
  public ClusterDescription describeCluster() {
    return operations.awaitResult(this::describeClusterAsync);
  }

  @Override
  public CompletableFuture<ClusterDescription> describeClusterAsync() {
    return readCluster(Operation::complete);
  }

  @Override
  public ClusterStatus getClusterStatus() {
    return operations.awaitResult(this::getClusterStatusAsync);
  }

  @Override
  public CompletableFuture<ClusterStatus> getClusterStatusAsync() {
    return operations.submitToCluster(operation -> inspectCluster(operation, Requirement.LEADER));
  }

  @Override
  public void moveStream(String streamName, String brokerId) {
    operations.awaitResult(() -> moveStreamAsync(streamName, brokerId));
  }

  @Override
  public CompletableFuture<Void> moveStreamAsync(String streamName, String brokerId) {
    Limits.checkName("broker id", brokerId);
    return changeStream(
        streamName,
        (version, stream) -> new Command.MoveStream(version, stream.streamId(), brokerId));
  }

  @Override
  public void unpinStream(String streamName) {
    operations.awaitResult(() -> unpinStreamAsync(streamName));
  }

  @Override
  public CompletableFuture<Void> unpinStreamAsync(String streamName) {
    return changeStream(
        streamName, (version, stream) -> new Command.MoveStream(version, stream.streamId(), ""));
  }

  @Override
  public void setRetention(String streamName, Duration maxAge) {
    operations.awaitResult(() -> setRetentionAsync(streamName, maxAge));
  }

  @Override
  public CompletableFuture<Void> setRetentionAsync(String streamName, Duration maxAge) {
    return changeRetention(streamName, toRetentionMillis(maxAge));
  }

  @Override
  public void extendRetention(String streamName, Duration maxAge) {
    operations.awaitResult(() -> extendRetentionAsync(streamName, maxAge));
  }

  @Override
  public CompletableFuture<Void> extendRetentionAsync(String streamName, Duration maxAge) {
    long maxAgeMillis = toRetentionMillis(maxAge);
    return readStream(
        streamName,
        (operation, version, stream) -> {
          long currentMillis = stream.getRetention().maxAgeMillis();
          if (currentMillis == Retention.FOREVER || maxAgeMillis < currentMillis) {
            operation.fail(
                Code.PRECONDITION_FAILED,
                "stream \"%s\" keeps its records for longer than %s".formatted(streamName, maxAge));
          } else {
            executeCommand(
                operation, new Command.SetRetention(version, stream.streamId(), maxAgeMillis));
          }
        });
  }

  @Override
  public void resetTimestamps(String streamName) {
    operations.awaitResult(() -> resetTimestampsAsync(streamName));
  }

  @Override
  public CompletableFuture<Void> resetTimestampsAsync(String streamName) {
    return readStream(
        streamName,
        (operation, version, stream) ->
            executeCommand(operation, new Command.ResetTimestamps(stream.streamId())));
  }

  private static long toRetentionMillis(Duration maxAge) {
    if (maxAge.compareTo(MIN_RETENTION) < 0 || maxAge.compareTo(MAX_RETENTION) > 0) {
      throw new IllegalArgumentException(
          "a retention must be from %d s to %d days, not %s"
              .formatted(MIN_RETENTION.toSeconds(), MAX_RETENTION.toDays(), maxAge));
    }
    return maxAge.toMillis();
  }

  @Override
  public void clearRetention(String streamName) {
    operations.awaitResult(() -> clearRetentionAsync(streamName));
  }

  @Override
  public CompletableFuture<Void> clearRetentionAsync(String streamName) {
    return changeRetention(streamName, Retention.FOREVER);
  }

  @Override
  public void setPreferredZone(String streamName, String zone) {
    operations.awaitResult(() -> setPreferredZoneAsync(streamName, zone));
  }

  @Override
  public CompletableFuture<Void> setPreferredZoneAsync(String streamName, String zone) {
    if (!zone.isEmpty()) {
      Limits.checkName("zone", zone);
    }
    return changeStream(
        streamName,
        (version, stream) -> new Command.SetPreferredZone(version, stream.streamId(), zone));
  }

  @Override
  public void deleteStream(String streamName) {
    operations.awaitResult(() -> deleteStreamAsync(streamName));
  }

  @Override
  public CompletableFuture<Void> deleteStreamAsync(String streamName) {
    return changeStream(
        streamName,
        (version, stream) ->
            new Command.DeleteStream(version, stream.streamId(), /* deleteObjects= */ true));
  }

  @Override
  public void acceptDataLoss(String streamName) {
    operations.awaitResult(() -> acceptDataLossAsync(streamName));
  }

  @Override
  public CompletableFuture<Void> acceptDataLossAsync(String streamName) {
    return changeStream(
        streamName,
        (version, stream) ->
            new Command.AcceptLoss(version, stream.streamId(), stream.getOpenSegmentId()));
  }

  @Override
  public void skipExpiredRecords(String streamName) {
    operations.awaitResult(() -> skipExpiredRecordsAsync(streamName));
  }

  @Override
  public CompletableFuture<Void> skipExpiredRecordsAsync(String streamName) {
    return changeStream(
        streamName,
        (version, stream) -> new Command.SkipExpiredRecords(version, stream.streamId()));
  }

  @Override
  public void promoteStandby() {
    operations.awaitResult(this::promoteStandbyAsync);
  }

  @Override
  public CompletableFuture<Void> promoteStandbyAsync() {
    return readMetadata(
        Command.DescribeCluster.ofVersion(),
        (operation, cluster) ->
            executeCommand(operation, new Command.PromoteStandby(cluster.update().version())));
  }

  @Override
  public void switchOver() {
    operations.awaitResult(this::switchOverAsync);
  }

  @Override
  public CompletableFuture<Void> switchOverAsync() {
    return operations.submitToCluster(
        operation ->
            operation.call(
                context.getBrokers()::getBrokers,
                new Command.InspectCluster(0, Requirement.LEADER),
                Result.ClusterInspected.class,
                inspected -> requestSwitchover(operation, inspected.report())));
  }

  @Override
  public List<UnreplicatedRecords> listUnreplicatedRecords() {
    return operations.awaitResult(this::listUnreplicatedRecordsAsync);
  }

  @Override
  public CompletableFuture<List<UnreplicatedRecords>> listUnreplicatedRecordsAsync() {
    return operations.submitToCluster(
        operation ->
            operation.call(
                context.getBrokers()::getBrokers,
                new Command.RequestFailback(List.of(), /* isDryRun= */ true),
                Result.RangesListed.class,
                listed ->
                    operation.complete(
                        listed.ranges().stream()
                            .map(
                                range ->
                                    new UnreplicatedRecords(
                                        range.streamName(), range.streamId(), range.startOffset()))
                            .toList())));
  }

  @Override
  public void failBack(List<UnreplicatedRecords> exported) {
    operations.awaitResult(() -> failBackAsync(exported));
  }

  @Override
  public CompletableFuture<Void> failBackAsync(List<UnreplicatedRecords> exported) {
    List<UnreplicatedRange> ranges =
        exported.stream()
            .map(
                records ->
                    new UnreplicatedRange(
                        records.streamId(), records.streamName(), records.startOffset()))
            .toList();
    return operations.submitToCluster(
        operation ->
            executeCommand(operation, new Command.RequestFailback(ranges, /* isDryRun= */ false)));
  }

  /** A standby that lacks anything would stall the appends, and then cancel the switchover. */
  private void requestSwitchover(Operation<Void> operation, ClusterReport report) {
    ClusterStatuses.toStatus(report).problems().stream()
        .filter(
            problem ->
                problem.kind().startsWith("standby_")
                    || problem.kind().equals("history_unreadable"))
        .findFirst()
        .ifPresentOrElse(
            problem ->
                operation.fail(
                    Code.PRECONDITION_FAILED,
                    "the cluster cannot take over while its status shows %s of %s: %s"
                        .formatted(
                            problem.kind(),
                            String.join(", ", problem.subjects()),
                            problem.description())),
            () ->
                executeCommand(
                    operation, new Command.RequestSwitchover(report.metadata().version())));
  }

  @Override
  public void drainNode(String nodeId) {
    operations.awaitResult(() -> drainNodeAsync(nodeId));
  }

  @Override
  public CompletableFuture<Void> drainNodeAsync(String nodeId) {
    return setNodeMode(nodeId, NodeMode.DRAINED);
  }

  @Override
  public void undrainNode(String nodeId) {
    operations.awaitResult(() -> undrainNodeAsync(nodeId));
  }

  @Override
  public CompletableFuture<Void> undrainNodeAsync(String nodeId) {
    return setNodeMode(nodeId, NodeMode.ACTIVE);
  }

  @Override
  public void removeNode(String nodeId) {
    operations.awaitResult(() -> removeNodeAsync(nodeId));
  }

  @Override
  public CompletableFuture<Void> removeNodeAsync(String nodeId) {
    return setNodeMode(nodeId, NodeMode.REMOVED);
  }

  @Override
  public void declareTargetLost(String targetId) {
    operations.awaitResult(() -> declareTargetLostAsync(targetId));
  }

  @Override
  public CompletableFuture<Void> declareTargetLostAsync(String targetId) {
    return setNodeMode(targetId, NodeMode.LOST);
  }

  @Override
  public void declareControllerLost(String controllerId, boolean acceptDataLoss) {
    operations.awaitResult(() -> declareControllerLostAsync(controllerId, acceptDataLoss));
  }

  @Override
  public CompletableFuture<Void> declareControllerLostAsync(
      String controllerId, boolean acceptDataLoss) {
    Limits.checkName("controller id", controllerId);
    Command command = new Command.DeclareControllerLost(controllerId, acceptDataLoss);
    return operations.submitToCluster(operation -> executeCommand(operation, command));
  }

  @Override
  public int finalizeUpgrade() {
    return operations.awaitResult(this::finalizeUpgradeAsync);
  }

  @Override
  public CompletableFuture<Integer> finalizeUpgradeAsync() {
    return readMetadata(
        Command.DescribeCluster.ofVersion(),
        (operation, cluster) ->
            operation.call(
                context.getBrokers()::getBrokers,
                new Command.FinalizeUpgrade(cluster.update().version()),
                Result.UpgradeFinalized.class,
                result -> operation.complete(result.featureLevel())));
  }

  /** A broker that is cut off from the controllers is asked only after the others. */
  private void inspectCluster(Operation<ClusterStatus> operation, Requirement requirement) {
    operation.callWithin(
        requirement != Requirement.NOTHING
            ? Math.min(LEADER_SEARCH_NANOS, operation.getRemainingNanos() / 2)
            : operation.getRemainingNanos(),
        context.getBrokers()::getBrokers,
        new Command.InspectCluster(0, requirement),
        result -> {
          if (result instanceof Result.ClusterInspected inspected) {
            operation.complete(ClusterStatuses.toStatus(inspected.report()));
          } else if (requirement != Requirement.NOTHING) {
            inspectCluster(
                operation,
                requirement == Requirement.LEADER ? Requirement.METADATA : Requirement.NOTHING);
          } else {
            operation.fail(result);
          }
        });
  }

  /**
   * Sends the command that {@code factory} makes of the current metadata version and the stream.
   */
  private CompletableFuture<Void> changeStream(
      String streamName, BiFunction<Long, StreamMetadata, Command> factory) {
    return readStream(
        streamName,
        (operation, version, stream) -> executeCommand(operation, factory.apply(version, stream)));
  }

  private CompletableFuture<Void> readStream(String streamName, StreamAction action) {
    Limits.checkName("stream name", streamName);
    return readMetadata(
        Command.DescribeCluster.ofStream(streamName),
        (operation, cluster) ->
            cluster.update().streams().stream()
                .filter(stream -> stream.name().equals(streamName) && !stream.isDeleted())
                .findFirst()
                .ifPresentOrElse(
                    stream -> action.run(operation, cluster.update().version(), stream),
                    () -> failAsNotFound(operation, streamName)));
  }

  private CompletableFuture<Void> changeRetention(String streamName, long maxAgeMillis) {
    return changeStream(
        streamName,
        (version, stream) -> new Command.SetRetention(version, stream.streamId(), maxAgeMillis));
  }

  private CompletableFuture<Void> setNodeMode(String nodeId, NodeMode mode) {
    Limits.checkName("node id", nodeId);
    return readMetadata(
        Command.DescribeCluster.ofVersion(),
        (operation, cluster) ->
            executeCommand(
                operation, new Command.SetNodeMode(cluster.update().version(), nodeId, mode)));
  }

  private void executeCommand(Operation<Void> operation, Command command) {
    operation.call(
        context.getBrokers()::getBrokers,
        command,
        Result.Done.class,
        done -> operation.complete(null));
  }

  private static void failAsNotFound(Operation<?> operation, String streamName) {
    operation.fail(Code.STREAM_NOT_FOUND, "stream \"%s\" does not exist".formatted(streamName));
  }

  private <T> CompletableFuture<T> readCluster(
      BiConsumer<Operation<T>, ClusterDescription> action) {
    return operations.submitToCluster(
        operation ->
            readPages(operation, 0, new TreeMap<>(), cluster -> action.accept(operation, cluster)));
  }

  /** A stream that is created again meanwhile is on two pages, and the later one has the new id. */
  private void readPages(
      Operation<?> operation,
      int afterStreamId,
      Map<String, StreamDescription> streamsByName,
      Consumer<ClusterDescription> action) {
    operation.call(
        context.getBrokers()::getBrokers,
        Command.DescribeCluster.ofPage(afterStreamId, STREAMS_PER_PAGE),
        Result.ClusterDescribed.class,
        result -> {
          ClusterDescription page = ClusterDescriptions.toDescription(result);
          page.streams().forEach(stream -> streamsByName.put(stream.name(), stream));
          int lastStreamId =
              page.streams().stream().mapToInt(StreamDescription::streamId).max().orElse(0);
          if (page.streams().size() >= STREAMS_PER_PAGE && lastStreamId > afterStreamId) {
            readPages(operation, lastStreamId, streamsByName, action);
          } else {
            action.accept(
                new ClusterDescription(
                    result.leaderControllerId(),
                    page.nodes(),
                    List.copyOf(streamsByName.values())));
          }
        });
  }

  private <T> CompletableFuture<T> readMetadata(
      Command.DescribeCluster command, BiConsumer<Operation<T>, Result.ClusterDescribed> action) {
    return operations.submitToCluster(
        operation ->
            operation.call(
                context.getBrokers()::getBrokers,
                command,
                Result.ClusterDescribed.class,
                result -> action.accept(operation, result)));
  }
}
