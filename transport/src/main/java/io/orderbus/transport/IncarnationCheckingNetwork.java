package io.orderbus.transport;

import static io.orderbus.protocol.metadata.Incarnation.UNKNOWN;

import io.orderbus.protocol.Address;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.WireVersions;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.Message.AnnounceIncarnation;
import io.orderbus.protocol.metadata.Incarnation;
import io.orderbus.protocol.metadata.Role;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * A network that closes each connection to a process of another {@link Incarnation}. The connecting
 * end announces its incarnation first, and its connection opens with the answer. An end that learns
 * its incarnation later announces it again, before any message that depends on it.
 *
 * <p>A controller learns its incarnation from its log. Any other process adopts the first one that
 * a server to which it has connected announces.
 */
public final class IncarnationCheckingNetwork implements Network {
  private final Network network;
  private final Role localRole;
  private final LongConsumer onAdoption;
  private final RateLimitedLog log;

  /** The peer's incarnation, for each connection on which this end has announced its own. */
  private final Map<Connection, Long> peerIncarnations = new LinkedHashMap<>();

  private long incarnation = UNKNOWN;

  /**
   * Wraps {@code network}, for a process whose incarnation is unknown so far.
   *
   * @param onAdoption gets an incarnation before it is adopted from a peer. It can throw {@link
   *     MalformedDataException}, which closes that connection instead.
   */
  public IncarnationCheckingNetwork(
      Network network, EventLoop eventLoop, Role localRole, LongConsumer onAdoption) {
    this.network = network;
    this.localRole = localRole;
    this.onAdoption = onAdoption;
    this.log = new RateLimitedLog(IncarnationCheckingNetwork.class, eventLoop);
  }

  /** Returns {@link Incarnation#UNKNOWN} until this process has learned its incarnation. */
  public long getIncarnation() {
    return incarnation;
  }

  /** Sets this process's incarnation, unless it is known already. Calls no handler. */
  public void setIncarnation(long newIncarnation) {
    if (incarnation == UNKNOWN && newIncarnation != UNKNOWN) {
      incarnation = newIncarnation;
      peerIncarnations.forEach(
          (connection, peerIncarnation) -> {
            if (!closeOnConflict(connection, peerIncarnation)) {
              connection.send(new AnnounceIncarnation(incarnation));
            }
          });
    }
  }

  @Override
  public Connection connect(Address address, ConnectionHandler handler) {
    return network.connect(address, new OutboundHandler(handler));
  }

  @Override
  public void listAddresses(Address address, Consumer<List<Address>> callback) {
    network.listAddresses(address, callback);
  }

  @Override
  public Cancellable listen(Address address, ConnectionHandler handler) {
    return network.listen(address, new InboundHandler(handler));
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

  /** Returns why a process of {@code localRole} and {@code incarnation} refuses {@code peer}. */
  public static String describeConflict(
      Identity peer, long peerIncarnation, Role localRole, long incarnation) {
    return ("%s %s has incarnation=%s, and this %s has incarnation=%s: they belong to different"
            + " clusters, one of which was created or restored after the other")
        .formatted(
            peer.role().formatName(),
            peer.nodeId(),
            Incarnation.format(peerIncarnation),
            localRole.formatName(),
            Incarnation.format(incarnation));
  }

  private void announceIncarnation(Connection connection, long peerIncarnation) {
    if (peerIncarnations.put(connection, peerIncarnation) == null) {
      connection.send(new AnnounceIncarnation(incarnation));
    }
  }

  private boolean closeOnConflict(Connection connection, long peerIncarnation) {
    if (!Incarnation.conflict(incarnation, peerIncarnation)) {
      return false;
    }
    String reason = describeConflict(connection.getPeer(), peerIncarnation, localRole, incarnation);
    log.logWarning(reason);
    connection.close(reason);
    return true;
  }

  private abstract class Handler implements ConnectionHandler {
    final ConnectionHandler delegate;

    Handler(ConnectionHandler delegate) {
      this.delegate = delegate;
    }

    /** Handles an incarnation that does not conflict with this process's. */
    abstract void handleAnnouncement(Connection connection, long peerIncarnation);

    @Override
    public void handleMessage(Connection connection, Message message) {
      if (!(message instanceof AnnounceIncarnation announcement)) {
        delegate.handleMessage(connection, message);
      } else if (!closeOnConflict(connection, announcement.incarnation())) {
        handleAnnouncement(connection, announcement.incarnation());
      }
    }

    @Override
    public void handleSessionRenewal(Connection connection) {
      delegate.handleSessionRenewal(connection);
    }

    @Override
    public void handleWritable(Connection connection) {
      delegate.handleWritable(connection);
    }

    @Override
    public void handleClose(Connection connection, String reason, boolean timedOut) {
      peerIncarnations.remove(connection);
      delegate.handleClose(connection, reason, timedOut);
    }
  }

  private final class OutboundHandler extends Handler {
    private boolean isAnswered;

    OutboundHandler(ConnectionHandler delegate) {
      super(delegate);
    }

    @Override
    public void handleOpen(Connection connection) {
      announceIncarnation(connection, UNKNOWN);
    }

    @Override
    void handleAnnouncement(Connection connection, long peerIncarnation) {
      peerIncarnations.put(connection, peerIncarnation);
      if (incarnation == UNKNOWN && peerIncarnation != UNKNOWN && localRole != Role.CONTROLLER) {
        onAdoption.accept(peerIncarnation);
        setIncarnation(peerIncarnation);
      }
      if (!isAnswered) {
        isAnswered = true;
        delegate.handleOpen(connection);
      }
    }

    /** After a conflict, the listening end closes the connection instead of answering. */
    @Override
    public void handleClose(Connection connection, String reason, boolean timedOut) {
      if (!isAnswered) {
        connection.recordWrongPeer();
      }
      super.handleClose(connection, reason, timedOut);
    }
  }

  private final class InboundHandler extends Handler {
    InboundHandler(ConnectionHandler delegate) {
      super(delegate);
    }

    @Override
    public void handleOpen(Connection connection) {
      delegate.handleOpen(connection);
    }

    @Override
    void handleAnnouncement(Connection connection, long peerIncarnation) {
      // The target would keep this broker's fences, although it may join another cluster.
      if (localRole == Role.STORAGE && incarnation == UNKNOWN) {
        connection.close("the target has a new disk, and has not reached a controller yet");
      } else {
        announceIncarnation(connection, peerIncarnation);
      }
    }
  }
}
