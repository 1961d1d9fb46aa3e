package io.orderbus.client.internal;

import static io.orderbus.protocol.metadata.Incarnation.UNKNOWN;

import io.orderbus.protocol.Address;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.message.ClientMessage.AnnounceTerm;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.metadata.ClusterTerm;
import io.orderbus.protocol.metadata.Incarnation;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.Connection;
import io.orderbus.transport.ConnectionHandler;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.IncarnationCheckingNetwork;
import io.orderbus.transport.Network;
import io.orderbus.transport.RateLimitedLog;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A client's network, which opens connections to one cluster at a time. The first cluster that
 * announces a lineage decides it, and a connection to any other lineage is closed.
 *
 * <p>A client that lists both a primary and its standby uses only the primary of the latest term
 * that either has announced. Its connections to the other are deferred: they stay idle, and open
 * once that cluster announces itself as the primary. Until it knows that all its addresses lead to
 * one cluster, a client follows the same rule.
 */
final class ClusterSelectingNetwork implements Network {
  /** Runs after the connections of the previous choice have closed, and before any other opens. */
  interface Listener {
    void handleSelectionChange(boolean isOtherCluster, boolean isOtherHistory);
  }

  private final Network network;
  private final EventLoop eventLoop;
  private final BootstrapAddresses bootstrap;
  private final Listener listener;
  private final RateLimitedLog log;
  private final NavigableMap<Long, AnnounceTerm> termsByIncarnation = new TreeMap<>();

  /** The connections whose peer has answered. */
  private final Set<Candidate> candidates = new LinkedHashSet<>();

  /** The cluster that was selected last. */
  private long incarnation = UNKNOWN;

  private long historyId = UNKNOWN;
  private boolean isSelectionCurrent;

  /** Stays set when a name gains an address, so that a standby's readers continue. */
  private boolean areAddressesIdentified;

  ClusterSelectingNetwork(
      Network network, EventLoop eventLoop, List<Address> bootstrap, Listener listener) {
    this.network = network;
    this.eventLoop = eventLoop;
    this.bootstrap = new BootstrapAddresses(bootstrap);
    this.listener = listener;
    this.log = new RateLimitedLog(ClusterSelectingNetwork.class, eventLoop);
  }

  /** Returns the history of the selected cluster. A broker announces it before any route. */
  long getHistoryId() {
    return historyId;
  }

  @Override
  public Connection connect(Address address, ConnectionHandler handler) {
    var candidate = new Candidate(address, handler);
    candidate.connection = candidate.handshake.connect(address, candidate);
    return candidate.connection;
  }

  @Override
  public void listAddresses(Address address, Consumer<List<Address>> callback) {
    network.listAddresses(
        address,
        addresses -> {
          bootstrap.recordLookup(address, addresses);
          updateSelection();
          callback.accept(addresses);
        });
  }

  @Override
  public Cancellable listen(Address address, ConnectionHandler handler) {
    throw new UnsupportedOperationException("a client does not listen: address=" + address);
  }

  @Override
  public long getSentBytes() {
    return network.getSentBytes();
  }

  @Override
  public double getTimeoutFactor() {
    return network.getTimeoutFactor();
  }

  /** Returns the cluster to use now, or UNKNOWN. Of two primaries of a term, the last one wins. */
  private long selectCluster() {
    long lastNumber =
        termsByIncarnation.values().stream().mapToLong(AnnounceTerm::number).max().orElse(0);
    for (Map.Entry<Long, AnnounceTerm> cluster : termsByIncarnation.descendingMap().entrySet()) {
      if (cluster.getValue().isPrimary() && cluster.getValue().number() == lastNumber) {
        return cluster.getKey();
      }
    }
    return termsByIncarnation.size() == 1 && areAddressesIdentified
        ? termsByIncarnation.firstKey()
        : UNKNOWN;
  }

  private boolean hasTwoClusters() {
    return termsByIncarnation.size() > 1;
  }

  private void updateSelection() {
    long previousIncarnation = incarnation;
    long previousHistoryId = historyId;
    areAddressesIdentified =
        areAddressesIdentified || bootstrap.findUnidentifiedAddress().isEmpty();
    long selected = selectCluster();
    isSelectionCurrent = selected != UNKNOWN;
    if (isSelectionCurrent) {
      incarnation = selected;
      historyId = getTerm(selected).historyId();
    }
    List<Candidate> answered = List.copyOf(candidates);
    answered.forEach(Candidate::closeIfUnusable);
    if (previousIncarnation != UNKNOWN
        && (incarnation != previousIncarnation || historyId != previousHistoryId)) {
      listener.handleSelectionChange(
          incarnation != previousIncarnation, historyId != previousHistoryId);
    }
    answered.forEach(Candidate::openIfUsable);
  }

  private AnnounceTerm getTerm(long clusterIncarnation) {
    return Objects.requireNonNull(termsByIncarnation.get(clusterIncarnation));
  }

  private enum State {
    CONNECTING,
    DEFERRED,
    OPEN,
    CLOSED
  }

  private final class Candidate implements ConnectionHandler {
    final Address address;
    final ConnectionHandler delegate;
    final IncarnationCheckingNetwork handshake;
    @Nullable Connection connection;
    @Nullable AnnounceTerm announcedTerm;
    State state = State.CONNECTING;

    Candidate(Address address, ConnectionHandler delegate) {
      this.address = address;
      this.delegate = delegate;
      this.handshake =
          new IncarnationCheckingNetwork(network, eventLoop, Role.CLIENT, this::handleIncarnation);
    }

    @Override
    public void handleOpen(Connection opened) {
      candidates.add(this);
      updateSelection();
    }

    @Override
    public void handleMessage(Connection source, Message message) {
      if (message instanceof AnnounceTerm term) {
        announcedTerm = term;
        if (state != State.CONNECTING && handshake.getIncarnation() != UNKNOWN) {
          recordTerm(handshake.getIncarnation());
          updateSelection();
        }
      } else if (state == State.OPEN) {
        delegate.handleMessage(source, message);
      }
    }

    @Override
    public void handleWritable(Connection writable) {
      if (state == State.OPEN) {
        delegate.handleWritable(writable);
      }
    }

    @Override
    public void handleClose(Connection closed, String reason, boolean timedOut) {
      state = State.CLOSED;
      candidates.remove(this);
      delegate.handleClose(closed, reason, timedOut);
    }

    void closeIfUnusable() {
      if (state == State.OPEN && !isUsable()) {
        state = State.CLOSED;
        getConnection().close(describeDeferral());
      }
    }

    void openIfUsable() {
      if (state == State.CLOSED) {
        return;
      }
      if (isUsable()) {
        // A broker that has yet to learn its incarnation closes the connection if that differs.
        handshake.setIncarnation(incarnation);
        if (state != State.OPEN) {
          state = State.OPEN;
          delegate.handleOpen(getConnection());
        }
      } else if (state == State.CONNECTING) {
        state = State.DEFERRED;
        getConnection().setStandby(true);
        delegate.handleDeferral(getConnection(), describeDeferral());
      }
    }

    private void handleIncarnation(long peerIncarnation) {
      recordTerm(peerIncarnation);
      if (state != State.CONNECTING) {
        handshake.setIncarnation(peerIncarnation);
        updateSelection();
      }
    }

    private void recordTerm(long peerIncarnation) {
      AnnounceTerm announced = getAnnouncedTerm(peerIncarnation);
      AnnounceTerm known = termsByIncarnation.get(peerIncarnation);
      // A broker without metadata announces nothing, which counts as a primary with version 0.
      if (known == null
          || announced.version() > known.version()
          || (known.version() == 0 && !announced.isPrimary())) {
        checkLineage(peerIncarnation, announced.lineage());
        termsByIncarnation.put(peerIncarnation, announced);
      }
      bootstrap.markIdentified(List.of(address));
      bootstrap.markIdentified(announced.brokerAddresses());
    }

    /** A standby that has not reached its primary has no lineage yet, and conflicts with none. */
    private void checkLineage(long peerIncarnation, long lineage) {
      termsByIncarnation.forEach(
          (otherIncarnation, other) -> {
            if (otherIncarnation != peerIncarnation
                && Incarnation.conflict(other.lineage(), lineage)) {
              String reason =
                  IncarnationCheckingNetwork.describeConflict(
                      getConnection().getPeer(), peerIncarnation, Role.CLIENT, otherIncarnation);
              log.logWarning(reason);
              throw new MalformedDataException(reason);
            }
          });
    }

    private AnnounceTerm getAnnouncedTerm(long peerIncarnation) {
      return announcedTerm != null
          ? announcedTerm
          : AnnounceTerm.of(ClusterTerm.NONE.resolveIds(peerIncarnation), List.of(), List.of());
    }

    private boolean isUsable() {
      long peerIncarnation = handshake.getIncarnation();
      if (hasTwoClusters()) {
        // A broker that knows only an earlier term would answer as a standby.
        return isSelectionCurrent
            && peerIncarnation == incarnation
            && getAnnouncedTerm(incarnation).number() == getTerm(incarnation).number();
      }
      boolean answersAsPrimary = announcedTerm == null || announcedTerm.isPrimary();
      return (isSelectionCurrent || termsByIncarnation.isEmpty())
          && (answersAsPrimary || areAddressesIdentified);
    }

    private String describeDeferral() {
      return "the broker's cluster is not the primary of the latest term"
          + bootstrap
              .findUnidentifiedAddress()
              .filter(unused -> !hasTwoClusters())
              .map(silent -> ", and " + silent + ", which has not answered, may be the primary's")
              .orElse("");
    }

    private Connection getConnection() {
      return Objects.requireNonNull(connection);
    }
  }
}
