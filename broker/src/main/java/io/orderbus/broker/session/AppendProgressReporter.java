package io.orderbus.broker.session;

import io.orderbus.protocol.message.ClientMessage.AppendProgress;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.Connection;
import io.orderbus.transport.EventLoop;
import java.util.concurrent.TimeUnit;

/** Tells a client how far a slow append has arrived, which its socket's buffers hide from it. */
final class AppendProgressReporter {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Connection connection;
  private final EventLoop eventLoop;
  private Cancellable timer = Cancellable.NONE;
  private boolean started;
  private boolean running;
  private long appendBytes;
  private long reportedBytes;

  AppendProgressReporter(Connection connection, EventLoop eventLoop) {
    this.connection = connection;
    this.eventLoop = eventLoop;
  }

  /** Call it once the connection has a producer session. Idempotent. */
  void start() {
    started = true;
    resume();
  }

  /**
   * Call it for each request. A client that leaves standby sends a ping before its first append.
   */
  void resume() {
    if (started && !running) {
      running = true;
      timer = eventLoop.scheduleRepeating(INTERVAL_NANOS, this::reportProgress);
    }
  }

  void recordAppend(int batchBytes) {
    appendBytes += batchBytes;
  }

  void close() {
    timer.cancel();
  }

  private void reportProgress() {
    if (connection.isInStandby()) {
      running = false;
      timer.cancel();
      return;
    }
    int partialBytes = connection.getPartialMessageBytes();
    if (partialBytes > 0 && appendBytes + partialBytes > reportedBytes) {
      reportedBytes = appendBytes + partialBytes;
      connection.send(new AppendProgress(appendBytes, partialBytes));
    }
  }
}
