package io.orderbus.archive.identity;

import java.util.function.Consumer;

/** A linearizable read of the controllers' metadata into the broker's copy. */
public interface MetadataRefresher {
  /** Passes to {@code callback} whether the read succeeded. */
  void refreshMetadata(Consumer<Boolean> callback);
}
