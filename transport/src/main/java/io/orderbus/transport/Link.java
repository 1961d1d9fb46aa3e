package io.orderbus.transport;

import io.orderbus.protocol.Address;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.SchemaVersions;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.Result;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A connection to one address that is redialed until it is closed, and that carries requests.
 * Another node can have that address now, so a link to a certain node names its {@link
 * ExpectedPeer}, and never counts as connected to any other.
 */
public final class Link {
  /** Receives the events of a link. None follows {@link Link#close}. */
  public interface Listener {
    /** The link has a new connection. The peer remembers nothing of an earlier one. */
    default void handleConnect() {}

    /** Handles any message but a response, like {@link ConnectionHandler#handleMessage}. */
    void handleMessage(Message message);

    default void handleWritable() {}

    /** An open connection has closed. Messages that were sent on it may be lost. */
    default void handleDisconnect(String reason) {}
  }

  /** How soon a link without a connection dials. */
  public enum Dialing {
    NEVER,

    /** With longer delays, so that thousands of unused links leave a restarted peer time. */
    SLOWLY,
    PROMPTLY
  }

  private record PendingCall(Consumer<Result> callback, Cancellable timeout) {}

  private static final Logger LOG = LoggerFactory.getLogger(Link.class);

  private static final int SLOW_REDIAL_FACTOR = 32;
  private static final String CONNECTING = "connecting";

  private final EventLoop eventLoop;
  private final Network network;
  private final Address address;
  private final @Nullable ExpectedPeer expectedPeer;
  private final Listener listener;
  private final Backoff redialBackoff = new Backoff(Duration.ofMillis(10), Duration.ofMillis(160));
  private final ConnectionHandler handler = new Handler();
  private final Map<Long, PendingCall> pendingCalls = new LinkedHashMap<>();

  private @Nullable Connection connection;
  private Dialing dialing;
  private boolean redialPending;
  private Cancellable redialTimer = Cancellable.NONE;
  private long nextRequestId;
  private boolean connected;
  private long dialStartNanos;
  private long connectNanos;

  /** When the latest failed dial began; empty if a later one has succeeded. */
  private OptionalLong failedDialStartNanos = OptionalLong.empty();

  private boolean deferred;
  private boolean closed;
  private boolean standby;
  private String disconnectReason = CONNECTING;

  /** Starts to connect to any peer, which sends nothing but responses. */
  public Link(EventLoop eventLoop, Network network, Address address) {
    this(eventLoop, network, address, /* expectedPeer= */ null, Link::rejectMessage);
  }

  /** Starts to connect to any peer. */
  public Link(EventLoop eventLoop, Network network, Address address, Listener listener) {
    this(eventLoop, network, address, /* expectedPeer= */ null, listener);
  }

  /** Starts to connect to {@code expectedPeer}, which sends nothing but responses. */
  public Link(EventLoop eventLoop, Network network, Address address, ExpectedPeer expectedPeer) {
    this(eventLoop, network, address, expectedPeer, Link::rejectMessage);
  }

  /** Starts to connect to {@code expectedPeer}, or to any peer if that is null. */
  public Link(
      EventLoop eventLoop,
      Network network,
      Address address,
      @Nullable ExpectedPeer expectedPeer,
      Listener listener) {
    this(eventLoop, network, address, expectedPeer, listener, Dialing.PROMPTLY);
  }

  /** The same, but it connects only if {@code dialing} allows that. */
  public Link(
      EventLoop eventLoop,
      Network network,
      Address address,
      @Nullable ExpectedPeer expectedPeer,
      Listener listener,
      Dialing dialing) {
    this.eventLoop = eventLoop;
    this.network = network;
    this.address = address;
    this.expectedPeer = expectedPeer;
    this.listener = listener;
    this.dialing = dialing;
    if (dialing != Dialing.NEVER) {
      dial();
    }
  }

  public Address getAddress() {
    return address;
  }

  public boolean isConnected() {
    return connected;
  }

  /**
   * Returns false only if this link's latest result is a deferral, or a failed dial that began
   * during the current connection of {@code reference}. An earlier dial may have met an outage of
   * the local host.
   */
  public boolean mayBeReachable(Link reference) {
    return !deferred
        && (!reference.connected
            || failedDialStartNanos.isEmpty()
            || failedDialStartNanos.getAsLong() - reference.connectNanos < 0);
  }

  public int getPendingCallCount() {
    return pendingCalls.size();
  }

  public boolean isWritable() {
    return connected && getConnection().isWritable();
  }

  /** See {@link Connection#prioritizeInput}. Call it after each connect. */
  public void prioritizeInput() {
    getConnection().prioritizeInput();
  }

  /** See {@link Connection#markRemote}. Call it after each connect. */
  public void markRemote() {
    getConnection().markRemote();
  }

  /** See {@link Connection#isSilent}. */
  public boolean isSilent() {
    return connected && getConnection().isSilent();
  }

  /** See {@link Connection#isSilentFor}. */
  public boolean isSilentFor(long durationNanos) {
    return connected && getConnection().isSilentFor(durationNanos);
  }

  /** Returns the current connection's measurements, which are 0 without one. */
  public LinkMeter getMeter() {
    return connected ? getConnection().getMeter() : new LinkMeter(/* intervalNanos= */ 0);
  }

  /** Returns the other end of a link that {@link #isConnected is connected}. */
  public Identity getPeer() {
    return getConnection().getPeer();
  }

  /** Returns the wire version of a link that {@link #isConnected is connected}. */
  public int getWireVersion() {
    return getConnection().getWireVersion();
  }

  /** Returns why the last connection closed or failed to open. */
  public String getDisconnectReason() {
    return disconnectReason;
  }

  /** See {@link Connection#setStandby}. A pending call suspends it. */
  public void setStandby(boolean newStandby) {
    standby = newStandby;
    updateStandby();
  }

  /** Sets the policy, and dials at once if it is a sooner one and the link waits to dial. */
  public void setDialing(Dialing newDialing) {
    boolean isSooner = newDialing.compareTo(dialing) > 0;
    dialing = newDialing;
    if (isSooner && !closed && (connection == null || redialPending)) {
      redialTimer.cancel();
      // The last failure may be seconds old, so it is no evidence any more.
      failedDialStartNanos = OptionalLong.empty();
      disconnectReason = CONNECTING;
      dial();
    }
  }

  /** Sends {@code message} if the link is connected, and otherwise drops it. */
  public void send(Message message) {
    if (connected) {
      getConnection().send(message);
    }
  }

  /**
   * Sends a request. Unless cancelled, {@code callback} runs exactly once, never within this call.
   * It gets {@link ErrorCode#UNAVAILABLE} on a timeout, and if the link is or becomes disconnected.
   * It gets {@link ErrorCode#PRECONDITION_FAILED} if the peer's release lacks the command.
   */
  public Cancellable call(Command command, long timeoutNanos, Consumer<Result> callback) {
    if (lacksCommand(command)) {
      var failure =
          new Result.Failure(
              ErrorCode.PRECONDITION_FAILED,
              "%s has an earlier release, which lacks the command %s"
                  .formatted(address, command.getClass().getSimpleName()));
      return eventLoop.schedule(0, () -> callback.accept(failure));
    }
    long requestId = nextRequestId++;
    String cause = connected ? "request timed out" : disconnectReason;
    Cancellable timeout =
        eventLoop.schedule(connected ? timeoutNanos : 0, () -> failCall(requestId, cause));
    pendingCalls.put(requestId, new PendingCall(callback, timeout));
    send(new Message.Request(requestId, command));
    updateStandby();
    return () -> {
      pendingCalls.remove(requestId);
      timeout.cancel();
      updateStandby();
    };
  }

  /** Returns whether the link is connected to a release that lacks {@code command}. */
  public boolean lacksCommand(Command command) {
    return connected
        && getWireVersion() < SchemaVersions.CURRENT
        && !getConnection().supports(command.getClass());
  }

  /** Closes the current connection, so that the link dials again. */
  public void reconnect(String reason) {
    if (connection != null) {
      connection.close(reason);
    }
  }

  /** Closes the connection for good. Pending calls fail later. */
  public void close() {
    closed = true;
    connected = false;
    redialTimer.cancel();
    reconnect("link closed");
  }

  private static void rejectMessage(Message message) {
    throw MalformedDataException.createUnexpected(message);
  }

  private void updateStandby() {
    if (connected) {
      getConnection().setStandby(standby && pendingCalls.isEmpty());
    }
  }

  private void failCall(long requestId, String cause) {
    completeCall(requestId, Result.Failure.createUnavailable(address + ": " + cause));
  }

  private void completeCall(long requestId, Result result) {
    PendingCall call = pendingCalls.remove(requestId);
    if (call != null) {
      call.timeout.cancel();
      updateStandby();
      call.callback.accept(result);
    }
  }

  private void scheduleRedial() {
    redialPending = true;
    long delayNanos = Backoff.applyJitter(redialBackoff.increaseDelay(), eventLoop.getRandom());
    switch (dialing) {
      case NEVER -> {}
      case SLOWLY -> redialTimer = eventLoop.schedule(SLOW_REDIAL_FACTOR * delayNanos, this::dial);
      case PROMPTLY -> redialTimer = eventLoop.schedule(delayNanos, this::dial);
    }
  }

  private void dial() {
    redialPending = false;
    dialStartNanos = eventLoop.getTimeNanos();
    connection = network.connect(address, handler);
  }

  private Connection getConnection() {
    return Objects.requireNonNull(connection, "the link has never dialed");
  }

  private final class Handler implements ConnectionHandler {
    @Override
    public void handleOpen(Connection opened) {
      if (expectedPeer != null && !expectedPeer.matches(opened.getPeer())) {
        String reason = expectedPeer.describeMismatch(opened.getPeer());
        if (!reason.equals(disconnectReason)) {
          LOG.warn("Closing the connection to {}: {}", address, reason);
        }
        opened.recordWrongPeer();
        opened.close(reason);
        return;
      }
      connected = true;
      deferred = false;
      connectNanos = eventLoop.getTimeNanos();
      failedDialStartNanos = OptionalLong.empty();
      redialBackoff.reset();
      updateStandby();
      listener.handleConnect();
    }

    @Override
    public void handleMessage(Connection source, Message message) {
      if (message instanceof Message.Response response) {
        completeCall(response.requestId(), response.result());
      } else {
        listener.handleMessage(message);
      }
    }

    @Override
    public void handleDeferral(Connection source, String reason) {
      deferred = true;
      disconnectReason = reason;
    }

    @Override
    public void handleWritable(Connection writable) {
      listener.handleWritable();
    }

    @Override
    public void handleClose(Connection source, String reason, boolean timedOut) {
      boolean wasConnected = connected;
      deferred = false;
      connected = false;
      if (!wasConnected) {
        failedDialStartNanos = OptionalLong.of(dialStartNanos);
      }
      disconnectReason = reason;
      if (!closed) {
        scheduleRedial();
      }
      if (wasConnected) {
        listener.handleDisconnect(reason);
      }
      List.copyOf(pendingCalls.keySet()).forEach(requestId -> failCall(requestId, reason));
    }
  }
}
