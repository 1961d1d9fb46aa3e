package io.orderbus.transport.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.util.concurrent.Future;
import io.orderbus.transport.ReadLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One socket as its event loop uses it, whichever {@link SocketThread} runs its system calls and
 * TLS. It starts on the loop's own thread. Confined to the event loop, except for {@link
 * #runOnLoop}.
 *
 * <p>A move holds back new writes until those in flight have completed. It then deregisters the
 * channel, waits for the loop to handle the input of the previous thread, and registers the channel
 * with the next one.
 */
final class NettySocket {
  /** Called on the event loop. */
  interface Listener extends SocketHandler.Listener {
    /** Returns false while a handshake is in progress, whose callbacks assume one thread. */
    boolean isMovable();

    /** {@link #canWrite} is true again after a move. */
    void handleMoveEnd();
  }

  /**
   * On another thread, which then has its next write when it finishes one. The frames that follow
   * wait, so a busy thread gets fewer and larger writes.
   */
  private static final int MAX_WRITES_IN_FLIGHT = 2;

  private final NettyEventLoop eventLoop;
  private final Channel channel;
  private final Listener listener;
  private final SocketHandler handler;
  private final SocketThreads.Meter meter;
  private SocketThread thread;
  private @Nullable SocketThread nextThread;

  /** Set while the channel has no thread. Runs on the next one. */
  private @Nullable List<Runnable> deferredTasks;

  private int readLimitBytes;
  private int writesInFlight;
  private boolean closed;

  NettySocket(NettyEventLoop eventLoop, Channel channel, boolean usesTls, Listener listener) {
    this.eventLoop = eventLoop;
    this.channel = channel;
    this.listener = listener;
    this.thread = eventLoop.getSocketThreads().getThread(0);
    this.meter = eventLoop.getSocketThreads().createMeter(this, usesTls);
    this.handler = new SocketHandler(eventLoop, channel, this::execute, listener);
    thread.getBuffers().configureChannel(channel.config());
  }

  /** Completes the pipeline, whose TLS handlers must have been added, and starts its events. */
  void register(int limitBytes) {
    channel.pipeline().addLast(handler);
    setReadLimit(limitBytes);
    thread.register(channel).addListener(this::reportFailure);
  }

  Channel getChannel() {
    return channel;
  }

  SocketThread getThread() {
    return thread;
  }

  boolean isClosed() {
    return closed;
  }

  /** With {@link ReadLimits#PRIORITIZED_BYTES}, the loop also reads this socket first. */
  void setReadLimit(int limitBytes) {
    eventLoop.setPrioritized(channel, limitBytes == ReadLimits.PRIORITIZED_BYTES && !closed);
    readLimitBytes = limitBytes;
    handler.setReadLimit(limitBytes, thread.inEventLoop());
  }

  void recordInput(int byteCount) {
    meter.recordBytes(byteCount);
    eventLoop.recordInput(byteCount);
  }

  boolean canWrite() {
    return nextThread == null && writesInFlight < (thread.inEventLoop() ? 1 : MAX_WRITES_IN_FLIGHT);
  }

  /**
   * Writes the frames of {@code writer}. {@code onCompletion} runs on the loop when the kernel has
   * accepted them or the write has failed, which can be during this call.
   */
  void write(FrameWriter writer, Runnable onCompletion) {
    int byteCount = writer.getQueuedBytes();
    meter.recordBytes(byteCount);
    writesInFlight++;
    writer
        .writeTo(channel)
        .addListener(
            write -> {
              Runnable completion = () -> finishWrite(write, byteCount, onCompletion);
              if (write.isSuccess()) {
                eventLoop.runOnLoop(completion);
              } else {
                // The input before the failure can hold the peer's reason.
                runOnLoop(completion);
              }
            });
  }

  /** Runs {@code task} on the socket's thread, after the tasks and writes submitted before it. */
  void execute(Runnable task) {
    if (deferredTasks != null) {
      deferredTasks.add(task);
    } else if (!thread.isShuttingDown()) {
      thread.execute(task);
    }
  }

  /** Runs {@code event} on the loop, after the input so far. Call it on the socket's thread. */
  void runOnLoop(Runnable event) {
    handler.submitEvent(event);
  }

  /** Runs {@code task} on the loop, after the input that the kernel has received. */
  void runAfterInput(Runnable task) {
    if (isOnLoop()) {
      task.run();
    } else {
      // Unlike a task, a timer runs only after the thread has polled its sockets again.
      execute(() -> channel.eventLoop().schedule(() -> runOnLoop(task), 0, TimeUnit.NANOSECONDS));
    }
  }

  /** Passes the failure of {@code operation} to the listener. Call it on the socket's thread. */
  void reportFailure(Future<?> operation) {
    if (!operation.isSuccess()) {
      runOnLoop(() -> listener.handleError(operation.cause()));
    }
  }

  /** Starts a move, unless one is in progress or the listener forbids it. */
  void moveTo(SocketThread destination) {
    if (!destination.equals(thread) && nextThread == null && !closed && listener.isMovable()) {
      nextThread = destination;
      continueMove();
    }
  }

  /** Closes the socket after the writes submitted so far. */
  void close(boolean resets) {
    closed = true;
    eventLoop.setPrioritized(channel, false);
    if (isOnLoop()) {
      closeChannel(resets);
    } else {
      execute(() -> closeChannel(resets));
    }
  }

  private boolean isOnLoop() {
    return deferredTasks == null && thread.inEventLoop();
  }

  private void finishWrite(Future<?> write, int byteCount, Runnable onCompletion) {
    writesInFlight--;
    if (write.isSuccess()) {
      eventLoop.recordOutput(byteCount);
    } else {
      listener.handleError(write.cause());
    }
    onCompletion.run();
    continueMove();
  }

  private void continueMove() {
    SocketThread destination = nextThread;
    if (destination == null || writesInFlight > 0 || deferredTasks != null) {
      return;
    }
    if (closed || eventLoop.isStopping() || !listener.isMovable()) {
      finishMove();
      return;
    }
    execute(() -> channel.deregister().addListener(done -> runOnLoop(() -> register(destination))));
    deferredTasks = new ArrayList<>();
    eventLoop.getSocketThreads().addUnregisteredSockets(1);
  }

  private void register(SocketThread destination) {
    if (eventLoop.isStopped()) {
      channel.unsafe().closeForcibly();
      return;
    }
    thread = destination;
    setReadLimit(readLimitBytes);
    channel.config().setAllocator(destination.getBuffers());
    // It fails if the peer has closed the socket, whose disconnect is then reported anyway.
    destination
        .register(channel)
        .addListener(
            registration -> {
              // A record that TLS itself has sent can be waiting for space in the socket.
              channel.flush();
              reportFailure(registration);
              runOnLoop(this::finishMove);
            });
  }

  private void finishMove() {
    List<Runnable> tasks = deferredTasks;
    deferredTasks = null;
    nextThread = null;
    if (tasks != null) {
      eventLoop.getSocketThreads().addUnregisteredSockets(-1);
      tasks.forEach(this::execute);
    }
    listener.handleMoveEnd();
  }

  private void closeChannel(boolean resets) {
    if (resets && channel.isActive()) {
      channel.config().setOption(ChannelOption.SO_LINGER, 0);
    }
    if (channel.isOpen()) {
      // Bypasses TLS, whose close would wait for the socket to take its own close notification.
      ChannelHandlerContext first = channel.pipeline().firstContext();
      (first == null ? channel : first).close();
    }
  }
}
