package io.orderbus.rig.workload;

/** A workload file breaks {@code workloads/FORMAT.md}. The message names the key and the value. */
public final class InvalidWorkloadException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  InvalidWorkloadException(String message) {
    super(message);
  }

  InvalidWorkloadException(String message, Throwable cause) {
    super(message, cause);
  }
}
