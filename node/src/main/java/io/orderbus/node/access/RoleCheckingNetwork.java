package io.orderbus.node.access;

import io.orderbus.protocol.Address;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.WireVersions;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.Connection;
import io.orderbus.transport.ConnectionHandler;
import io.orderbus.transport.Network;
import java.util.EnumSet;
import java.util.Set;

/**
 * A node's network. It closes a connection on the first message that the peer's role may not send,
 * before the node sees that message.
 */
public final class RoleCheckingNetwork implements Network {
  private final Network network;
  private final Role localRole;

  public RoleCheckingNetwork(Network network, Role localRole) {
    this.network = network;
    this.localRole = localRole;
  }

  @Override
  public Connection connect(Address address, ConnectionHandler handler) {
    return network.connect(
        address, new Handler(handler, localRole, EnumSet.complementOf(EnumSet.of(Role.CLIENT))));
  }

  @Override
  public WireVersions getWireVersions() {
    return network.getWireVersions();
  }

  @Override
  public long getSentBytes() {
    return network.getSentBytes();
  }

  @Override
  public double getTimeoutFactor() {
    return network.getTimeoutFactor();
  }

  @Override
  public Cancellable listen(Address address, ConnectionHandler handler) {
    Set<Role> peerRoles =
        switch (localRole) {
          // Only brokers check the rights of clients.
          case BROKER -> EnumSet.of(Role.CLIENT, Role.BROKER);
          case STORAGE -> EnumSet.of(Role.BROKER, Role.STORAGE);
          case CONTROLLER -> EnumSet.of(Role.BROKER, Role.STORAGE, Role.CONTROLLER);
          case CLIENT -> throw new IllegalStateException("a client does not listen");
        };
    return network.listen(address, new Handler(handler, localRole, peerRoles));
  }

  private record Handler(ConnectionHandler handler, Role localRole, Set<Role> peerRoles)
      implements ConnectionHandler {
    @Override
    public void handleOpen(Connection connection) {
      handler.handleOpen(connection);
    }

    @Override
    public void handleMessage(Connection connection, Message message) {
      Role role = connection.getPeer().role();
      if (!peerRoles.contains(role) || !Permissions.getRequired(message).allowsRole(role)) {
        throw createDenial(role, message);
      }
      handler.handleMessage(connection, message);
    }

    @Override
    public void handleSessionRenewal(Connection connection) {
      handler.handleSessionRenewal(connection);
    }

    @Override
    public void handleWritable(Connection connection) {
      handler.handleWritable(connection);
    }

    @Override
    public void handleClose(Connection connection, String reason, boolean timedOut) {
      handler.handleClose(connection, reason, timedOut);
    }

    private MalformedDataException createDenial(Role role, Message message) {
      Object subject = message instanceof Message.Request request ? request.command() : message;
      return new MalformedDataException(
          "permission denied: role=%s may not send %s to role=%s"
              .formatted(role, subject.getClass().getSimpleName(), localRole));
    }
  }
}
