package io.orderbus.broker;

import io.orderbus.node.access.AccessPolicy;
import io.orderbus.node.access.ClientRights;
import io.orderbus.node.access.Permission.Action;
import io.orderbus.node.access.Permission.Right;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.Message.Request;
import io.orderbus.protocol.message.ReaderCaller;
import io.orderbus.protocol.message.ReaderCommands.ClaimReader;
import io.orderbus.protocol.message.ReaderCommands.CommitReader;
import io.orderbus.protocol.message.ReaderCommands.DeleteReader;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.Connection;

/**
 * Names the caller in each change of a named reader. Only the client's own broker knows who that
 * is, and only the stream's owner knows to whom the reader belongs.
 */
final class ReaderCallers {
  private final ClusterMetadata metadata;
  private final BrokerRights rights;

  ReaderCallers(ClusterMetadata metadata, BrokerRights rights) {
    this.metadata = metadata;
    this.rights = rights;
  }

  /** Returns {@code request} itself unless it is a client's change of a named reader. */
  Request addCaller(Connection sender, Request request) {
    if (sender.getPeer().role() != Role.CLIENT
        || !(request.command() instanceof Command.ReaderCommand command)) {
      return request;
    }
    String clientName = sender.getPeer().nodeId();
    int streamId = command.streamId();
    return new Request(
        request.requestId(),
        switch (command) {
          case ClaimReader claim ->
              claim.withCaller(createCaller(clientName, streamId, claim.caller()));
          case CommitReader commit ->
              commit.withCaller(createCaller(clientName, streamId, commit.caller()));
          case DeleteReader delete ->
              delete.withCaller(createCaller(clientName, streamId, delete.caller()));
          default -> command;
        });
  }

  private ReaderCaller createCaller(String clientName, int streamId, ReaderCaller stated) {
    AccessPolicy policy = rights.getPolicy();
    if (policy.isUnrestricted()) {
      return new ReaderCaller("", /* isAdministrator= */ false, stated.kafkaClientName());
    }
    ClientRights granted = policy.getRights(clientName);
    // An endpoint's own rights must not pass to its clients.
    if (!stated.kafkaClientName().isEmpty() && granted.includes(Right.MONITOR)) {
      return new ReaderCaller(clientName, /* isAdministrator= */ false, stated.kafkaClientName());
    }
    boolean isAdministrator =
        metadata
            .findStream(streamId)
            .filter(stream -> granted.includes(new Right(Action.ADMINISTER, stream.name())))
            .isPresent();
    return new ReaderCaller(clientName, isAdministrator, /* kafkaClientName= */ "");
  }
}
