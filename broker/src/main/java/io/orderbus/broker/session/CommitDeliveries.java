package io.orderbus.broker.session;

import io.orderbus.transport.Connection;
import io.orderbus.transport.DeferredTask;
import io.orderbus.transport.EventLoop;

/**
 * Lets a connection that was writable in an iteration take all commits of that iteration. A
 * saturated loop commits more than the watermark in one, so its readers would otherwise fall behind
 * although their sockets are drained. A client that reads nothing gets one such iteration.
 */
final class CommitDeliveries {
  private final Connection connection;
  private final DeferredTask resetTask;
  private boolean wasWritable;

  CommitDeliveries(Connection connection, EventLoop eventLoop) {
    this.connection = connection;
    this.resetTask = new DeferredTask(eventLoop, () -> wasWritable = false);
  }

  /** Returns whether the connection takes another entry for a commit of this iteration. */
  boolean checkCapacity() {
    if (connection.isWritable()) {
      wasWritable = true;
      resetTask.request();
      return true;
    }
    return wasWritable && !connection.isOverflowing();
  }
}
