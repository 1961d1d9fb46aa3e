package io.orderbus.archive;

import java.util.function.Consumer;

/**
 * An {@link ObjectStore} that can prove which server has answered. Only a {@code BucketGate} can
 * tell the cluster's server from another, so every other implementation delegates to one. No method
 * has a default: a decorator that omitted one would report success without a proof.
 */
public interface ProvingStore extends ObjectStore {
  /**
   * Like {@link #list}, but the response also proves that its server got every object that the
   * metadata counts.
   *
   * @param directory a prefix that ends with a slash
   */
  void listProven(
      String directory,
      String startAfter,
      Consumer<Page> onPage,
      Consumer<RuntimeException> onFailure);

  /**
   * Like {@link #listProven}, but after {@link #advanceGeneration}. So the metadata may count the
   * listed objects that were stored before this call.
   */
  void listConfirmed(
      int streamId,
      String directory,
      String startAfter,
      Consumer<Page> onPage,
      Consumer<RuntimeException> onFailure);

  /**
   * Makes a later proof of an object that was stored before this call final: every server that
   * passes a proof after that has the object too. {@code onAdvanced} may run within the call.
   *
   * @param streamId the stream that records this, which must have an owner or be deleted
   */
  void advanceGeneration(int streamId, Runnable onAdvanced, Consumer<RuntimeException> onFailure);

  /**
   * Shows that the server which {@link #listProven} proves has the small object {@code key}. Fails
   * with {@link NoSuchObjectException} if it may not. {@code onProven} may run within the call.
   */
  void proveObject(String key, Runnable onProven, Consumer<RuntimeException> onFailure);

  /** Creates the small object {@code key} in a server that has the current generation. */
  void copyGenerationMarker(String key, Runnable onCopied, Consumer<RuntimeException> onFailure);
}
