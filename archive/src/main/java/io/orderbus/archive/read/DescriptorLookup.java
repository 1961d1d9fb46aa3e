package io.orderbus.archive.read;

import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.ObjectStore.Summary;
import io.orderbus.archive.StreamDescriptor;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * One attempt to find a stream's current descriptor in the bucket.
 *
 * @param known the result if the bucket has no later one
 * @param onFound gets no descriptor if the bucket marks the stream as deleted
 */
public record DescriptorLookup(
    ObjectStore store,
    StreamDescriptor known,
    Consumer<Optional<StreamDescriptor>> onFound,
    Consumer<RuntimeException> onFailure) {
  public void startListing() {
    listPage(known.formatKey(), Optional.empty());
  }

  private void listPage(String startAfter, Optional<Summary> previous) {
    store.list(
        StreamDescriptor.formatPrefix(known.clusterId(), known.streamId()),
        startAfter,
        ObjectStore.ALL_KEYS,
        page -> {
          Optional<Summary> last =
              page.objects().reversed().stream()
                  .filter(object -> StreamDescriptor.parseStreamId(object.key()).isPresent())
                  .findFirst()
                  .or(() -> previous);
          if (page.isTruncated()) {
            listPage(page.objects().getLast().key(), last);
          } else {
            last.ifPresentOrElse(this::readDescriptor, () -> onFound.accept(Optional.of(known)));
          }
        },
        onFailure);
  }

  private void readDescriptor(Summary object) {
    if (object
        .key()
        .equals(StreamDescriptor.formatTombstoneKey(known.clusterId(), known.streamId()))) {
      onFound.accept(Optional.empty());
    } else {
      store.get(
          object,
          content -> Optional.of(StreamDescriptor.decode(object.key(), content)),
          onFound,
          onFailure);
    }
  }
}
