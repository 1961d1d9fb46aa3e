package io.orderbus.archive.bundle;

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
 * Deletes the obsolete bundles that their writer has left. It runs on the first broker that is up,
 * and on one that reports an unreadable bundle. It reads only those that two listings show.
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
      BundleSource source, EventLoop loop, ClusterMetadata metadata, NodeInfo self) {
    new BundleSweeper(source, loop, metadata, self).scheduleSweep();
  }

  private void scheduleSweep() {
    loop.schedule(INTERVAL_NANOS, this::startSweep);
  }

  private void startSweep() {
    if (metadata.isFirstLiveBroker(self) || source.hasUnreadableBundle()) {
      source.listBundles(this::handleListing);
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
    source.readContent(
        bundle,
        content -> {
          if (content.failure().isEmpty()
              && content.parts().stream()
                  .allMatch(part -> TailBundle.isObsolete(metadata, part.streamId(), part.end()))) {
            source.deleteBundle(bundle.key(), () -> checkNextBundle(bundles));
          } else {
            checkNextBundle(bundles);
          }
        });
  }
}
