package io.orderbus.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;

/** Passes a socket's events, in order, from the thread of that socket to the event loop. */
final class SocketHandler extends ChannelInboundHandlerAdapter {
  /** Called on the event loop. */
  interface Listener {
    void handleConnect(Channel socket);

    /** {@code input} is valid during the call. */
    void handleInput(ByteBuf input);

    void handleDisconnect();

    void handleError(Throwable error);
  }

  private final NettyEventLoop eventLoop;
  private final Listener listener;

  /** Reading pauses while the event loop has not handled this much input. */
  private volatile int maxPendingBytes;

  private final AtomicInteger pendingBytes = new AtomicInteger();

  /** The input since the socket last became readable. Confined to the socket's thread. */
  private int iterationBytes;

  SocketHandler(NettyEventLoop eventLoop, Listener listener) {
    this.eventLoop = eventLoop;
    this.listener = listener;
  }

  /**
   * Sets how much one iteration reads from {@code channel}. Netty reads again only after a read has
   * filled its buffer.
   */
  void setReadLimit(Channel channel, int limitBytes) {
    maxPendingBytes = limitBytes;
    MaxMessagesRecvByteBufAllocator allocator = channel.config().getRecvByteBufAllocator();
    allocator.maxMessagesPerRead(limitBytes / SocketBuffers.CAPACITY_BYTES);
    if (!channel.config().isAutoRead()) {
      eventLoop.getSocketLoop().execute(() -> updateReading(channel));
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    eventLoop.runOnLoop(() -> listener.handleConnect(context.channel()));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    ByteBuf input = (ByteBuf) bytes;
    iterationBytes += input.readableBytes();
    try {
      if (eventLoop.isLoopThread()) {
        eventLoop.runTask(() -> listener.handleInput(input));
      } else {
        // A copy, because the input occupies a whole shared buffer.
        submitInput(
            context.channel(),
            eventLoop.getAllocator().directBuffer(input.readableBytes()).writeBytes(input));
      }
    } finally {
      input.release();
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    // With TLS, a read at the limit yields less: records have headers, and the last is incomplete.
    if (context.channel().parent() != null && iterationBytes >= maxPendingBytes / 8 * 7) {
      eventLoop.recordUnreadRequests();
    }
    iterationBytes = 0;
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    eventLoop.runOnLoop(listener::handleDisconnect);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    if (error instanceof IOException || TlsSession.isConnectionError(error)) {
      eventLoop.runOnLoop(() -> listener.handleError(error));
    } else {
      eventLoop.runOnLoop(() -> eventLoop.fail(error));
    }
  }

  private void submitInput(Channel channel, ByteBuf input) {
    int length = input.readableBytes();
    if (pendingBytes.addAndGet(length) >= maxPendingBytes) {
      updateReading(channel);
    }
    eventLoop.runOnLoop(
        () -> {
          eventLoop.runTask(() -> listener.handleInput(input));
          input.release();
          int remainingBytes = pendingBytes.addAndGet(-length);
          if (remainingBytes < maxPendingBytes && remainingBytes + length >= maxPendingBytes) {
            eventLoop.getSocketLoop().execute(() -> updateReading(channel));
          }
        });
  }

  private void updateReading(Channel channel) {
    if (channel.isActive()) {
      channel.config().setAutoRead(pendingBytes.get() < maxPendingBytes);
    }
  }
}
