package io.orderbus.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.util.concurrent.Future;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.WireVersions;
import io.orderbus.protocol.codec.Codec;
import io.orderbus.protocol.codec.UnsupportedValueException;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.AdaptiveTimeout;
import io.orderbus.transport.Connection;
import io.orderbus.transport.ConnectionHandler;
import io.orderbus.transport.Identity;
import io.orderbus.transport.KeepaliveTimer;
import io.orderbus.transport.Network;
import io.orderbus.transport.ReadLimits;
import io.orderbus.transport.tls.CredentialStore;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The life cycle of one TCP connection: handshake, keepalives, backpressure and closing. */
final class NettyConnection implements Connection, SocketHandler.Listener, TlsRenewal.Host {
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

  // Silence is counted in timer ticks, so a pause of this process counts as one tick at most.
  private static final long TICK_NANOS = Network.KEEPALIVE_INTERVAL_NANOS * 2 / 5;
  private static final int KEEPALIVE_TICKS = 2;

  /** About one TCP super-packet. This much is written at once, while it is in the CPU cache. */
  private static final int FULL_WRITE_BYTES = 60 << 10;

  private final NettyEventLoop eventLoop;
  private final WireVersions wireVersions;
  private final Identity identity;
  private final RefusalLog refusalLog;
  private final AdaptiveTimeout idleTimeout;
  private final ConnectionHandler handler;
  private final boolean outbound;
  private final FrameReader reader;
  private final FrameWriter writer;
  private final KeepaliveTimer tickTimer;
  private final SocketHandler socketHandler;
  private final Runnable flushTask = this::flush;

  private Runnable onOpenFailure = () -> {};
  private State state = State.OPENING;
  private @Nullable Channel channel;
  private @Nullable TlsRenewal tls;
  private @Nullable Identity peer;
  private int wireVersion;
  private Codec<Message> codec = Message.CODEC;
  private int ticksSinceRead;
  private int ticksSinceWrite;
  private boolean standbyRequested;
  private boolean hasSentSinceTick;
  private boolean flushRequested;
  private boolean writableEventPending;

  /** Set while the next write must end the TLS session. Runs after that write. */
  private @Nullable Runnable onSessionEnd;

  /** Whether the socket thread may have input that it has not read yet. */
  private boolean socketPollPending;

  /** The size of the write that the socket has not fully accepted. Later frames wait for it. */
  private int inFlightBytes;

  /** Written in this iteration. It counts as queued, so that a bulk sender yields the loop. */
  private long iterationBytes;

  NettyConnection(
      NettyEventLoop eventLoop,
      WireVersions wireVersions,
      Identity identity,
      RefusalLog refusalLog,
      AdaptiveTimeout idleTimeout,
      ConnectionHandler handler,
      boolean outbound) {
    this.eventLoop = eventLoop;
    this.wireVersions = wireVersions;
    this.identity = identity;
    this.refusalLog = refusalLog;
    this.idleTimeout = idleTimeout;
    this.handler = handler;
    this.outbound = outbound;
    this.reader =
        new FrameReader(
            eventLoop.getAllocator(),
            offered -> wireVersion = wireVersions.negotiate(offered),
            this::handleFrame);
    this.writer = new FrameWriter(eventLoop.getAllocator());
    this.socketHandler = new SocketHandler(eventLoop, this);
    this.tickTimer = new KeepaliveTimer(eventLoop, TICK_NANOS, this::handleTick);
  }

  @Override
  public Identity getPeer() {
    return Objects.requireNonNull(peer, "the connection has not opened");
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
      added = writer.addMessage(codec, message, identity.getMaxFrameBytes());
    } catch (UnsupportedValueException e) {
      // A defect of the sender, but an older peer must not be able to stop this process.
      closeOnViolation(describeError(e));
      return;
    }
    if (!added) {
      closeOnViolation(
          "%s exceeds the frame limit of %d bytes"
              .formatted(message.getClass().getSimpleName(), identity.getMaxFrameBytes()));
    } else if (getQueuedBytes() > MAX_QUEUED_BYTES) {
      reset("the send queue exceeds %d bytes".formatted(MAX_QUEUED_BYTES), /* timedOut= */ false);
    } else {
      hasSentSinceTick = true;
      if (writer.getQueuedBytes() >= FULL_WRITE_BYTES) {
        writeFrames();
      }
      writableEventPending |= !isWritable();
      requestFlush();
    }
  }

  @Override
  public boolean isWritable() {
    return state == State.OPEN
        && Math.max(inFlightBytes, iterationBytes) + writer.getQueuedBytes()
            <= eventLoop.getSocketLimits().highWatermarkBytes();
  }

  @Override
  public boolean isOverflowing() {
    return state != State.OPEN || getQueuedBytes() > OVERFLOW_FACTOR * HIGH_WATERMARK_BYTES;
  }

  @Override
  public void prioritizeInput() {
    socketHandler.setReadLimit(getChannel(), ReadLimits.PRIORITIZED_BYTES);
  }

  @Override
  public int getPartialMessageBytes() {
    return reader.getPartialBytes();
  }

  @Override
  public boolean isSilent() {
    return state == State.OPEN && idleTimeout.isHalfExceededBy((ticksSinceRead - 1) * TICK_NANOS);
  }

  @Override
  public boolean isSilentFor(long durationNanos) {
    return state == State.OPEN && (ticksSinceRead - 1) * TICK_NANOS >= durationNanos;
  }

  @Override
  public void setStandby(boolean standby) {
    standbyRequested = standby;
    if (state == State.OPEN && !standby && tickTimer.isStandby()) {
      sendKeepalive();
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
      flush();
      abort(reason);
    } else if (state == State.OPEN) {
      reportClose(reason, /* timedOut= */ false);
      state = State.DRAINING;
      ticksSinceRead = 0;
      writer.addClose(reason);
      requestFlush();
    }
  }

  @Override
  public String toString() {
    return "connection to %s at %s"
        .formatted(peer, channel == null ? "no address" : channel.remoteAddress());
  }

  void attach(Channel socket, @Nullable CredentialStore credentials, TlsKeyLimits keyLimits) {
    channel = socket;
    if (credentials != null) {
      tls = new TlsRenewal(eventLoop, credentials, keyLimits, socket, outbound, this);
    }
    socket.pipeline().addLast(socketHandler);
    socketHandler.setReadLimit(socket, ReadLimits.getInitialLimitBytes(identity.role(), outbound));
  }

  NettyEventLoop getSocketLoop() {
    return outbound ? eventLoop.getSocketLoop() : eventLoop;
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

  void abortOnFailure(Future<?> operation) {
    if (!operation.isSuccess()) {
      eventLoop.runOnLoop(() -> handleError(operation.cause()));
    }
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
    refusalLog.recordRefusal(channel == null ? null : channel.remoteAddress(), reason);
  }

  static String describeError(Throwable error) {
    String message =
        Objects.requireNonNullElse(error.getMessage(), error.getClass().getSimpleName());
    return NATIVE_CALL_PREFIX.matcher(message).replaceFirst("");
  }

  @Override
  public void handleConnect(Channel socket) {
    // Dialing an unbound local port in the ephemeral range can connect a socket to itself.
    if (Objects.equals(socket.localAddress(), socket.remoteAddress())) {
      reset("connection refused", /* timedOut= */ false);
    } else if (state == State.OPENING) {
      if (tls != null) {
        ticksSinceRead = (int) -(TlsSession.HANDSHAKE_ALLOWANCE_NANOS / TICK_NANOS);
      }
      writer.addHandshake(wireVersions, identity);
      requestFlush();
    }
  }

  @Override
  public void handleInput(ByteBuf input) {
    if (isReading()) {
      if (peer != null && ticksSinceRead > KEEPALIVE_TICKS) {
        idleTimeout.recordSilence(peer, ticksSinceRead * TICK_NANOS);
      }
      ticksSinceRead = 0;
      eventLoop.recordInput(input.readableBytes());
      try {
        reader.read(input);
      } catch (MalformedDataException e) {
        closeOnViolation(describeError(e));
      }
    }
  }

  @Override
  public void sendFrame(int type, byte[] body) {
    leaveStandby();
    writer.addFrame(type, body);
    requestFlush();
  }

  @Override
  public void endSession(Runnable onWritten) {
    leaveStandby();
    onSessionEnd = onWritten;
    requestFlush();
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
    boolean isStandby =
        type == WireFormat.STANDBY
            && state == State.OPEN
            && !outbound
            && getPeer().role() != Role.CLIENT;
    if (!outbound) {
      tickTimer.setStandby(isStandby);
    }
    if (state == State.OPEN && type == WireFormat.MESSAGE) {
      handler.handleMessage(this, codec.decode(body));
    } else if (state == State.OPEN && type == WireFormat.CLOSE) {
      abort(body.toString(StandardCharsets.UTF_8));
    } else if (state == State.OPENING && type == WireFormat.HELLO) {
      handleHello(WireFormat.IDENTITY_CODEC.decode(body));
    } else if (state != State.OPEN
        || !(type == WireFormat.KEEPALIVE
            || isStandby
            || (tls != null && tls.handleFrame(type, body)))) {
      throw new MalformedDataException("unexpected frame type=" + type);
    }
    return isReading();
  }

  private void handleHello(Identity peerIdentity) {
    if (tls != null) {
      tls.getSession().authenticatePeer(peerIdentity);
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
    reader.setMaxFrameBytes(peerIdentity.getMaxFrameBytes());
    if (!outbound && !getChannel().parent().isOpen()) {
      close("the listener has closed");
      return;
    }
    state = State.OPEN;
    handler.handleOpen(this);
  }

  private void handleTick() {
    if (!hasSentSinceTick) {
      writer.releaseSpareBuffer();
    }
    hasSentSinceTick = false;
    if (socketPollPending) {
      return;
    }
    // The first tick comes at any time after the read, so it does not count.
    long silenceNanos = ticksSinceRead++ * TICK_NANOS;
    if (outbound && ticksSinceRead > KEEPALIVE_TICKS) {
      // Like a pause of this loop, one of the socket thread is no silence of the peer.
      socketPollPending = true;
      eventLoop.runAfterSocketInput(() -> socketPollPending = false);
    }
    boolean connected = channel != null && channel.isActive();
    if (idleTimeout.isExceededBy(silenceNanos, connected, identity, peer)) {
      // %d would load the locale data, which stalls the loop for 13 ms at the first timeout.
      reset(
          "%s for %s ms"
              .formatted(
                  state == State.OPENING ? "no handshake" : "nothing received",
                  TimeUnit.NANOSECONDS.toMillis(silenceNanos)),
          /* timedOut= */ true);
    } else if (state == State.OPEN && tls != null) {
      tls.checkLimits().ifPresent(this::closeOnViolation);
    }
    if (state == State.OPEN && ++ticksSinceWrite >= KEEPALIVE_TICKS && getQueuedBytes() == 0) {
      sendKeepalive();
    }
  }

  private void sendKeepalive() {
    if (outbound) {
      tickTimer.setStandby(standbyRequested);
    }
    writer.addKeepalive(standbyRequested);
    requestFlush();
  }

  private void requestFlush() {
    if (!flushRequested) {
      flushRequested = true;
      eventLoop.deferFlush(flushTask);
    }
  }

  private void flush() {
    flushRequested = false;
    writeFrames();
    iterationBytes = 0;
    requestWritableEvent();
  }

  private void writeFrames() {
    if (inFlightBytes == 0 && hasOutput()) {
      Runnable onWritten = state == State.OPEN ? onSessionEnd : null;
      onSessionEnd = null;
      if (onWritten != null) {
        writer.addFrame(WireFormat.SESSION_END, new byte[0]);
      }
      ticksSinceWrite = 0;
      inFlightBytes = writer.getQueuedBytes();
      iterationBytes += inFlightBytes;
      writer
          .writeTo(getChannel())
          .addListener(write -> eventLoop.runOnLoop(() -> handleWriteCompletion(write, onWritten)));
    }
  }

  private boolean hasOutput() {
    return writer.getQueuedBytes() > 0 || (onSessionEnd != null && state == State.OPEN);
  }

  private void handleWriteCompletion(Future<?> write, @Nullable Runnable onWritten) {
    if (write.isSuccess()) {
      eventLoop.recordOutput(inFlightBytes);
      if (onWritten != null && getChannel().isActive()) {
        onWritten.run();
      }
    }
    inFlightBytes = 0;
    abortOnFailure(write);
    if (hasOutput()) {
      requestFlush();
    }
    requestWritableEvent();
  }

  private void requestWritableEvent() {
    if (writableEventPending) {
      // In the next iteration, so that a bulk sender with a fast peer does not starve input.
      eventLoop.execute(this::reportWritable);
    }
  }

  private void reportWritable() {
    if (writableEventPending && isWritable()) {
      writableEventPending = false;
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
    reader.release();
    writer.release();
    Channel socket = channel;
    if (socket != null) {
      Runnable close = () -> closeChannel(socket, resets);
      if (refusesTlsPeer) {
        // SslHandler writes its alert, or this end's HELLO, only after it has reported the cause.
        eventLoop.execute(close);
      } else if (getSocketLoop().isLoopThread()) {
        close.run();
      } else {
        // The earlier writes are in Netty's own queue, so the close goes there too.
        getSocketLoop().execute(() -> socket.eventLoop().execute(close));
      }
    }
  }

  private static void closeChannel(Channel socket, boolean resets) {
    if (resets && socket.isActive()) {
      socket.config().setOption(ChannelOption.SO_LINGER, 0);
    }
    if (socket.isOpen()) {
      // Bypasses TLS, whose close would wait for the socket to take its own close notification.
      ChannelHandlerContext first = socket.pipeline().firstContext();
      (first == null ? socket : first).close();
    }
  }

  private boolean isReading() {
    return state == State.OPENING || state == State.OPEN;
  }

  private int getQueuedBytes() {
    return inFlightBytes + writer.getQueuedBytes();
  }

  private Channel getChannel() {
    return Objects.requireNonNull(channel);
  }
}
