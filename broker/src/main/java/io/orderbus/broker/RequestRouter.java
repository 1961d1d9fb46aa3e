package io.orderbus.broker;

import io.orderbus.broker.owner.Owner;
import io.orderbus.broker.path.PathMonitor;
import io.orderbus.broker.primary.TermSync;
import io.orderbus.broker.role.BrokerContext;
import io.orderbus.broker.session.ClientRegistry;
import io.orderbus.broker.session.ServedStream;
import io.orderbus.broker.snapshot.SnapshotService;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.Command.AdminCommand;
import io.orderbus.protocol.message.Command.ControllerCommand;
import io.orderbus.protocol.message.Command.DescribeCluster;
import io.orderbus.protocol.message.Command.FinalizeUpgrade;
import io.orderbus.protocol.message.Command.GetCondition;
import io.orderbus.protocol.message.Command.InspectCluster;
import io.orderbus.protocol.message.Command.ListBatches;
import io.orderbus.protocol.message.Command.LookupStream;
import io.orderbus.protocol.message.Command.PingBroker;
import io.orderbus.protocol.message.Command.ProbeLink;
import io.orderbus.protocol.message.Command.SnapshotCommand;
import io.orderbus.protocol.message.Command.StreamCommand;
import io.orderbus.protocol.message.Command.TargetCommand;
import io.orderbus.protocol.message.Command.TestPath;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Message.Request;
import io.orderbus.protocol.message.Message.Response;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.protocol.message.Result.StreamRoute;
import io.orderbus.protocol.message.RightsCommands.StoreRights;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.Origin;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.Connection;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Answers each request, or passes it to the stream's role or to a controller. */
final class RequestRouter {
  private final BrokerContext broker;
  private final StreamRegistry streams;
  private final PathMonitor pathMonitor;
  private final SnapshotService snapshots;
  private final BrokerRanking rankings;
  private final AdminQueue adminQueue;
  private final ClusterReads clusterReads;
  private final ClientRequests clientRequests;
  private final ControllerCommands controllerCommands;
  private final BrokerRights rights;
  private final AuditLog auditLog;
  private final ReaderCallers readerCallers;

  RequestRouter(
      BrokerContext broker,
      StreamRegistry streams,
      PathMonitor pathMonitor,
      ClientRegistry clients,
      BrokerRights rights) {
    this.rights = rights;
    this.auditLog = new AuditLog(broker.metadata(), rights);
    this.readerCallers = new ReaderCallers(broker.metadata(), rights);
    this.pathMonitor = pathMonitor;
    this.broker = broker;
    this.streams = streams;
    this.adminQueue =
        new AdminQueue(
            broker.eventLoop(),
            broker.self().nodeId(),
            () -> Math.max(1, broker.metadata().countNodes(Role.BROKER)));
    this.rankings = new BrokerRanking(broker.metadata());
    this.clusterReads = new ClusterReads(broker);
    this.clientRequests =
        new ClientRequests(broker, clients, streams.getPeers(), clusterReads, adminQueue, rights);
    this.controllerCommands = new ControllerCommands(broker, streams);
    this.snapshots =
        new SnapshotService(
            broker,
            (command, callback) ->
                executeStreamCommand(command, /* isForwarded= */ false, callback));
  }

  void handleRequest(Connection connection, Request received) {
    Request request = readerCallers.addCaller(connection, received);
    Consumer<Result> responder =
        result -> connection.send(new Response(request.requestId(), result));
    Optional<Failure> violation = CommandLimits.findViolation(request.command());
    if (violation.isPresent()) {
      responder.accept(violation.get());
      return;
    }
    Consumer<Result> callback = auditLog.recordRequest(connection, request, responder);
    switch (request.command()) {
      case StreamCommand command ->
          executeStreamCommand(command, connection.getPeer().role() == Role.BROKER, callback);
      case SnapshotCommand command -> snapshots.executeCommand(connection, command, callback);
      case Command.ClientCommand command ->
          clientRequests.executeCommand(connection, command, callback);
      case Command.ReportPeerTerm report -> {
        TermSync terms = broker.standby().getTerms();
        boolean wasSuperseded = terms.isSuperseded();
        callback.accept(terms.handleReport(report));
        if (terms.isSuperseded() && !wasSuperseded) {
          List.copyOf(streams.getOwners()).forEach(Owner::update);
        }
      }
      case AdminCommand command ->
          adminQueue.submitCommand(
              connection,
              countAnswerItems(command),
              onResult -> executeAdminCommand(connection, command, onResult),
              callback);
      case GetCondition _ ->
          callback.accept(
              new Result.ConditionReported(BrokerConditions.createCondition(broker, streams)));
      case PingBroker _ ->
          callback.accept(
              connection.getPeer().role() == Role.BROKER
                  ? new Result.PathReported(pathMonitor.getStatus())
                  : new Result.Done());
      case Command.RequestSwitchover switchover ->
          broker.standby().getTerms().requestSwitchover(switchover, callback);
      case Command.CheckPromotion _ ->
          callback.accept(broker.standby().getTerms().checkPromotion());
      case TestPath test -> pathMonitor.handleTestRequest(test, callback);
      case ProbeLink probe ->
          pathMonitor.handleProbeRequest(connection.getPeer().nodeId(), probe, callback);
      case Command.RequestFailback failback ->
          broker
              .standby()
              .getTerms()
              .requestFailback(broker.config().clusterId(), failback, callback);
      case ListBatches list -> callback.accept(listBatches(list));
      case LookupStream lookup -> lookUpStream(lookup, callback);
      case TargetCommand command -> throw MalformedDataException.createUnexpected(command);
    }
  }

  /** A forwarded command is not forwarded again: brokers with different metadata could loop. */
  private void executeStreamCommand(
      StreamCommand command, boolean isForwarded, Consumer<Result> callback) {
    int streamId = command.streamId();
    StreamMetadata tombstone = broker.metadata().findDeletedStream(streamId).orElse(null);
    if (tombstone != null) {
      callback.accept(
          new Failure(
              ErrorCode.STREAM_NOT_FOUND, "stream %s was deleted".formatted(tombstone.name())));
    } else if (broker.metadata().findStream(streamId).isEmpty()
        || (isForwarded && streams.findOwner(streamId) == null)) {
      callback.accept(
          Failure.createUnavailable(
              "broker %s does not own streamId=%d".formatted(broker.self().nodeId(), streamId)));
    } else {
      streams
          .getOrCreateStream(streamId)
          .getRole()
          .execute(command, result -> callback.accept(rejectResultOfMirror(result)));
    }
  }

  /** This broker has announced a primary to its clients, and the owner can know another term. */
  private Result rejectResultOfMirror(Result result) {
    return broker.metadata().getTerm().isPrimary()
            && (result instanceof Result.EndOffset end
                ? end.isOfMirror()
                : result instanceof Failure && result.equals(Failure.createStandbyRefusal()))
        ? Failure.createUnavailable("the stream's owner is changing its role")
        : result;
  }

  /** Committed batches never change within a generation, so a deposed owner may answer too. */
  private Result listBatches(ListBatches request) {
    return new Result.BatchesListed(
        streams
            .findStream(request.streamId())
            .map(ServedStream::getContext)
            .filter(stream -> stream.getMetadata().getGeneration() == request.generation())
            .map(
                stream ->
                    stream
                        .log()
                        .findBatches(
                            request.producerName(),
                            request.firstSequence(),
                            request.lastSequence()))
            .orElse(List.of()));
  }

  private int countAnswerItems(AdminCommand command) {
    return switch (command) {
      case DescribeCluster describe -> clusterReads.countItems(describe);
      case InspectCluster _, FinalizeUpgrade _ -> clusterReads.countAllItems();
      default -> 0;
    };
  }

  private void executeAdminCommand(
      Connection sender, AdminCommand adminCommand, Consumer<Result> callback) {
    switch (adminCommand) {
      case ControllerCommand command -> controllerCommands.executeCommand(command, callback);
      case DescribeCluster command -> clusterReads.describeCluster(command, callback);
      case StoreRights store ->
          rights
              .findRefusal(store, sender)
              .ifPresentOrElse(callback, () -> broker.controllers().call(store, callback));
      // That release cannot see the stored rights, so it would accept the offer without them.
      case Command.StartHandover _
          when rights.getStoredRights().version() > 0 && !sender.supports(StoreRights.class) ->
          callback.accept(
              new Failure(
                  ErrorCode.PRECONDITION_FAILED,
                  "the standby has a release before 0.5.0, which cannot enforce the stored rights: upgrade it first"));
      case Command.PromoteStandby promotion ->
          broker
              .standby()
              .getTerms()
              .requestPromotion(promotion, this::checkPromotionAtPeers, callback);
      // Until a broker has reached the primary, the controllers do not know that the cluster is a
      // standby.
      case Command.CreateStream _, Command.CreateStreamInOrder _
          when broker.standby().getPrimary().isConfigured() && broker.metadata().isUnused() ->
          callback.accept(Failure.createStandbyRefusal());
      default -> broker.controllers().call(adminCommand, callback);
    }
  }

  private void checkPromotionAtPeers(Consumer<List<Result>> callback) {
    streams
        .getPeers()
        .callAll(
            new Command.CheckPromotion(), broker.config().failureTimeout().toNanos(), callback);
  }

  private void lookUpStream(LookupStream lookup, Consumer<Result> callback) {
    ClusterMetadata metadata = broker.metadata();
    StreamMetadata stream = metadata.findStream(lookup.name()).orElse(null);
    if (stream == null) {
      // The stream may be newer than this broker's metadata, which this call brings up to date.
      broker
          .controllers()
          .refreshMetadata(
              result -> callback.accept(result instanceof Failure ? result : createRoute(lookup)));
    } else if (lookup.allowsStale()) {
      callback.accept(createRoute(lookup));
    } else {
      Runnable sendRoute = () -> callback.accept(createRoute(lookup));
      new StreamConfirmation(broker, streams, stream, sendRoute, callback).start();
    }
  }

  private Result createRoute(LookupStream lookup) {
    ClusterMetadata metadata = broker.metadata();
    StreamMetadata stream = metadata.findStream(lookup.name()).orElse(null);
    if (stream == null) {
      return new Failure(
          ErrorCode.STREAM_NOT_FOUND, "stream %s does not exist".formatted(lookup.name()));
    }
    if (stream.isMirror() && metadata.getTerm().isPrimary()) {
      return Failure.createUnavailable(
          "stream %s has not ended its generation after the promotion".formatted(lookup.name()));
    }
    BrokerRanking.Ranking ranking = rankings.getRanking(stream, lookup.zone());
    return new StreamRoute(
        stream.streamId(),
        stream.getGeneration(),
        ranking.brokers(),
        stream.getRetainedStart().offset(),
        stream.getResumedOffsets(),
        metadata.getVersion(),
        ranking.readerBrokerIds(),
        Origin.listGenerationIds(stream.getOrigins()));
  }
}
