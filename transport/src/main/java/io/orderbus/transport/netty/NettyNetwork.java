package io.orderbus.transport.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.WireVersions;
import io.orderbus.transport.AdaptiveTimeout;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.ClientMemoryBudget;
import io.orderbus.transport.Connection;
import io.orderbus.transport.ConnectionHandler;
import io.orderbus.transport.Identity;
import io.orderbus.transport.Network;
import io.orderbus.transport.tls.CredentialStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates the TCP sockets of one identity, and gives each to a {@link NettyConnection}. */
final class NettyNetwork implements Network {
  private static final Logger LOG = LoggerFactory.getLogger(NettyNetwork.class);
  private static final long ACCEPT_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final NettyEventLoop eventLoop;
  private final SocketDriver driver;
  private final HostResolver resolver;
  private final WireVersions wireVersions;
  private final Identity identity;
  private final @Nullable CredentialStore credentials;
  private final TlsKeyLimits keyLimits;
  private final RefusalLog refusalLog;
  private final ClientMemoryBudget clientBuffers;
  private final AdaptiveTimeout idleTimeout;

  NettyNetwork(
      NettyEventLoop eventLoop,
      SocketDriver driver,
      HostResolver resolver,
      WireVersions wireVersions,
      Identity identity,
      @Nullable CredentialStore credentials,
      TlsKeyLimits keyLimits,
      long idleTimeoutNanos) {
    if (idleTimeoutNanos < 2 * KEEPALIVE_INTERVAL_NANOS) {
      throw new IllegalArgumentException(
          "idleTimeoutNanos=%d is below the minimum of %d"
              .formatted(idleTimeoutNanos, 2 * KEEPALIVE_INTERVAL_NANOS));
    }
    this.eventLoop = eventLoop;
    this.driver = driver;
    this.resolver = resolver;
    this.wireVersions = wireVersions;
    this.identity = identity;
    this.credentials = credentials;
    this.keyLimits = keyLimits;
    this.refusalLog = new RefusalLog(eventLoop);
    this.clientBuffers = new ClientMemoryBudget(eventLoop.getSocketLimits().clientBufferBytes());
    this.idleTimeout = new AdaptiveTimeout(idleTimeoutNanos, eventLoop::getTimeNanos);
    WireFormat.warmUp(identity);
  }

  @Override
  public Connection connect(Address address, ConnectionHandler handler) {
    eventLoop.checkThread();
    NettyConnection connection = createConnection(handler, /* outbound= */ true);
    resolver.resolve(address, resolved -> connectSocket(connection, resolved));
    return connection;
  }

  @Override
  public void listAddresses(Address address, Consumer<List<Address>> callback) {
    eventLoop.checkThread();
    resolver.listAddresses(address, callback);
  }

  @Override
  public Cancellable listen(Address address, ConnectionHandler handler) {
    InetSocketAddress resolved = new InetSocketAddress(address.host(), address.port());
    if (resolved.isUnresolved()) {
      throw createListenError(address, new IOException("unknown host"));
    }
    Channel channel = driver.createServerChannel();
    channel.config().setOption(ChannelOption.SO_REUSEADDR, true);
    channel.config().setRecvByteBufAllocator(new AcceptQueue.AcceptLimit());
    channel.pipeline().addLast(new Acceptor(handler));
    // On the loop's thread, both operations are complete when they return.
    eventLoop.register(channel).syncUninterruptibly();
    ChannelFuture bind = channel.bind(resolved).awaitUninterruptibly();
    if (!bind.isSuccess()) {
      channel.close();
      throw createListenError(address, bind.cause());
    }
    return channel::close;
  }

  @Override
  public List<String> listVersionMismatches() {
    return refusalLog.listVersionMismatches();
  }

  @Override
  public WireVersions getWireVersions() {
    return wireVersions;
  }

  @Override
  public long getSentBytes() {
    return eventLoop.getOutputBytes();
  }

  @Override
  public double getTimeoutFactor() {
    return idleTimeout.getFactor();
  }

  private NettyConnection createConnection(ConnectionHandler handler, boolean outbound) {
    return new NettyConnection(
        eventLoop,
        wireVersions,
        identity,
        refusalLog,
        clientBuffers,
        idleTimeout,
        handler,
        outbound);
  }

  private void connectSocket(NettyConnection connection, InetSocketAddress address) {
    if (connection.isAborted()) {
      return;
    }
    if (address.isUnresolved()) {
      connection.abort("unknown host " + address.getHostString());
      return;
    }
    try {
      Channel channel = driver.createChannel();
      NettySocket socket = attachSocket(connection, channel);
      connection.setOpenFailureListener(() -> resolver.recordFailure(address));
      channel.connect(address).addListener(socket::reportFailure);
    } catch (ChannelException e) {
      connection.abort("cannot create a socket: " + NettyConnection.describeError(e));
    }
  }

  private NettySocket attachSocket(NettyConnection connection, Channel channel) {
    channel.config().setConnectTimeoutMillis(0); // The connection's idle timeout applies.
    channel.config().setOption(ChannelOption.TCP_NODELAY, true);
    eventLoop.getSocketLimits().configureChannel(channel.config());
    return connection.attach(channel, credentials, keyLimits);
  }

  private static UncheckedIOException createListenError(Address address, Throwable cause) {
    return new UncheckedIOException(
        "cannot listen on %s: %s".formatted(address, NettyConnection.describeError(cause)),
        cause instanceof IOException ioException ? ioException : new IOException(cause));
  }

  private final class Acceptor extends ChannelInboundHandlerAdapter {
    private final ConnectionHandler handler;
    private final AcceptQueue queue = new AcceptQueue(eventLoop, this::startConnection);

    Acceptor(ConnectionHandler handler) {
      this.handler = handler;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
      queue.addChannel((Channel) accepted);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      queue.closeChannels();
    }

    private void startConnection(Channel channel) {
      NettyConnection connection = createConnection(handler, /* outbound= */ false);
      try {
        attachSocket(connection, channel);
      } catch (ChannelException e) {
        // The peer reset the socket before its options were set.
        connection.abort(NettyConnection.describeError(e));
        channel.unsafe().closeForcibly();
      }
    }

    /** Pauses accepting: an error such as EMFILE would otherwise repeat in every iteration. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
      Channel channel = context.channel();
      LOG.warn("Cannot accept on {}: {}", channel.localAddress(), error.toString());
      channel.config().setAutoRead(false);
      eventLoop.schedule(ACCEPT_RETRY_DELAY_NANOS, () -> channel.config().setAutoRead(true));
    }
  }
}
