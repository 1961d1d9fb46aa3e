package io.orderbus.protocol;

/** The cluster's feature level is above this release's. It ends the process. */
public final class ReleaseTooOldError extends Error {
  private static final long serialVersionUID = 1L;

  ReleaseTooOldError(int featureLevel, int maxFeatureLevel) {
    super(
        ("the cluster has feature level=%d, and this release supports levels up to %d. An upgrade"
                + " was finalized, so start this node with a release that supports level=%d")
            .formatted(featureLevel, maxFeatureLevel, featureLevel));
  }
}
