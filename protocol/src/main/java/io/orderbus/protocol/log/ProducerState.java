package io.orderbus.protocol.log;

import io.orderbus.protocol.codec.Since;
import java.util.List;

/**
 * One named producer's row in a stream's producer table.
 *
 * @param nonce the client's nonce in the request that opened the newest epoch
 * @param open whether the newest epoch accepts batches
 * @param cursor the cursor of the last batch that had one, if {@code hasCursor}
 * @param epochs the most recent epochs, newest first. The entry that opened the oldest of them
 *     lists the ones before it.
 * @param sessionTimeoutMillis after which the owner ends the newest epoch if it is silent, or 0
 * @param closeReason why the entry that last opened or closed this producer ended an epoch: if
 *     {@code open}, the previous one, and otherwise the newest
 * @param continuous whether the session outlasts an epoch that ends only to decide a write
 */
public record ProducerState(
    String name,
    long nonce,
    boolean open,
    boolean hasCursor,
    long cursor,
    List<EpochSummary> epochs,
    int sessionTimeoutMillis,
    CloseReason closeReason,
    @Since(4) boolean continuous) {
  public static final BodyCodec<ProducerState> CODEC = new BodyCodec<>(ProducerState.class, 2);

  public ProducerState {
    if (epochs.isEmpty()) {
      throw new IllegalArgumentException("producer state has no epoch: name=" + name);
    }
  }

  /** Creates a row whose session ends with its epoch. */
  public ProducerState(
      String name,
      long nonce,
      boolean open,
      boolean hasCursor,
      long cursor,
      List<EpochSummary> epochs,
      int sessionTimeoutMillis,
      CloseReason closeReason) {
    this(name, nonce, open, hasCursor, cursor, epochs, sessionTimeoutMillis, closeReason, false);
  }

  /** Returns whether the newest epoch has ended, and its session waits for the next. */
  public boolean isInterrupted() {
    return continuous
        && !open
        && (closeReason == CloseReason.WRITE_TIMEOUT || closeReason == CloseReason.OUTCOME_QUERY);
  }

  public EpochSummary getNewestEpoch() {
    return epochs.get(0);
  }
}
