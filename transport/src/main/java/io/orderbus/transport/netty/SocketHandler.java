package io.orderbus.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.orderbus.transport.ReadLimits;
import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Passes a socket's input and events, in order, from the thread of that socket to the event loop.
 * An iteration of the loop takes at most the read limit, whichever thread has read it.
 */
final class SocketHandler extends ChannelInboundHandlerAdapter {
  /** Called on the event loop. */
  interface Listener {
    void handleConnect();

    /** {@code input} is valid during the call. */
    void handleInput(ByteBuf input);

    void handleDisconnect();

    void handleError(Throwable error);
  }

  /**
   * Another thread reads until this much waits for the loop, or twice the read limit if that is
   * more. Its iterations can be far longer than the loop's, so one read limit in each is too
   * little.
   */
  private static final int MIN_READ_AHEAD_BYTES = 2 << 20;

  private final NettyEventLoop eventLoop;
  private final Channel channel;
  private final Executor socketExecutor;
  private final Listener listener;
  private final Runnable drainTask = this::drainQueue;

  /** Holds {@link ByteBuf} and {@link Runnable}. It is empty while the socket is on the loop. */
  private final Queue<Object> queue = new ConcurrentLinkedQueue<>();

  private final AtomicBoolean drainRequested = new AtomicBoolean();
  private final AtomicInteger queuedBytes = new AtomicInteger();
  private volatile int readLimitBytes;

  /** The input that the loop itself has read since the socket last became readable. */
  private int directBytes;

  private long directStartNanos;

  /** Whether that read was stopped at {@link ReadLimits#MAX_READ_NANOS}. */
  private boolean readInterrupted;

  /**
   * @param socketExecutor passes a task from the loop to the socket's thread
   */
  SocketHandler(
      NettyEventLoop eventLoop, Channel channel, Executor socketExecutor, Listener listener) {
    this.eventLoop = eventLoop;
    this.channel = channel;
    this.socketExecutor = socketExecutor;
    this.listener = listener;
  }

  /** Call it on the loop, and again before each change of the socket's thread. */
  void setReadLimit(int limitBytes, boolean isOnLoop) {
    readLimitBytes = limitBytes;
    // Netty reads again only after a read has filled its buffer.
    MaxMessagesRecvByteBufAllocator allocator = channel.config().getRecvByteBufAllocator();
    allocator.maxMessagesPerRead(
        (isOnLoop ? limitBytes : getMaxQueuedBytes()) / SocketBuffers.CAPACITY_BYTES);
    if (queuedBytes.get() > 0) {
      socketExecutor.execute(this::updateReading);
    }
  }

  /** Runs {@code event} on the loop, after the input so far. Call it on the socket's thread. */
  void submitEvent(Runnable event) {
    if (eventLoop.isLoopThread()) {
      event.run();
    } else {
      queue.add(event);
      requestDrain();
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    submitEvent(listener::handleConnect);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    ByteBuf input = (ByteBuf) bytes;
    int length = input.readableBytes();
    try {
      if (eventLoop.isLoopThread()) {
        passDirectInput(input);
      } else {
        // A copy, because the input occupies a whole shared buffer.
        ByteBuf copy = eventLoop.getAllocator().directBuffer(length).writeBytes(input);
        if (queuedBytes.addAndGet(length) >= getMaxQueuedBytes()) {
          updateReading();
        }
        queue.add(copy);
        requestDrain();
      }
    } finally {
      input.release();
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    // With TLS, a read at the limit yields less: records have headers, and the last is incomplete.
    if (directBytes >= readLimitBytes / 8 * 7) {
      recordUnreadInput();
    }
    if (readInterrupted) {
      readInterrupted = false;
      updateReading();
    }
    directBytes = 0;
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    submitEvent(listener::handleDisconnect);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    if (error instanceof IOException || TlsSession.isConnectionError(error)) {
      submitEvent(() -> listener.handleError(error));
    } else {
      eventLoop.runOnLoop(() -> eventLoop.fail(error));
    }
  }

  private void requestDrain() {
    if (!drainRequested.getAndSet(true)) {
      eventLoop.submitSocketEvent(drainTask);
    }
  }

  private void drainQueue() {
    drainRequested.set(false);
    int remainingBytes = readLimitBytes;
    long startNanos = System.nanoTime();
    for (Object head = queue.peek(); head != null; head = queue.peek()) {
      if (!(head instanceof ByteBuf input)) {
        ((Runnable) queue.remove()).run();
      } else if (remainingBytes > 0) {
        remainingBytes -= passQueuedInput(input, remainingBytes);
        if (System.nanoTime() - startNanos > ReadLimits.MAX_READ_NANOS) {
          remainingBytes = 0;
        }
      } else {
        recordUnreadInput();
        requestDrain();
        return;
      }
    }
  }

  /** Passes up to {@code maxBytes} of the queue's head, and returns how many. */
  private int passQueuedInput(ByteBuf input, int maxBytes) {
    int length = Math.min(input.readableBytes(), maxBytes);
    passInput(input.readSlice(length));
    if (!input.isReadable()) {
      queue.remove();
      input.release();
    }
    int previousBytes = queuedBytes.getAndAdd(-length);
    if (previousBytes >= getMaxQueuedBytes() && previousBytes - length < getMaxQueuedBytes()) {
      socketExecutor.execute(this::updateReading);
    }
    return length;
  }

  private void passDirectInput(ByteBuf input) {
    if (directBytes == 0) {
      directStartNanos = System.nanoTime();
    }
    directBytes += input.readableBytes();
    passInput(input);
    // Netty reads again only after a full buffer, so most reads need no second look at the clock.
    if (directBytes >= SocketBuffers.CAPACITY_BYTES / 2
        && System.nanoTime() - directStartNanos > ReadLimits.MAX_READ_NANOS) {
      readInterrupted = true;
      channel.config().setAutoRead(false);
    }
  }

  private void passInput(ByteBuf input) {
    eventLoop.runTask(() -> listener.handleInput(input));
  }

  private void recordUnreadInput() {
    if (channel.parent() != null) {
      eventLoop.recordUnreadRequests();
    }
  }

  private int getMaxQueuedBytes() {
    return Math.max(MIN_READ_AHEAD_BYTES, 2 * readLimitBytes);
  }

  private void updateReading() {
    if (channel.isActive()) {
      channel.config().setAutoRead(queuedBytes.get() < getMaxQueuedBytes());
    }
  }
}
