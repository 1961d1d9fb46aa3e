package io.orderbus.protocol;

/** The wire versions that a release can use, inclusive. */
public record WireVersions(int min, int max) {
  /** This release's range. */
  public static final WireVersions CURRENT =
      new WireVersions(SchemaVersions.OLDEST, SchemaVersions.CURRENT);

  /** Only a client may use a lower version. */
  public static final int MIN_SERVER_VERSION = 4;

  /** The start of the close reason when two ends cannot agree on a version. */
  public static final String MISMATCH = "wire version mismatch: ";

  /**
   * Returns the highest version that both ranges have.
   *
   * @throws MalformedDataException if they have none
   */
  public int negotiate(WireVersions peer) {
    int version = Math.min(max, peer.max);
    if (version < Math.max(min, peer.min)) {
      throw new MalformedDataException(MISMATCH + "local=%s, peer=%s".formatted(this, peer));
    }
    return version;
  }

  /** Throws {@link ReleaseTooOldError} unless a node with this range can run at {@code level}. */
  public void checkFeatureLevel(int level) {
    if (level > max) {
      throw new ReleaseTooOldError(level, max);
    }
  }

  @Override
  public String toString() {
    return min == max ? Integer.toString(max) : min + "-" + max;
  }
}
