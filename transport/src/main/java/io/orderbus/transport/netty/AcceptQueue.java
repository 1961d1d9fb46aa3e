package io.orderbus.transport.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;
import io.orderbus.transport.DeferredTask;
import io.orderbus.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The accepted sockets that wait for their handshake. The newest go first: with thousands waiting,
 * the oldest would time out during its handshake, and so no connection would ever open.
 */
final class AcceptQueue {
  /**
   * Lets an iteration empty the kernel's queue, which is oldest first. With its default, Netty's
   * epoll transport accepts one socket in each: it takes the descriptor for a short read's length.
   */
  static final class AcceptLimit extends DefaultMaxMessagesRecvByteBufAllocator {
    @Override
    public ExtendedHandle newHandle() {
      return new MaxMessageHandle() {
        private int acceptCount;

        @Override
        public int guess() {
          return 0;
        }

        @Override
        public void reset(ChannelConfig config) {
          super.reset(config);
          acceptCount = 0;
        }

        @Override
        public boolean continueReading(UncheckedBooleanSupplier unused) {
          return ++acceptCount < ACCEPTS_PER_ITERATION;
        }
      };
    }
  }

  private static final int ACCEPTS_PER_ITERATION = 1024;

  /** In a process that has just started, each takes the loop milliseconds. */
  private static final int HANDSHAKES_PER_ITERATION = 4;

  /** A dialer gives a TLS handshake little more. */
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record Accepted(Channel channel, long acceptNanos) {}

  private final EventLoop eventLoop;
  private final Consumer<Channel> onTurn;
  private final DeferredTask startTask;
  private final Deque<Accepted> waiting = new ArrayDeque<>();

  /** {@code onTurn} takes each channel that does not expire. */
  AcceptQueue(EventLoop eventLoop, Consumer<Channel> onTurn) {
    this.eventLoop = eventLoop;
    this.onTurn = onTurn;
    this.startTask = new DeferredTask(eventLoop, this::startHandshakes);
  }

  /** Takes an unregistered {@code channel}. */
  void addChannel(Channel channel) {
    waiting.addLast(new Accepted(channel, eventLoop.getTimeNanos()));
    startTask.request();
  }

  void closeChannels() {
    while (!waiting.isEmpty()) {
      waiting.removeFirst().channel.unsafe().closeForcibly();
    }
  }

  private void startHandshakes() {
    for (int count = 0; count < HANDSHAKES_PER_ITERATION && !waiting.isEmpty(); count++) {
      onTurn.accept(waiting.removeLast().channel);
    }
    long nowNanos = eventLoop.getTimeNanos();
    while (!waiting.isEmpty() && nowNanos - waiting.getFirst().acceptNanos > MAX_WAIT_NANOS) {
      waiting.removeFirst().channel.unsafe().closeForcibly();
    }
    if (!waiting.isEmpty()) {
      eventLoop.execute(startTask::request);
    }
  }
}
