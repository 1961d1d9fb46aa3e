package io.orderbus.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslClosedEngineException;
import io.netty.handler.ssl.SslHandler;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.Connection;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.Identity;
import io.orderbus.transport.tls.CredentialStore;
import io.orderbus.transport.tls.Credentials;
import io.orderbus.transport.tls.IdentityUri;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;

/** One TLS session of a {@link NettyConnection}, and the checks of its peer. */
final class TlsSession {
  /** Added to the first idle timeout: the first handshake of a JVM runs in its interpreter. */
  static final long HANDSHAKE_ALLOWANCE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A node's connections close at different times, which is not a failure of the node. */
  private static final long MAX_RECHECK_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /**
   * The connections of a certificate that has been renewed close at random times within this period
   * before it expires. Otherwise all connections of a cluster could close at once.
   */
  private static final Duration MAX_RENEWAL_PERIOD = Duration.ofHours(1);

  /** Encryption pauses while the socket has not accepted this much of its output. */
  private static final int MAX_ENCRYPTED_BYTES = 512 << 10;

  private final EventLoop eventLoop;
  private final CredentialStore store;
  private final boolean outbound;
  private final SslHandler handler;
  private final long recheckDelayNanos;
  private Credentials checkedCredentials;
  private long lastUnchangedNanos;

  // Expiry is measured by the monotonic clock from this time on, so a jump of the wall clock
  // neither closes a connection nor extends it.
  private final Instant startTime = Instant.now();
  private final long startNanos;

  private final Credentials localCredentials;
  private final Instant renewalTime;
  private Instant peerExpiry = Instant.MAX;

  TlsSession(EventLoop eventLoop, CredentialStore store, boolean outbound) {
    this.eventLoop = eventLoop;
    this.store = store;
    this.outbound = outbound;
    Credentials credentials = store.getCredentials();
    checkedCredentials = credentials;
    lastUnchangedNanos = eventLoop.getTimeNanos();
    recheckDelayNanos = eventLoop.getRandom().nextLong(MAX_RECHECK_DELAY_NANOS);
    startNanos = eventLoop.getTimeNanos();
    localCredentials = credentials;
    Instant localExpiry = credentials.getExpiry();
    long renewalPeriodMillis =
        Math.min(
            MAX_RENEWAL_PERIOD.toMillis(), Duration.between(startTime, localExpiry).toMillis() / 4);
    renewalTime =
        localExpiry.minusMillis((long) (eventLoop.getRandom().nextDouble() * renewalPeriodMillis));
    handler =
        credentials
            .getNettyContext(outbound)
            .newHandler(eventLoop.getAllocator(), store.getHandshakeExecutor());
    handler.setHandshakeTimeoutMillis(0); // The connection's timeout applies.
    // The frames are already in large buffers. By default, SslHandler allocates for each 16 KiB of
    // them, and makes a system call for each 64 KiB.
    handler.setWrapDataSize(0);
  }

  /** Prepares the empty pipeline of {@code channel} for its first session. */
  static void configureChannel(Channel channel, boolean outbound) {
    channel.config().setWriteBufferHighWaterMark(MAX_ENCRYPTED_BYTES);
    if (!outbound) {
      channel.pipeline().addLast(new PlaintextRefuser());
    }
  }

  SslHandler getHandler() {
    return handler;
  }

  /** Returns whether the TLS layer raised {@code error} because of its input or its load. */
  static boolean isConnectionError(Throwable error) {
    return error instanceof DecoderException || error instanceof RejectedExecutionException;
  }

  /** Returns the close reason for an error during the handshake, if one end refused the other. */
  static Optional<String> findRefusal(Throwable error) {
    Throwable failure = error instanceof DecoderException ? error.getCause() : error;
    if (!(failure instanceof SSLException) || failure instanceof SslClosedEngineException) {
      return Optional.empty();
    }
    // SslHandler wraps the failure of a socket write, as after a reset.
    if (failure.getCause() instanceof IOException wrapped && !(wrapped instanceof SSLException)) {
      return Optional.empty();
    }
    // The message of this exception quotes the input.
    if (failure instanceof NotSslRecordException) {
      return Optional.of(Connection.AUTHENTICATION_FAILED + "the peer does not use TLS");
    }
    String cause = NettyConnection.describeError(failure);
    for (Throwable inner = failure; inner != null; inner = inner.getCause()) {
      if (inner instanceof CertificateException) {
        cause = "the peer's certificate is not trusted: " + NettyConnection.describeError(inner);
        break;
      }
    }
    return Optional.of(Connection.AUTHENTICATION_FAILED + cause);
  }

  /**
   * Returns the close reason for a failed handshake if this end's certificate has expired. The
   * peer's refusal can arrive as a close without a cause.
   */
  Optional<String> findLocalExpiry() {
    Instant expiry = localCredentials.getExpiry();
    return startTime.isAfter(expiry)
        ? Optional.of(
            Connection.AUTHENTICATION_FAILED + "the local certificate expired at " + expiry)
        : Optional.empty();
  }

  /**
   * Checks that the peer's certificate proves the identity in its {@code HELLO}.
   *
   * @throws MalformedDataException if it does not, or if this end may not connect to such a peer
   */
  void authenticatePeer(Identity claimed) {
    Credentials credentials = store.getCredentials();
    Identity certified;
    try {
      certified = credentials.identifyPeer(handler.engine().getSession());
    } catch (CertificateException e) {
      throw new MalformedDataException(Connection.AUTHENTICATION_FAILED + e.getMessage(), e);
    }
    peerExpiry = credentials.getPeerExpiry(handler.engine().getSession());
    String uri = IdentityUri.format(certified);
    if (!certified.equals(claimed)) {
      throw new MalformedDataException(
          Connection.AUTHENTICATION_FAILED
              + "the peer's HELLO differs from its certificate, "
              + uri);
    }
    boolean needsBroker = credentials.getIdentity().role() == Role.CLIENT;
    if (outbound
        && (needsBroker ? certified.role() != Role.BROKER : certified.role() == Role.CLIENT)) {
      throw new MalformedDataException(
          Connection.AUTHENTICATION_FAILED
              + uri
              + " is not a "
              + (needsBroker ? "broker" : "node"));
    }
  }

  String getPeerSerialNumber() {
    return Credentials.getPeerSerialNumber(handler.engine().getSession());
  }

  /** Returns why the open connection must close now, if it must. Called periodically. */
  Optional<String> findCloseReason() {
    Credentials credentials = store.getCredentials();
    long nowNanos = eventLoop.getTimeNanos();
    if (!recheckAuthorities(credentials, nowNanos)) {
      return Optional.of("the peer's certificate is no longer trusted");
    }
    Instant now = startTime.plusNanos(nowNanos - startNanos);
    if (now.isAfter(peerExpiry)) {
      return Optional.of("the peer's certificate expired at " + peerExpiry);
    }
    if (now.isAfter(renewalTime) && credentials.getExpiry().isAfter(localCredentials.getExpiry())) {
      return Optional.of("the connection's certificate expires soon, and has been renewed");
    }
    return Optional.empty();
  }

  /** Returns false some time after the peer's authority has left the trusted ones. */
  private boolean recheckAuthorities(Credentials credentials, long nowNanos) {
    if (credentials.equals(checkedCredentials)
        || credentials.getAuthorities().containsAll(checkedCredentials.getAuthorities())) {
      checkedCredentials = credentials;
      lastUnchangedNanos = nowNanos;
    } else if (nowNanos - lastUnchangedNanos > recheckDelayNanos) {
      checkedCredentials = credentials;
      peerExpiry = credentials.getPeerExpiry(handler.engine().getSession());
      return credentials.trustsPeer(handler.engine().getSession());
    }
    return true;
  }

  /** Tells a peer that starts with the plaintext preamble why it is refused. */
  private static final class PlaintextRefuser extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      ByteBuf input = (ByteBuf) bytes;
      if (input.getByte(input.readerIndex()) == WireFormat.MAGIC >>> 24) {
        input.release();
        context
            .writeAndFlush(Unpooled.copyInt(WireFormat.TLS_REQUIRED_MAGIC, 0))
            .addListener(ChannelFutureListener.CLOSE);
      } else {
        context.pipeline().remove(this);
        context.fireChannelRead(input);
      }
    }
  }
}
