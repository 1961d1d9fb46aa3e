package io.orderbus.archive.bundle;

import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.stream.Collectors;

/**
 * Stores a broker's {@link TailBundle}s, one at a time and in order, and deletes each once it is
 * obsolete. The {@link BundleSweeper} deletes those that it misses.
 */
public final class BundleWriter {
  /** One bundle is collected while another is stored. */
  private static final int MAX_BUNDLE_BYTES = 16 << 20;

  private static final int MAX_TRACKED_COUNT = 4096;
  private static final int MAX_RUNNING_DELETION_COUNT = 4;
  private static final int FEATURE_LEVEL = 4;

  private record PartEnd(int streamId, LogPosition end) {}

  private final long runId;
  private final EventLoop loop;
  private final BundleSource source;
  private final ClusterMetadata metadata;
  private final long intervalNanos;
  private final List<TailBundle.Part> collectedParts = new ArrayList<>();

  /** The parts of each stored bundle that were not obsolete at its last check. */
  private final SequencedMap<String, Queue<PartEnd>> neededPartsByKey = new LinkedHashMap<>();

  private long storedCount;
  private int collectedBytes;
  private int runningDeletionCount;
  private boolean isPutRunning;
  private boolean isRoundScheduled;

  /**
   * Creates the writer of the run {@code runId}, which starts a round each {@code intervalNanos}.
   */
  public BundleWriter(
      BundleSource source,
      long runId,
      EventLoop loop,
      ClusterMetadata metadata,
      long intervalNanos) {
    this.runId = runId;
    this.loop = loop;
    this.source = source;
    this.metadata = metadata;
    this.intervalNanos = intervalNanos;
  }

  /** Returns the longest time from {@link #addPart} to the start of its upload. */
  public long getIntervalNanos() {
    return intervalNanos;
  }

  /** Returns whether the feature level of {@code metadata} has bundles. */
  public static boolean isEnabled(ClusterMetadata metadata) {
    return metadata.getFeatureLevel() >= FEATURE_LEVEL;
  }

  /** Returns false while the uploads lag, or the feature level has no bundles. */
  public boolean acceptsPart() {
    return isEnabled(metadata) && collectedBytes < MAX_BUNDLE_BYTES;
  }

  /** Requires {@link #acceptsPart}. The entries are in a heap buffer, which needs no release. */
  public void addPart(TailBundle.Part part) {
    collectedParts.add(part);
    collectedBytes += part.entries().capacity();
    scheduleRound();
  }

  private void scheduleRound() {
    if (!isRoundScheduled) {
      isRoundScheduled = true;
      loop.schedule(intervalNanos, this::runRound);
    }
  }

  private void runRound() {
    isRoundScheduled = false;
    if (!isPutRunning && !collectedParts.isEmpty()) {
      putBundle();
      collectedParts.clear();
      collectedBytes = 0;
    }
    deleteObsoleteBundles();
    if (isPutRunning || !neededPartsByKey.isEmpty()) {
      scheduleRound();
    }
  }

  private void putBundle() {
    String key =
        TailBundle.formatPrefix(source.getClusterId())
            + String.format(Locale.ROOT, "%016x-%019d", runId, storedCount);
    boolean hasChecksums = metadata.getFeatureLevel() >= PartRecovery.FEATURE_LEVEL;
    var bundle =
        new TailBundle(
            source.getClusterId(),
            collectedParts.stream()
                .map(part -> hasChecksums ? PartRecovery.addChecksum(key, part) : part)
                .toList());
    isPutRunning = true;
    source.storeBundle(key, bundle, () -> handleStored(key, bundle));
  }

  private void handleStored(String key, TailBundle bundle) {
    isPutRunning = false;
    storedCount++;
    neededPartsByKey.put(
        key,
        bundle.parts().stream()
            .map(part -> new PartEnd(part.streamId(), part.end()))
            .collect(Collectors.toCollection(ArrayDeque::new)));
    if (neededPartsByKey.size() > MAX_TRACKED_COUNT) {
      neededPartsByKey.pollFirstEntry();
    }
  }

  private void deleteObsoleteBundles() {
    neededPartsByKey.values().forEach(this::skipObsoleteParts);
    for (String key :
        neededPartsByKey.entrySet().stream()
            .filter(bundle -> bundle.getValue().isEmpty())
            .map(Map.Entry::getKey)
            .limit(MAX_RUNNING_DELETION_COUNT - runningDeletionCount)
            .toList()) {
      neededPartsByKey.remove(key);
      runningDeletionCount++;
      source.deleteBundle(key, () -> runningDeletionCount--);
    }
  }

  private void skipObsoleteParts(Queue<PartEnd> parts) {
    while (!parts.isEmpty()
        && TailBundle.isObsolete(metadata, parts.element().streamId, parts.element().end)) {
      parts.remove();
    }
  }
}
