package io.orderbus.broker;

import io.orderbus.node.access.Permission;
import io.orderbus.node.access.Permission.Right;
import io.orderbus.node.access.Permission.RightById;
import io.orderbus.node.access.Permissions;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.message.ClientMessage.AttachProducer;
import io.orderbus.protocol.message.ClientMessage.ProducerSuspended;
import io.orderbus.protocol.message.ClientMessage.Subscribe;
import io.orderbus.protocol.message.ClientMessage.SubscriptionState;
import io.orderbus.protocol.message.ClientMessage.SubscriptionStatus;
import io.orderbus.protocol.message.Command.ControllerCommand;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.Message.Request;
import io.orderbus.protocol.message.Message.Response;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.protocol.message.SuspendReason;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.Connection;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.RateLimitedLog;
import java.util.Optional;

/**
 * Checks each message of a client against its rights, before the broker serves or forwards it.
 *
 * <p>A session or subscription can name a stream that this broker does not know yet. If the client
 * has any right, its request is deferred, and checked again when the metadata has the stream. All
 * are deferred while the broker may not serve clients.
 */
final class ClientAuthorizer {
  private final ClusterMetadata metadata;
  private final RateLimitedLog log;
  private final BrokerRights rights;

  ClientAuthorizer(EventLoop eventLoop, ClusterMetadata metadata, BrokerRights rights) {
    this.metadata = metadata;
    this.log = new RateLimitedLog(ClientAuthorizer.class, eventLoop);
    this.rights = rights;
  }

  /** Returns the error message for the client, if its certificate is revoked. */
  Optional<String> findRevocation(Connection connection) {
    return rights
        .getPolicy()
        .findRevocation(connection.getPeer().nodeId(), connection.getPeerSerialNumber());
  }

  /** Returns whether to serve {@code message}. If not, the client has been told why. */
  boolean authorizeMessage(Connection connection, Message message) {
    Permission permission = Permissions.getRequired(message);
    // RoleCheckingNetwork has checked the sender's role.
    if (permission instanceof Permission.Sender || rights.getPolicy().isUnrestricted()) {
      return true;
    }
    boolean startsSession = message instanceof AttachProducer || message instanceof Subscribe;
    // An operator needs the commands that work without a quorum to restore that quorum.
    if (!rights.mayServe() && !(message instanceof Request(_, ControllerCommand _))) {
      if (!startsSession) {
        refuseMessage(connection, message, rights.createUnknownRightsFailure());
      }
      return startsSession;
    }
    Optional<String> revocation = findRevocation(connection);
    if (revocation.isPresent()) {
      denyMessage(connection, message, revocation.get());
      return false;
    }
    if (permission instanceof RightById byId
        && metadata.getDroppedTombstones().containsId(byId.streamId())) {
      refuseMessage(
          connection, message, new Failure(ErrorCode.STREAM_NOT_FOUND, "the stream was deleted"));
      return false;
    }
    Optional<Right> right = resolveRight(permission, connection.getPeer().nodeId());
    if (right.isEmpty() && startsSession) {
      return true;
    }
    if (right.isEmpty()) {
      refuseMessage(connection, message, Failure.createUnavailable("the stream id is unknown"));
      return false;
    }
    Optional<String> denial =
        rights.getPolicy().findDenial(connection.getPeer().nodeId(), right.get());
    denial.ifPresent(text -> denyMessage(connection, message, text));
    return denial.isEmpty();
  }

  private void denyMessage(Connection connection, Message message, String denial) {
    log.logWarning("Permission denied: " + denial);
    refuseMessage(connection, message, new Failure(ErrorCode.PERMISSION_DENIED, denial));
  }

  private Optional<Right> resolveRight(Permission permission, String clientName) {
    if (permission instanceof RightById right) {
      return metadata
          .findStream(right.streamId())
          .or(() -> metadata.findDeletedStream(right.streamId()))
          .map(StreamMetadata::name)
          .or(
              () ->
                  rights.getPolicy().hasAnyRight(clientName)
                      ? Optional.empty()
                      : Optional.of("#" + right.streamId()))
          .map(right::resolveName);
    }
    return Optional.of((Right) permission);
  }

  /** Keeps the connection open where it can: it also carries the client's other streams. */
  private static void refuseMessage(Connection connection, Message message, Failure failure) {
    connection.send(
        switch (message) {
          case Request request -> new Response(request.requestId(), failure);
          case AttachProducer attach ->
              new ProducerSuspended(
                  attach.streamId(), attach.producerEpoch(), SuspendReason.PERMISSION_DENIED);
          case Subscribe subscribe ->
              new SubscriptionStatus(
                  subscribe.subscriptionId(), SubscriptionState.PERMISSION_DENIED, 0, 0);
          default -> throw new MalformedDataException("permission denied: " + failure.message());
        });
  }
}
