package io.orderbus.broker.primary;

import io.orderbus.protocol.metadata.ClusterTerm;
import io.orderbus.protocol.metadata.ClusterTerm.ClusterRole;

/**
 * What one broker has seen of its cluster's terms. A term alone does not tell a cancelled
 * switchover from a completed one and the switchover back: both leave a standby, two numbers on.
 */
final class ObservedTerms {
  private ClusterTerm term = ClusterTerm.NONE;
  private long offeredNumber;

  /** From this metadata version on, the cluster is known to have been a standby throughout. */
  private long standbyVersion = Long.MAX_VALUE;

  private long cancellationVersion;

  void recordOffer(ClusterTerm offer) {
    offeredNumber = offer.number();
  }

  void recordTerm(ClusterTerm next) {
    boolean isCancellation =
        offeredNumber == term.number() + 1 && next.number() == offeredNumber + 1;
    if (next.role() != ClusterRole.STANDBY) {
      standbyVersion = Long.MAX_VALUE;
    } else if (term.role() == ClusterRole.STANDBY && isCancellation) {
      cancellationVersion = next.version();
    } else if (term.role() != ClusterRole.STANDBY || next.number() != term.number()) {
      standbyVersion = next.version();
    }
    term = next;
  }

  boolean isStandbySince(long version) {
    return standbyVersion <= version;
  }

  boolean hasCancelledSince(long version) {
    return cancellationVersion > version;
  }
}
