package io.orderbus.archive.bundle;

import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.ObjectStore.Summary;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.transport.EventLoop;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Deletes the obsolete bundles that their writer has left, because it has ended or a request has
 * failed. It runs on the first broker that is up, and reads only those that two listings show.
 */
public final class BundleSweeper {
  private static final long INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(5);

  private final BundleSource source;
  private final EventLoop loop;
  private final ClusterMetadata metadata;
  private final NodeInfo self;
  private Set<String> previousKeys = Set.of();

  private BundleSweeper(
      BundleSource source, EventLoop loop, ClusterMetadata metadata, NodeInfo self) {
    this.source = source;
    this.loop = loop;
    this.metadata = metadata;
    this.self = self;
  }

  public static void startSweeps(
      String clusterId,
      EventLoop loop,
      ObjectStore store,
      ClusterMetadata metadata,
      NodeInfo self) {
    new BundleSweeper(new BundleSource(clusterId, store), loop, metadata, self).scheduleSweep();
  }

  private void scheduleSweep() {
    loop.schedule(INTERVAL_NANOS, this::startSweep);
  }

  private void startSweep() {
    if (metadata.isFirstLiveBroker(self)) {
      source.listBundles(this::handleListing, _ -> scheduleSweep());
    } else {
      scheduleSweep();
    }
  }

  private void handleListing(List<Summary> bundles) {
    List<Summary> oldBundles =
        bundles.stream().filter(bundle -> previousKeys.contains(bundle.key())).toList();
    previousKeys = bundles.stream().map(Summary::key).collect(Collectors.toSet());
    checkNextBundle(oldBundles.iterator());
  }

  private void checkNextBundle(Iterator<Summary> bundles) {
    if (!bundles.hasNext()) {
      scheduleSweep();
      return;
    }
    Summary bundle = bundles.next();
    source.readParts(
        bundle,
        parts -> {
          if (parts.stream()
              .allMatch(part -> TailBundle.isObsolete(metadata, part.streamId(), part.end()))) {
            source
                .store()
                .delete(bundle.key(), () -> checkNextBundle(bundles), _ -> scheduleSweep());
          } else {
            checkNextBundle(bundles);
          }
        },
        _ -> scheduleSweep());
  }
}
