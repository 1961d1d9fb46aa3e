package io.orderbus.archive.identity;

import io.orderbus.archive.BucketMarkers;
import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.ObjectStore.Page;
import io.orderbus.archive.ProofMarker;
import io.orderbus.archive.ProvenListing;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.function.Consumer;

/**
 * Shows that the server with a proposed first generation has what an earlier release offloaded.
 * That generation is a copy of the claim, which a stale copy of the bucket has too.
 *
 * @param markerKey the proposed generation's marker
 */
record HistoryProof(
    ObjectStore store,
    BucketMarkers markers,
    BucketIdentity identity,
    String markerKey,
    long nonce) {
  /** Requires the latest object, or a marker that covers it, as {@link BucketCheck} does. */
  void proveHistory(Runnable onProven, Consumer<RuntimeException> onFailure) {
    StreamMetadata stream = identity.latestStream();
    if (stream == null || identity.offloadVersion() == 0) {
      onProven.run();
      return;
    }
    String objectPrefix = markers.formatLatestObjectPrefix(stream);
    Consumer<Page> onOffloadMarkers =
        page -> {
          if (page.objects().isEmpty()) {
            onFailure.accept(new IllegalStateException("a listing lacks " + objectPrefix + "*"));
          } else {
            onProven.run();
          }
        };
    listObjects(
        ObjectKey.formatPrefix(markers.clusterId(), stream.streamId()),
        objectPrefix,
        page -> {
          if (page.objects().stream().anyMatch(object -> object.key().startsWith(objectPrefix))) {
            onProven.run();
          } else {
            listObjects(
                markers.formatOffloadPrefix(),
                markers.formatOffloadKey(identity.offloadVersion() - 1),
                onOffloadMarkers,
                onFailure);
          }
        },
        onFailure);
  }

  private void listObjects(
      String directory,
      String startAfter,
      Consumer<Page> onPage,
      Consumer<RuntimeException> onFailure) {
    var marker =
        new ProofMarker(
            store,
            /* generationNumber= */ 1,
            nonce,
            // Each of the two listings needs a prefix of its own.
            markers.formatObjectProofPrefix(1, nonce + directory.hashCode()),
            (key, onCopied, onError) -> store.copy(markerKey, key, onCopied, onError),
            /* onLeftover= */ _ -> {});
    new ProvenListing(marker, directory, ProvenListing.Conclusion.PRESENCE, onPage, onFailure)
        .listObjects(startAfter);
  }
}
