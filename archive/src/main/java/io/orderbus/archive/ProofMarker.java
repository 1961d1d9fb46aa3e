package io.orderbus.archive;

import java.util.function.Consumer;

/**
 * The marker that identifies the cluster's server. Any put can reach another server behind the
 * endpoint, but a copy succeeds only in a server that has its source. So a response that shows a
 * copy of this marker is from that server.
 *
 * @param nonce keeps concurrent listings from deleting each other's copies
 * @param objectProofPrefix a prefix that no other {@link ObjectProof} has used
 * @param onLeftover gets the key of a copy that could not be deleted
 */
public record ProofMarker(
    ObjectStore store,
    long generationNumber,
    long nonce,
    String objectProofPrefix,
    Copier copier,
    Consumer<String> onLeftover) {
  /** Copies the marker to {@code key}. */
  public interface Copier {
    void copyTo(String key, Runnable onCopied, Consumer<RuntimeException> onFailure);
  }

  void deleteCopy(String key) {
    store.delete(key, () -> {}, _ -> onLeftover.accept(key));
  }

  static RuntimeException createUnlistedFailure(String copyKey) {
    return new IllegalStateException(
        "a listing lacks the stored key=%s, so it may be from another server".formatted(copyKey));
  }
}
