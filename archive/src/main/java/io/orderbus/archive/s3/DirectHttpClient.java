package io.orderbus.archive.s3;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.AttributeKey;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.SdkHttpRequest;

/**
 * Sends requests to one endpoint, and passes their direct buffers to the socket without a copy. The
 * SDK's own clients copy each byte to the heap and back. Thread-safe. See journal/upload-cost.md.
 */
final class DirectHttpClient implements AutoCloseable {
  /**
   * A connection takes no request after this age. So it follows DNS, its TLS key stays far below
   * the limit of AES-GCM, and it is never idle for as long as servers and firewalls allow.
   */
  private static final Duration MAX_CONNECTION_AGE = Duration.ofSeconds(20);

  private static final AttributeKey<Boolean> IS_EXPIRED = AttributeKey.valueOf("s3-is-expired");
  private static final int PAGE_BYTES = 8 << 10;

  /** A chunk of 2 MiB holds the ciphertext of several concurrent uploads. */
  private static final int CHUNK_ORDER = 8;

  private final EventLoopGroup thread =
      new MultiThreadIoEventLoopGroup(
          1, Thread.ofPlatform().name("s3-write").daemon().factory(), NioIoHandler.newFactory());

  /** The most recently used comes first, so that surplus connections expire. */
  private final Deque<Channel> idleChannels = new ConcurrentLinkedDeque<>();

  private final Bootstrap bootstrap;
  private @Nullable SslContext sslContext;

  DirectHttpClient(Duration connectTimeout) {
    // An allocator of its own, so that the event loop never waits for this thread's lock.
    var allocator =
        new PooledByteBufAllocator(
            /* preferDirect= */ true,
            /* nHeapArena= */ 1,
            /* nDirectArena= */ 1,
            PAGE_BYTES,
            CHUNK_ORDER,
            /* smallCacheSize= */ 0,
            /* normalCacheSize= */ 0,
            /* useCacheForAllThreads= */ false);
    this.bootstrap =
        new Bootstrap()
            .group(thread)
            .channel(NioSocketChannel.class)
            .option(ChannelOption.ALLOCATOR, allocator)
            // A server can refuse a request and close the connection before it has read the body.
            .option(ChannelOption.AUTO_CLOSE, false)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, (int) connectTimeout.toMillis());
  }

  /** Blocks until the response has arrived. An interruption closes the connection. */
  WriteResponse sendRequest(SdkHttpRequest request, ByteBuf content, Runnable onProgress)
      throws IOException, InterruptedException {
    Channel channel = acquireChannel(request);
    var exchange = new DirectExchange(request, content, onProgress, this::releaseChannel);
    channel.eventLoop().execute(() -> exchange.sendRequest(channel));
    CompletableFuture<WriteResponse> result = exchange.getResult();
    try {
      return result.get();
    } catch (ExecutionException e) {
      // BoringSSL names the reason of a failed handshake only in the cause.
      Throwable failure = Objects.requireNonNull(e.getCause());
      throw new IOException(
          failure + (failure.getCause() == null ? "" : ": " + failure.getCause().getMessage()),
          failure);
    } finally {
      if (result.cancel(/* mayInterruptIfRunning= */ false)) {
        channel.close();
      }
    }
  }

  @Override
  public void close() {
    thread.shutdownGracefully(/* quietPeriod= */ 0, /* timeout= */ 0, TimeUnit.SECONDS);
  }

  private Channel acquireChannel(SdkHttpRequest request) throws IOException, InterruptedException {
    for (Channel idle = idleChannels.poll(); idle != null; idle = idleChannels.poll()) {
      if (idle.isActive()) {
        return idle;
      }
    }
    SslContext tls = request.protocol().equals("https") ? getSslContext() : null;
    IOException failure = new IOException("no address for host=" + request.host());
    // The lookup blocks, so it runs on the caller's thread.
    for (InetAddress address : InetAddress.getAllByName(request.host())) {
      ChannelFuture connection =
          bootstrap
              .clone()
              .handler(createInitializer(request, tls))
              .connect(address, request.port());
      try {
        if (connection.await().isSuccess()) {
          return connection.channel();
        }
      } catch (InterruptedException e) {
        connection.channel().close();
        throw e;
      }
      failure = new IOException(connection.cause().getMessage(), connection.cause());
    }
    throw failure;
  }

  /** It trusts the JDK's default authorities, as the SDK does. */
  private synchronized SslContext getSslContext() throws IOException {
    if (sslContext == null) {
      sslContext = SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS").build();
    }
    return sslContext;
  }

  private ChannelInitializer<Channel> createInitializer(
      SdkHttpRequest request, @Nullable SslContext tls) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        if (tls != null) {
          channel
              .pipeline()
              .addLast(tls.newHandler(channel.alloc(), request.host(), request.port()));
        }
        channel
            .pipeline()
            .addLast(
                new HttpClientCodec(),
                new HttpObjectAggregator(WriteResponse.MAX_BODY_BYTES),
                new IdleConnectionHandler());
        var expiry =
            channel
                .eventLoop()
                .schedule(
                    () -> expireChannel(channel),
                    MAX_CONNECTION_AGE.toNanos(),
                    TimeUnit.NANOSECONDS);
        channel.closeFuture().addListener(_ -> expiry.cancel(/* mayInterruptIfRunning= */ false));
      }
    };
  }

  private void expireChannel(Channel channel) {
    channel.attr(IS_EXPIRED).set(true);
    if (idleChannels.remove(channel)) {
      channel.close();
    }
  }

  private void releaseChannel(Channel channel) {
    if (channel.hasAttr(IS_EXPIRED)) {
      channel.close();
    } else {
      idleChannels.push(channel);
    }
  }

  /** Closes a connection that fails, or gets a response, while it has no request. */
  private static final class IdleConnectionHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (isIdle(context)) {
        ReferenceCountUtil.release(message);
        context.close();
      } else {
        context.fireChannelRead(message);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (isIdle(context)) {
        context.close();
      } else {
        context.fireExceptionCaught(cause);
      }
    }

    private static boolean isIdle(ChannelHandlerContext context) {
      return context.pipeline().get(DirectExchange.class) == null;
    }
  }
}
