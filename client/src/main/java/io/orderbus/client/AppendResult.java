package io.orderbus.client;

import java.util.concurrent.CompletableFuture;

/** The result of a write. */
public sealed interface AppendResult {
  /** A result that never changes. */
  sealed interface Outcome extends AppendResult {}

  /**
   * The write is synced in two zones.
   *
   * @param offset of the record, or of the batch's first record
   */
  record Committed(long offset) implements Outcome {}

  /** The write will never commit. */
  record Rejected(RejectReason reason) implements Outcome {}

  /**
   * The write was transmitted, and may or may not commit.
   *
   * @param outcome completes when a quorum is reachable again and a broker has read the write's
   *     offset, which can be after later writes have committed. It fails with {@link
   *     OrderbusException} if the producer is closed first.
   */
  record Unknown(WriteId writeId, CompletableFuture<Outcome> outcome) implements AppendResult {}
}
