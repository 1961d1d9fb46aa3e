package io.orderbus.client;

/** Whether a producer took a write. Only an accepted write is reported to the listener. */
public enum AppendStatus {
  ACCEPTED,
  /**
   * The queue or the memory for queues is full, or the stream is overloaded. Retry the write later,
   * or refuse it upstream.
   */
  BACKPRESSURE,
  CLOSED
}
