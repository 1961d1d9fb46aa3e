package io.orderbus.transport;

/** Code of an application, which may block; see {@link EventLoop#runCallback}. */
public interface ApplicationCallback {
  /** Calls the application. Must not throw, or use the loop's state. */
  void run();

  /**
   * {@link #run} has blocked {@code thread}, and the loop continues on another. Runs on the loop
   * before any other task, and must not run a callback.
   */
  void handleBlock(Thread thread);

  /** The blocked call has returned. Runs on the loop, and must not run a callback. */
  void handleUnblock();
}
