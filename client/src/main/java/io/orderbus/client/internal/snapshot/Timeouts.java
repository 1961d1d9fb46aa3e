package io.orderbus.client.internal.snapshot;

import java.util.concurrent.TimeUnit;

/** The limits on one call of a transfer, with its retries. */
record Timeouts(long requestNanos) {
  /** Covers several timeouts of the object store, and the offload that a commit waits for. */
  private static final long OBJECT_STORE_ALLOWANCE_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** Returns the limit on a call that uses the object store. */
  long getTransferNanos() {
    return requestNanos + OBJECT_STORE_ALLOWANCE_NANOS;
  }
}
