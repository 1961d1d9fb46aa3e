package io.orderbus.archive.bundle;

import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.ObjectStore.Summary;
import io.orderbus.protocol.UnsupportedFormatException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lists and reads the {@link TailBundle}s of a cluster. Each call is one attempt. */
record BundleSource(String clusterId, ObjectStore store) {
  private static final Logger LOG = LoggerFactory.getLogger(BundleSource.class);

  void listBundles(Consumer<List<Summary>> onListed, Consumer<RuntimeException> onFailure) {
    listBundlesAfter(new ArrayList<>(), onListed, onFailure);
  }

  /** A bundle that is deleted, corrupt or archived has no parts. */
  void readParts(
      Summary bundle,
      Consumer<List<TailBundle.Part>> onRead,
      Consumer<RuntimeException> onFailure) {
    store.get(
        bundle,
        content -> TailBundle.decodeParts(clusterId, content),
        onRead,
        failure -> {
          if (!ObjectStore.isObjectFailure(failure)
              || failure instanceof UnsupportedFormatException) {
            onFailure.accept(failure);
            return;
          }
          if (!(failure instanceof ObjectStore.NoSuchObjectException)) {
            LOG.warn("Ignoring key={}: {}", bundle.key(), failure.getMessage());
          }
          onRead.accept(List.of());
        });
  }

  private void listBundlesAfter(
      List<Summary> listed,
      Consumer<List<Summary>> onListed,
      Consumer<RuntimeException> onFailure) {
    String prefix = TailBundle.formatPrefix(clusterId);
    store.list(
        prefix,
        listed.isEmpty() ? prefix : listed.getLast().key(),
        ObjectStore.ALL_KEYS,
        page -> {
          listed.addAll(page.objects());
          if (page.isTruncated()) {
            listBundlesAfter(listed, onListed, onFailure);
          } else {
            onListed.accept(listed);
          }
        },
        onFailure);
  }
}
