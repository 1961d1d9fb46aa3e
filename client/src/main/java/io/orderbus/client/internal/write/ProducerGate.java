package io.orderbus.client.internal.write;

import io.orderbus.client.Producer;
import io.orderbus.client.ProducerPosition;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The state that a producer's application threads share with the event loop: which writes are
 * accepted, and which of those are valid. Thread-safe.
 *
 * <p>Each write carries the <em>generation</em> that was current when it was appended. A failure
 * invalidates that generation, which rejects the writes behind the failed one even if they are
 * still in the {@link WriteRing}. A producer with a cursor is then halted: its generation stays
 * invalid until the application resumes it.
 */
public final class ProducerGate {
  private static final long CLOSED_BIT = Long.MIN_VALUE;

  private final long capacityBytes;
  private final MemoryBudget budget;

  /** The accepted bytes that are neither transmitted nor rejected, plus {@link #CLOSED_BIT}. */
  private final AtomicLong queuedBytes = new AtomicLong();

  private final AtomicInteger generation = new AtomicInteger();
  private final AtomicInteger failureCount = new AtomicInteger();
  private final AtomicReference<@Nullable ProducerPosition> resumePosition =
      new AtomicReference<>();
  private volatile Producer.State state = Producer.State.OPEN;
  private volatile boolean haltingEnabled;
  private volatile long producerEpoch;

  // Written only by the event loop.
  private volatile long backlogLimitBytes = AdmissionControl.NO_LIMIT;
  private volatile long transmittedBytes;

  // Confined to the event loop.
  private int minValidGeneration;
  private boolean resumeOfferPending;

  public ProducerGate(long capacityBytes, MemoryBudget budget) {
    this.budget = budget;
    this.capacityBytes = capacityBytes;
  }

  /**
   * Accepts {@code length} bytes, unless the gate is closed, full, or at its backlog or memory
   * limit.
   */
  public boolean tryReserve(int length) {
    if (!budget.tryReserve(length, getBacklogBytes())) {
      return false;
    }
    while (true) {
      long current = queuedBytes.get();
      if (current < 0
          || length > capacityBytes - current
          || current + transmittedBytes >= backlogLimitBytes) {
        budget.addUsedBytes(-length);
        return false;
      }
      if (queuedBytes.compareAndSet(current, current + length)) {
        return true;
      }
    }
  }

  public void releaseBytes(int length) {
    queuedBytes.addAndGet(-length);
    budget.addUsedBytes(-length);
  }

  /** Returns the generation for a new write. */
  public int getGeneration(boolean hasCursor) {
    if (hasCursor && !haltingEnabled) {
      haltingEnabled = true;
    }
    return generation.get();
  }

  /** Returns a number that changes whenever the accepted writes have failed. */
  public int getFailureCount() {
    return failureCount.get();
  }

  public void enableHalting() {
    haltingEnabled = true;
  }

  public boolean isHaltingEnabled() {
    return haltingEnabled;
  }

  public Optional<ProducerPosition> tryResume() {
    ProducerPosition position = resumePosition.get();
    if (position == null || isClosed() || !resumePosition.compareAndSet(position, null)) {
      return Optional.empty();
    }
    generation.incrementAndGet();
    return Optional.of(position);
  }

  /** Returns the last epoch that the instance has opened. */
  public long getProducerEpoch() {
    return producerEpoch;
  }

  public Producer.State getState() {
    if (isClosed()) {
      return Producer.State.CLOSED;
    }
    Producer.State current = state;
    return resumePosition.get() == null ? current : Producer.State.HALTED;
  }

  public void close() {
    queuedBytes.updateAndGet(current -> current | CLOSED_BIT);
  }

  public boolean isClosed() {
    return queuedBytes.get() < 0;
  }

  /** Returns whether the gate is closed, and every accepted write is transmitted or rejected. */
  public boolean isDrained() {
    return queuedBytes.get() == CLOSED_BIT;
  }

  /** Returns the accepted bytes that have no outcome, transmitted or not. */
  public long getBacklogBytes() {
    return (queuedBytes.get() & ~CLOSED_BIT) + transmittedBytes;
  }

  // The remaining methods are for the event loop.

  public void setBacklogLimit(long limitBytes) {
    backlogLimitBytes = limitBytes;
  }

  /** Moves {@code byteCount} from the queued bytes to the transmitted ones. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the event loop writes.
  public void markTransmitted(int byteCount) {
    transmittedBytes += byteCount;
    queuedBytes.addAndGet(-byteCount);
  }

  /** Sets the bytes of the transmitted writes that have no outcome. */
  public void setTransmittedBytes(long byteCount) {
    budget.addUsedBytes(byteCount - transmittedBytes);
    transmittedBytes = byteCount;
  }

  public boolean isValid(int writeGeneration) {
    return writeGeneration >= minValidGeneration;
  }

  /** Invalidates every write that was appended before this call. */
  public void invalidateWrites() {
    failureCount.incrementAndGet();
    // The increment precedes the read of haltingEnabled, so no write with a cursor can be
    // invalidated
    // without a halt.
    minValidGeneration = generation.incrementAndGet();
    if (haltingEnabled) {
      minValidGeneration++;
      resumeOfferPending = true;
    }
  }

  /** Returns whether the producer has halted, and so needs the position of a new epoch. */
  public boolean isResumeOfferPending() {
    return resumeOfferPending;
  }

  public void markRecovering() {
    state = Producer.State.RECOVERING;
  }

  public void markOpen(ProducerPosition position) {
    producerEpoch = position.producerEpoch();
    if (resumeOfferPending) {
      resumeOfferPending = false;
      resumePosition.set(position);
    }
    state = Producer.State.OPEN;
  }

  public void markFenced() {
    state = Producer.State.FENCED;
    resumePosition.set(null);
  }
}
