package io.orderbus.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.WireVersions;
import io.orderbus.protocol.codec.Codec;
import io.orderbus.protocol.codec.UnsupportedValueException;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.AdaptiveTimeout;
import io.orderbus.transport.ClientMemoryBudget;
import io.orderbus.transport.Connection;
import io.orderbus.transport.ConnectionHandler;
import io.orderbus.transport.Identity;
import io.orderbus.transport.KeepaliveTimer;
import io.orderbus.transport.LinkMeter;
import io.orderbus.transport.ReadLimits;
import io.orderbus.transport.tls.CredentialStore;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The life cycle of one TCP connection: handshake, keepalives and closing. */
final class NettyConnection implements Connection, NettySocket.Listener, TlsRenewal.Host {
  /** States only advance, and any can be skipped. */
  private enum State {
    /** Resolving, connecting, or waiting for the peer's {@code HELLO}. */
    OPENING,
    OPEN,
    /**
     * Closed for the handler. Writes the queued frames and discards input until the peer closes the
     * socket: closing it with unread input would reset it, and could lose the {@code CLOSE} frame.
     */
    DRAINING,
    ABORTED
  }

  /** Precedes the text of an errno in Netty's messages: "bind(..) failed with error(-98): ". */
  private static final Pattern NATIVE_CALL_PREFIX =
      Pattern.compile("^\\w+\\(\\.\\.\\) failed with error\\(-?\\d+\\): ");

  private final NettyEventLoop eventLoop;
  private final WireVersions wireVersions;
  private final Identity identity;
  private final RefusalLog refusalLog;
  private final ClientMemoryBudget clientBuffers;
  private final ConnectionHandler handler;
  private final boolean outbound;
  private final FrameReader reader;
  private final SendQueue output;
  private final SilenceMeter silence;
  private final KeepaliveTimer tickTimer;
  private final LinkMeter meter =
      new LinkMeter(SilenceMeter.KEEPALIVE_TICKS * SilenceMeter.TICK_NANOS);

  private Runnable onOpenFailure = () -> {};
  private State state = State.OPENING;
  private @Nullable NettySocket socket;
  private @Nullable TlsRenewal tls;

  /** Null unless the peer is a client. */
  private ClientMemoryBudget.@Nullable Account bufferAccount;

  private String peerSerialNumber = "";
  private @Nullable Identity peer;
  private int wireVersion;
  private Codec<Message> codec = Message.CODEC;
  private boolean standbyRequested;
  private boolean remote;
  private boolean measured;
  private long tickCount;

  NettyConnection(
      NettyEventLoop eventLoop,
      WireVersions wireVersions,
      Identity identity,
      RefusalLog refusalLog,
      ClientMemoryBudget clientBuffers,
      AdaptiveTimeout idleTimeout,
      ConnectionHandler handler,
      boolean outbound) {
    this.eventLoop = eventLoop;
    this.wireVersions = wireVersions;
    this.identity = identity;
    this.refusalLog = refusalLog;
    this.clientBuffers = clientBuffers;
    this.handler = handler;
    this.outbound = outbound;
    this.reader =
        new FrameReader(
            eventLoop.getAllocator(),
            offered -> wireVersion = wireVersions.negotiate(offered),
            this::handleFrame);
    this.output =
        new SendQueue(eventLoop, this::reportWritable, this::countBuffers, this::isMemoryShort);
    this.silence = new SilenceMeter(idleTimeout, identity);
    this.tickTimer = new KeepaliveTimer(eventLoop, SilenceMeter.TICK_NANOS, this::handleTick);
  }

  @Override
  public Identity getPeer() {
    return Objects.requireNonNull(peer, "the connection has not opened");
  }

  @Override
  public String getPeerSerialNumber() {
    return peerSerialNumber;
  }

  @Override
  public String getPeerHost() {
    return getSocket().getChannel().remoteAddress() instanceof InetSocketAddress address
        ? address.getAddress().getHostAddress()
        : "";
  }

  @Override
  public int getWireVersion() {
    return wireVersion;
  }

  @Override
  public void send(Message message) {
    eventLoop.checkThread();
    if (state != State.OPEN) {
      return;
    }
    leaveStandby();
    boolean added;
    try {
      added = output.addMessage(codec, message, identity.getMaxFrameBytes());
    } catch (UnsupportedValueException e) {
      // A defect of the sender, but an older peer must not be able to stop this process.
      closeOnViolation(describeError(e));
      return;
    }
    if (!added) {
      closeOnViolation(
          "%s exceeds the frame limit of %d bytes"
              .formatted(message.getClass().getSimpleName(), identity.getMaxFrameBytes()));
    } else if (output.getQueuedBytes() > MAX_QUEUED_BYTES) {
      reset("the send queue exceeds %d bytes".formatted(MAX_QUEUED_BYTES), /* timedOut= */ false);
    } else {
      countBuffers();
    }
  }

  @Override
  public boolean isWritable() {
    return state == State.OPEN && output.isWritable();
  }

  @Override
  public boolean isOverflowing() {
    return state != State.OPEN
        || output.getQueuedBytes() > OVERFLOW_FACTOR * HIGH_WATERMARK_BYTES
        || (isMemoryShort() && !output.isWritable());
  }

  @Override
  public void markRemote() {
    remote = true;
  }

  @Override
  public void prioritizeInput() {
    getSocket().setReadLimit(ReadLimits.PRIORITIZED_BYTES);
  }

  @Override
  public LinkMeter getMeter() {
    return meter;
  }

  @Override
  public int getPartialMessageBytes() {
    return reader.getPartialBytes();
  }

  @Override
  public boolean isSilent() {
    return state == State.OPEN && silence.isHalfOfTimeoutExceeded();
  }

  @Override
  public boolean isSilentFor(long durationNanos) {
    return state == State.OPEN && silence.getSilenceNanos() >= durationNanos;
  }

  @Override
  public boolean isInStandby() {
    return tickTimer.isStandby();
  }

  @Override
  public void setStandby(boolean standby) {
    standbyRequested = standby;
    if (state == State.OPEN && !standby && tickTimer.isStandby()) {
      sendKeepalive(/* standby= */ false, /* report= */ null);
    }
  }

  @Override
  public void recordWrongPeer() {
    onOpenFailure.run();
  }

  @Override
  public void close(String reason) {
    eventLoop.checkThread();
    if (state == State.OPENING) {
      // After a refusal, the peer needs this end's handshake to report the same mismatch.
      output.flush();
      abort(reason);
    } else if (state == State.OPEN) {
      reportClose(reason, /* timedOut= */ false);
      state = State.DRAINING;
      silence.restart(0);
      output.addClose(reason);
    }
  }

  @Override
  public String toString() {
    return "connection to %s at %s"
        .formatted(peer, socket == null ? "no address" : socket.getChannel().remoteAddress());
  }

  /** Takes {@code channel}, whose pipeline is empty, and registers it with the event loop. */
  NettySocket attach(
      Channel channel, @Nullable CredentialStore credentials, TlsKeyLimits keyLimits) {
    NettySocket attached = new NettySocket(eventLoop, channel, credentials != null, this);
    socket = attached;
    output.attach(attached);
    if (credentials != null) {
      tls = new TlsRenewal(eventLoop, credentials, keyLimits, attached, outbound, this);
    }
    attached.register(ReadLimits.getInitialLimitBytes(identity.role(), outbound));
    return attached;
  }

  /** {@code listener} runs before the handler learns of the failure, and so before it redials. */
  void setOpenFailureListener(Runnable listener) {
    onOpenFailure = listener;
  }

  boolean isAborted() {
    return state == State.ABORTED;
  }

  /** Closes the socket now, and drops the queued frames. */
  void abort(String reason) {
    reportClose(reason, /* timedOut= */ false);
    closeSocket(/* resets= */ false);
  }

  @Override
  public boolean isMovable() {
    return state == State.OPEN && (tls == null || !tls.isRenewing());
  }

  @Override
  public void handleMoveEnd() {
    output.requestFlush();
  }

  @Override
  public void handleDisconnect() {
    abortOnPeerFailure("connection closed by the peer");
  }

  @Override
  public void handleError(Throwable error) {
    String reason = describeError(error);
    if (state == State.OPENING) {
      reason = TlsSession.findRefusal(error).orElse(reason);
    }
    abortOnPeerFailure(reason);
  }

  private void abortOnPeerFailure(String cause) {
    String reason = cause;
    if (state == State.OPENING) {
      reason = tls == null ? cause : tls.getSession().findLocalExpiry().orElse(cause);
      logRefusal(reason);
    }
    abort(reason);
  }

  private void logRefusal(String reason) {
    refusalLog.recordRefusal(socket == null ? null : socket.getChannel().remoteAddress(), reason);
  }

  static String describeError(Throwable error) {
    String message =
        Objects.requireNonNullElse(error.getMessage(), error.getClass().getSimpleName());
    return NATIVE_CALL_PREFIX.matcher(message).replaceFirst("");
  }

  @Override
  public void handleConnect() {
    Channel channel = getSocket().getChannel();
    // Dialing an unbound local port in the ephemeral range can connect a socket to itself.
    if (Objects.equals(channel.localAddress(), channel.remoteAddress())) {
      reset("connection refused", /* timedOut= */ false);
    } else if (state == State.OPENING) {
      if (tls != null) {
        silence.restart(TlsSession.HANDSHAKE_ALLOWANCE_NANOS);
      }
      output.addControlFrame(writer -> writer.addHandshake(wireVersions, identity));
    }
  }

  @Override
  public void handleInput(ByteBuf input) {
    if (isReading()) {
      silence.recordInput(remote ? null : peer);
      getSocket().recordInput(input.readableBytes());
      meter.recordInput(input.readableBytes());
      try {
        reader.read(input);
      } catch (MalformedDataException e) {
        closeOnViolation(describeError(e));
      }
      countBuffers();
    }
  }

  @Override
  public void sendFrame(int type, byte[] body) {
    leaveStandby();
    output.addControlFrame(writer -> writer.addFrame(type, body));
  }

  @Override
  public void endSession(Runnable onWritten) {
    leaveStandby();
    output.endSession(onWritten);
  }

  @Override
  public void handleAuthentication(TlsSession session) {
    peerSerialNumber = session.getPeerSerialNumber();
    handler.handleSessionRenewal(this);
  }

  @Override
  public void runWhileOpen(Runnable step) {
    if (state == State.OPEN) {
      try {
        step.run();
      } catch (MalformedDataException e) {
        closeOnViolation(describeError(e));
      }
    }
  }

  /** The accepting end leaves standby with any frame but {@code STANDBY}. */
  private void leaveStandby() {
    if (outbound) {
      tickTimer.setStandby(false);
    }
  }

  private boolean handleFrame(int type, ByteBuf body) {
    boolean isStandby = type == WireFormat.STANDBY && state == State.OPEN && !outbound;
    if (!outbound) {
      tickTimer.setStandby(isStandby);
    }
    if (state == State.OPEN && type == WireFormat.MESSAGE) {
      handler.handleMessage(this, codec.decode(body));
    } else if (state == State.OPEN && type == WireFormat.CLOSE) {
      abort(body.toString(StandardCharsets.UTF_8));
    } else if (state == State.OPENING && type == WireFormat.HELLO) {
      handleHello(WireFormat.IDENTITY_CODEC.decode(body));
    } else if (isStandby || (state == State.OPEN && type == WireFormat.KEEPALIVE)) {
      if (measured && body.isReadable()) {
        meter.handleReport(WireFormat.readReport(body), eventLoop.getTimeNanos());
      }
    } else if (state != State.OPEN || tls == null || !tls.handleFrame(type, body)) {
      throw new MalformedDataException("unexpected frame type=" + type);
    }
    return isReading();
  }

  private void handleHello(Identity peerIdentity) {
    if (tls != null) {
      tls.getSession().authenticatePeer(peerIdentity);
      peerSerialNumber = tls.getSession().getPeerSerialNumber();
    }
    WireFormat.checkCluster(identity, peerIdentity);
    if (peerIdentity.role() != Role.CLIENT && wireVersion < WireVersions.MIN_SERVER_VERSION) {
      throw new MalformedDataException(
          WireVersions.MISMATCH
              + "%s %s has version=%d, and a server needs version=%d"
                  .formatted(
                      peerIdentity.role().formatName(),
                      peerIdentity.nodeId(),
                      wireVersion,
                      WireVersions.MIN_SERVER_VERSION));
    }
    codec = Message.CODEC.forVersion(wireVersion);
    peer = peerIdentity;
    measured = LinkMeter.isMeasured(identity.role(), peerIdentity.role());
    reader.setMaxFrameBytes(peerIdentity.getMaxFrameBytes());
    if (!outbound && !getSocket().getChannel().parent().isOpen()) {
      close("the listener has closed");
      return;
    }
    state = State.OPEN;
    if (peerIdentity.role() == Role.CLIENT) {
      bufferAccount = clientBuffers.openAccount(this, this::evictConnection);
    }
    handler.handleOpen(this);
  }

  private void countBuffers() {
    if (bufferAccount != null) {
      bufferAccount.setHeldBytes((long) output.getQueuedBytes() + reader.getAllocatedBytes());
    }
  }

  private boolean isMemoryShort() {
    return bufferAccount != null && bufferAccount.isAboveFairShare();
  }

  private void evictConnection() {
    String reason = "the buffers for clients are full, and this client holds the most";
    refusalLog.logWarning("Closing " + this + ": " + reason);
    reset(reason, /* timedOut= */ false);
  }

  private void handleTick() {
    silence.countTick(socket, peer).ifPresent(this::resetAfterTimeout);
    if (state == State.OPEN && tls != null) {
      tls.checkLimits().ifPresent(this::closeOnViolation);
    }
    boolean isIdle = output.countIdleTick() >= SilenceMeter.KEEPALIVE_TICKS;
    boolean isDue = measured ? ++tickCount % SilenceMeter.KEEPALIVE_TICKS == 0 : isIdle;
    if (isDue && state == State.OPEN) {
      boolean standby = standbyRequested && isIdle;
      sendKeepalive(
          standby, measured ? meter.createReport(eventLoop.getTimeNanos(), standby) : null);
    }
  }

  private void resetAfterTimeout(long silenceNanos) {
    // %d would load the locale data, which stalls the loop for 13 ms at the first timeout.
    reset(
        "%s for %s ms"
            .formatted(
                state == State.OPENING ? "no handshake" : "nothing received",
                TimeUnit.NANOSECONDS.toMillis(silenceNanos)),
        /* timedOut= */ true);
  }

  private void sendKeepalive(boolean standby, LinkMeter.@Nullable Report report) {
    if (outbound) {
      tickTimer.setStandby(standby);
    }
    output.addControlFrame(writer -> writer.addKeepalive(standby, report));
  }

  private void reportWritable() {
    if (state == State.OPEN) {
      handler.handleWritable(this);
    }
  }

  private void closeOnViolation(String reason) {
    if (state == State.OPEN) {
      refusalLog.logWarning("Closing " + this + ": " + reason);
    } else {
      logRefusal(reason);
    }
    close(reason);
  }

  /** Aborts with a TCP reset, so that the kernel does not deliver stale bytes much later. */
  private void reset(String reason, boolean timedOut) {
    reportClose(reason, timedOut);
    closeSocket(/* resets= */ true);
  }

  private void reportClose(String reason, boolean timedOut) {
    if (state == State.OPENING) {
      onOpenFailure.run();
    }
    if (state == State.OPEN || (state == State.OPENING && outbound)) {
      eventLoop.execute(() -> handler.handleClose(this, reason, timedOut));
    }
  }

  private void closeSocket(boolean resets) {
    boolean refusesTlsPeer = state == State.OPENING && tls != null && !outbound && !resets;
    state = State.ABORTED;
    tickTimer.cancel();
    if (bufferAccount != null) {
      bufferAccount.close();
    }
    reader.release();
    output.release();
    if (refusesTlsPeer) {
      // SslHandler writes its alert, or this end's HELLO, only after it has reported the cause.
      eventLoop.execute(() -> getSocket().close(/* resets= */ false));
    } else if (socket != null && !socket.isClosed()) {
      socket.close(resets);
    }
  }

  private boolean isReading() {
    return state == State.OPENING || state == State.OPEN;
  }

  private NettySocket getSocket() {
    return Objects.requireNonNull(socket);
  }
}
