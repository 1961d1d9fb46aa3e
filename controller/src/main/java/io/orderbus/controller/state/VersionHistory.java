package io.orderbus.controller.state;

import static io.orderbus.protocol.metadata.MetadataUpdate.BLOCK_VERSION_COUNT;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * The metadata versions that this log has skipped. Each leader skips a random number of versions
 * before its first change. So two logs that continue one copy share no later version, and a node's
 * version shows whether it stems from this log.
 */
public final class VersionHistory {

  /**
   * No metadata of this log has a version between these two, exclusive.
   *
   * @param isAcceptedLoss whether an operator has given up the changes that had such versions
   */
  public record Skip(long previousVersion, long nextVersion, boolean isAcceptedLoss) {}

  private static final long MIN_SKIPPED_COUNT = 1L << 24;
  private static final long MAX_SKIPPED_COUNT = 1L << 34;

  private final NavigableMap<Long, Skip> skipsByPreviousVersion = new TreeMap<>();
  private long lastAcceptanceVersion;

  public static long drawSkippedCount(RandomGenerator random) {
    return random.nextLong(MIN_SKIPPED_COUNT, MAX_SKIPPED_COUNT);
  }

  /**
   * Returns the version with which a log continues after the loss of {@code lostVersion}. It skips
   * a whole block, which the lost log may have started before a target could record that.
   */
  public static long drawVersionAfterLoss(long lostVersion, RandomGenerator random) {
    return (getBlockIndex(lostVersion) + 2) * BLOCK_VERSION_COUNT + drawSkippedCount(random);
  }

  /** Keeps the position within the block, in which two logs that continue one copy differ. */
  static long shiftToNextBlock(long version) {
    return Math.addExact(version, BLOCK_VERSION_COUNT);
  }

  static int getBlockIndex(long version) {
    return (int) (version / BLOCK_VERSION_COUNT);
  }

  /** Returns whether a later acceptance covers {@code version}, of whichever log it is. */
  public boolean precedesAcceptedLoss(long version) {
    return getBlockIndex(version) < getBlockIndex(lastAcceptanceVersion);
  }

  boolean isSkipped(long version) {
    Map.Entry<Long, Skip> skip = skipsByPreviousVersion.lowerEntry(version);
    return skip != null && version < skip.getValue().nextVersion;
  }

  void addSkip(Skip skip) {
    skipsByPreviousVersion.put(skip.previousVersion, skip);
    if (skip.isAcceptedLoss) {
      lastAcceptanceVersion = skip.nextVersion;
    }
  }

  List<Skip> listSkips() {
    return List.copyOf(skipsByPreviousVersion.values());
  }
}
