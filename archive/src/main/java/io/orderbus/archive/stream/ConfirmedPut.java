package io.orderbus.archive.stream;

import io.netty.buffer.ByteBuf;
import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.ProvingStore;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Stores a small object, and shows that the cluster's bucket has it, as every server that passes a
 * later proof will. Each attempt continues with the step that failed in the previous one.
 */
final class ConfirmedPut {
  enum Stage {
    PUT,
    GENERATION,
    PROOF
  }

  private final ProvingStore store;
  private final int streamId;
  private final String key;
  private final Supplier<ByteBuf> encoder;
  private Stage stage;

  ConfirmedPut(
      ProvingStore store, int streamId, String key, Supplier<ByteBuf> encoder, Stage firstStage) {
    this.store = store;
    this.streamId = streamId;
    this.key = key;
    this.encoder = encoder;
    this.stage = firstStage;
  }

  void startAttempt(Runnable onConfirmed, Consumer<RuntimeException> onFailure) {
    Consumer<Stage> continueWith =
        next -> {
          stage = next;
          startAttempt(onConfirmed, onFailure);
        };
    switch (stage) {
      case PUT -> store.put(key, encoder, () -> continueWith.accept(Stage.GENERATION), onFailure);
      case GENERATION ->
          store.advanceGeneration(streamId, () -> continueWith.accept(Stage.PROOF), onFailure);
      case PROOF ->
          store.proveObject(
              key,
              onConfirmed,
              failure -> {
                if (failure instanceof ObjectStore.NoSuchObjectException) {
                  stage = Stage.PUT;
                }
                onFailure.accept(failure);
              });
    }
  }
}
