package io.orderbus.broker.targets;

import io.orderbus.node.NodeConfig;

/**
 * The limits on the time that a connected target takes to sync. A dead or cut-off target is
 * detected sooner, by its connection's idle timeout.
 *
 * @param congestedNanos from here on, the target is congested. It is also the interval of probes.
 * @param slowNanos from here on, the target leaves the ensemble unless another member is congested
 * @param failedNanos a target that syncs nothing for this long no longer counts toward a quorum
 */
public record SyncTimeouts(long congestedNanos, long slowNanos, long failedNanos) {
  public static SyncTimeouts of(NodeConfig config) {
    long idleTimeoutNanos = config.getIdleTimeout().toNanos();
    return new SyncTimeouts(idleTimeoutNanos / 4, idleTimeoutNanos, 8 * idleTimeoutNanos);
  }
}
