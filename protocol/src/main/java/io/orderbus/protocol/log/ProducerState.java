package io.orderbus.protocol.log;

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
 */
public record ProducerState(
    String name,
    long nonce,
    boolean open,
    boolean hasCursor,
    long cursor,
    List<EpochSummary> epochs,
    int sessionTimeoutMillis,
    CloseReason closeReason) {
  public static final BodyCodec<ProducerState> CODEC = new BodyCodec<>(ProducerState.class, 2);

  public ProducerState {
    if (epochs.isEmpty()) {
      throw new IllegalArgumentException("producer state has no epoch: name=" + name);
    }
  }

  public EpochSummary getNewestEpoch() {
    return epochs.get(0);
  }
}
