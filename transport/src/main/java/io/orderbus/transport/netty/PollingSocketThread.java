package io.orderbus.transport.netty;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.IoHandlerFactory;
import io.orderbus.transport.BusyPoll;
import java.util.function.Consumer;

/**
 * A socket thread beside the event loop. While it is loaded and pinned to a core, it polls instead
 * of sleeping, so the loop pays no wake-up for a write. See journal/hot-stream.md.
 */
final class PollingSocketThread extends SocketThread {
  private final BusyPoll busyPoll;
  private boolean working;

  PollingSocketThread(
      String name,
      IoHandlerFactory ioHandlerFactory,
      ByteBufAllocator allocator,
      long maxPollNanos,
      Consumer<Throwable> errorHandler) {
    super(name, ioHandlerFactory, allocator, errorHandler);
    this.busyPoll = new BusyPoll(maxPollNanos, /* needsOwnCore= */ true);
  }

  @Override
  protected boolean hasTasks() {
    return super.hasTasks() || (!isShuttingDown() && busyPoll.shouldPoll());
  }

  @Override
  protected int runIo() {
    int readyCount = super.runIo();
    working = readyCount > 0 || super.hasTasks();
    if (working) {
      busyPoll.endIdlePeriod();
    }
    return readyCount;
  }

  @Override
  protected void afterRunningAllTasks() {
    super.afterRunningAllTasks();
    if (working) {
      working = false;
      busyPoll.startIdlePeriod();
    } else {
      busyPoll.yieldIfPolling();
    }
  }
}
