package io.orderbus.broker;

import io.netty.buffer.ByteBuf;
import io.orderbus.broker.feed.FeedServer;
import io.orderbus.broker.owner.Owner;
import io.orderbus.broker.path.PathMonitor;
import io.orderbus.broker.primary.PrimaryCluster;
import io.orderbus.broker.role.BrokerContext;
import io.orderbus.broker.session.ClientConnection;
import io.orderbus.broker.session.ClientRegistry;
import io.orderbus.broker.session.ServedStream;
import io.orderbus.node.access.AccessPolicy;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.log.BatchReader;
import io.orderbus.protocol.message.ClientMessage.AnnounceTerm;
import io.orderbus.protocol.message.ClientMessage.Append;
import io.orderbus.protocol.message.ClientMessage.ProducerHeartbeat;
import io.orderbus.protocol.message.Command.OpenProducer;
import io.orderbus.protocol.message.FeedMessage;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.Message.Request;
import io.orderbus.protocol.message.ReplicationMessage.AppendRefused;
import io.orderbus.protocol.message.ReplicationMessage.Follow;
import io.orderbus.protocol.message.ReplicationMessage.Unfollow;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.ClusterTerm;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.Connection;
import io.orderbus.transport.ConnectionHandler;
import io.orderbus.transport.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Handles the connections that clients and followers open to this broker. */
final class InboundConnections implements ConnectionHandler {
  /**
   * A new connection with a revoked certificate is denied everything for this long, and then
   * closed. So its client learns the cause, redials slowly, and takes up a new certificate.
   */
  private static final long REVOKED_CONNECTION_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final EventLoop eventLoop;
  private final BrokerRights rights;
  private final StreamRegistry streams;
  private final RequestRouter requests;
  private final ClientAuthorizer authorizer;
  private final FeedServer feeds;
  private final ClientRegistry registry;
  private final ControlMessageQueue controlMessages;

  /** Separate, so that a takeover's followers do not wait behind the clients. */
  private final ControlMessageQueue brokerControlMessages;

  private final ClusterMetadata metadata;
  private final PrimaryCluster peer;
  private final PathMonitor pathMonitor;
  private final Map<Connection, ClientConnection> clients = new LinkedHashMap<>();
  private final BatchReader batchReader = new BatchReader();
  private ClusterTerm announcedTerm = ClusterTerm.NONE;
  private boolean announcesEmptyStandby;
  private boolean servesSessions;

  InboundConnections(
      BrokerContext broker,
      StreamRegistry streams,
      PathMonitor pathMonitor,
      FeedServer feeds,
      AccessPolicy policy) {
    this.feeds = feeds;
    this.metadata = broker.metadata();
    this.peer = broker.standby().getPrimary();
    this.pathMonitor = pathMonitor;
    this.eventLoop = broker.eventLoop();
    this.rights =
        new BrokerRights(
            broker,
            streams.getPeers(),
            policy,
            this::handleRightsChange,
            this::handleServiceChange,
            this::handleLeaseLoss);
    this.servesSessions = rights.mayServe();
    this.authorizer = new ClientAuthorizer(eventLoop, metadata, rights);
    long timeoutNanos = broker.config().failureTimeout().toNanos();
    this.registry =
        new ClientRegistry(
            broker.eventLoop(),
            broker.controllers().getClock()::getTimeMicros,
            report -> streams.getPeers().callAll(report, timeoutNanos, _ -> {}));
    broker.counters().setClients(clients.keySet());
    this.streams = streams;
    this.requests = new RequestRouter(broker, streams, pathMonitor, registry, rights);
    this.controlMessages = new ControlMessageQueue(broker.eventLoop(), this::handleClientMessage);
    this.brokerControlMessages =
        new ControlMessageQueue(broker.eventLoop(), this::handleBrokerMessage);
  }

  ClientRegistry getRegistry() {
    return registry;
  }

  int getClientCount() {
    return clients.size();
  }

  /** Closes all client connections, so that the clients move to other brokers at once. */
  void disconnectClients(String reason) {
    clients.keySet().forEach(connection -> connection.close(reason));
  }

  BrokerRights getRights() {
    return rights;
  }

  /**
   * Authorizes and serves the requests that waited for a stream of {@code update}, which is
   * applied.
   */
  void resumeDeferredRequests(MetadataUpdate update) {
    clients.forEach(
        (connection, client) ->
            client
                .takeDeferredRequests(update.streams())
                .forEach(request -> handleClientMessage(connection, request)));
  }

  /** Tells the clients if {@code update}, which is applied, can change the ranking of routes. */
  void reportBrokersChange(MetadataUpdate update) {
    if (update.nodes().stream().anyMatch(node -> node.info().role() == Role.BROKER)) {
      clients.values().forEach(client -> client.reportBrokersChange(update.version()));
    }
  }

  /** Tells the clients if the term has changed. Call it before the streams apply an update. */
  void announceNewTerm() {
    boolean isEmptyStandby = peer.isConfigured() && metadata.isUnused();
    if (metadata.getTerm().version() != announcedTerm.version()
        || isEmptyStandby != announcesEmptyStandby) {
      announcedTerm = metadata.getTerm();
      announcesEmptyStandby = isEmptyStandby;
      clients.keySet().forEach(this::announceTerm);
    }
  }

  private void announceTerm(Connection connection) {
    if (!connection.supports(AnnounceTerm.class)) {
      return;
    }
    if (announcesEmptyStandby) {
      connection.send(AnnounceTerm.ofEmptyStandby(peer.listAddresses(), listBrokerAddresses()));
    } else if (announcedTerm.version() > 0) {
      connection.send(
          AnnounceTerm.of(
              announcedTerm,
              peer.listAddresses(),
              announcedTerm.isPrimary() ? List.of() : listBrokerAddresses()));
    } else if (peer.isConfigured() && !metadata.isUnused()) {
      // A primary's broker with the key "primary" looks like a new standby's until it has metadata.
      // Version 1 replaces that announcement, and precedes every stored term.
      ClusterTerm first = ClusterTerm.NONE.resolveIds(peer.getLocalIncarnation());
      connection.send(
          AnnounceTerm.of(
              first.withRole(first.number(), first.role(), /* newVersion= */ 1),
              List.of(),
              List.of()));
    }
  }

  private List<Address> listBrokerAddresses() {
    return metadata.getNodes().stream()
        .map(NodeMetadata::info)
        .filter(node -> node.role() == Role.BROKER)
        .map(NodeInfo::address)
        .toList();
  }

  private void handleRightsChange() {
    clients.forEach(
        (connection, client) ->
            authorizer
                .findRevocation(connection)
                .ifPresentOrElse(
                    connection::close,
                    () ->
                        client.retainSessions(
                            request -> authorizer.authorizeMessage(connection, request))));
  }

  /** Sessions and subscriptions outlast an expiry of the lease, and are checked again after it. */
  private void handleServiceChange() {
    if (servesSessions == rights.mayServe()) {
      return;
    }
    servesSessions = rights.mayServe();
    if (servesSessions) {
      handleRightsChange();
      resumeDeferredRequests(metadata.createUpdate(/* baseVersion= */ 0));
      clients.values().forEach(ClientConnection::handleWritable);
    }
  }

  /** Makes the sessions and subscriptions move to other brokers, or wait here. */
  private void handleLeaseLoss() {
    String reason = rights.createUnknownRightsFailure().message();
    clients.values().forEach(client -> client.disconnectIfInUse(reason));
  }

  /** A session or subscription is deferred while this finds no stream. */
  private Optional<ServedStream> findStream(int streamId) {
    return servesSessions ? streams.findStream(streamId) : Optional.empty();
  }

  @Override
  public void handleOpen(Connection connection) {
    switch (connection.getPeer().role()) {
      case CLIENT -> {
        clients.put(
            connection, registry.addConnection(connection, this::findStream, rights::mayDeliver));
        announceTerm(connection);
        authorizer
            .findRevocation(connection)
            .ifPresent(
                reason ->
                    eventLoop.schedule(REVOKED_CONNECTION_NANOS, () -> connection.close(reason)));
      }
      case BROKER -> {}
      case STORAGE, CONTROLLER -> connection.close("this address belongs to a broker");
    }
  }

  @Override
  public void handleSessionRenewal(Connection connection) {
    if (clients.containsKey(connection)) {
      authorizer.findRevocation(connection).ifPresent(connection::close);
    }
  }

  @Override
  public void handleMessage(Connection connection, Message message) {
    if (connection.getPeer().role() != Role.CLIENT) {
      brokerControlMessages.submitMessage(connection, message);
    } else if (message instanceof Request request) {
      CommandStrings.findViolation(request.command())
          .ifPresentOrElse(
              failure -> connection.send(new Message.Response(request.requestId(), failure)),
              () -> controlMessages.submitMessage(connection, request));
    } else {
      controlMessages.submitMessage(connection, message);
    }
  }

  private void handleBrokerMessage(Connection connection, Message message) {
    if (message instanceof Request request) {
      requests.handleRequest(connection, request);
    } else {
      handleFollowerMessage(connection, message);
    }
  }

  private void handleClientMessage(Connection connection, Message message) {
    rights.checkLease();
    if (!authorizer.authorizeMessage(connection, message)) {
      return;
    }
    ClientConnection client = Objects.requireNonNull(clients.get(connection));
    if (message instanceof Request request) {
      if (request.command() instanceof OpenProducer) {
        client.sendFirstQuotaNotice();
      }
      client.recordRequest();
      requests.handleRequest(connection, request);
    } else if (!servesSessions
        && (message instanceof Append || message instanceof ProducerHeartbeat)) {
      client.disconnectIfInUse(rights.createUnknownRightsFailure().message());
    } else {
      client.handleMessage(message);
    }
  }

  @Override
  public void handleWritable(Connection connection) {
    ClientConnection client = clients.get(connection);
    if (client != null) {
      client.handleWritable();
    } else {
      streams.sendEntries();
      feeds.handleWritable(connection);
    }
  }

  @Override
  public void handleClose(Connection connection, String reason, boolean timedOut) {
    ClientConnection client = clients.remove(connection);
    if (client != null) {
      registry.removeConnection(client);
      controlMessages.removeConnection(connection);
    } else {
      streams.getOwners().forEach(owner -> owner.removeFollower(connection));
      pathMonitor.removeFollower(connection);
      brokerControlMessages.removeConnection(connection);
      feeds.handleClose(connection);
      rights.removePeerConnection(connection);
    }
  }

  /** Ignores messages for streams of other owners: the follower's metadata will catch up. */
  private void handleFollowerMessage(Connection connection, Message message) {
    switch (message) {
      case Append append -> appendBatches(connection, append.batches());
      case ProducerHeartbeat heartbeat ->
          streams.handleProducerHeartbeat(heartbeat.streamId(), heartbeat.producerEpoch());
      case Follow follow -> {
        pathMonitor.addFollower(connection);
        Optional.ofNullable(streams.findOwner(follow.streamId()))
            .ifPresent(owner -> owner.addFollower(connection, follow));
      }
      case Unfollow unfollow ->
          Optional.ofNullable(streams.findOwner(unfollow.streamId()))
              .ifPresent(owner -> owner.removeFollower(connection));
      case FeedMessage feedMessage -> feeds.handleMessage(connection, feedMessage);
      default -> throw MalformedDataException.createUnexpected(message);
    }
  }

  private void appendBatches(Connection connection, ByteBuf batches) {
    BatchReader batch = batchReader.reset(batches);
    while (batch.nextBatch()) {
      batch.verifyBatch();
      Owner owner = streams.findOwner(batch.getStreamId());
      if (owner != null && !owner.append(batch)) {
        connection.send(new AppendRefused(batch.getStreamId(), batch.getProducerEpoch()));
      }
    }
  }
}
