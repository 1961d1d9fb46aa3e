package io.orderbus.broker.targets;

import io.orderbus.node.NodeConfig;

/**
 * The limits on the time that a connected target takes to sync. A dead or cut-off target is
 * detected sooner, by its connection's idle timeout.
 *
 * @param slowNanos from here on, the target is left out of ensembles if two other zones are faster
 * @param failedNanos from here on, the target no longer counts toward a quorum
 */
public record SyncTimeouts(long slowNanos, long failedNanos) {
  public static SyncTimeouts of(NodeConfig config) {
    long idleTimeoutNanos = config.getIdleTimeout().toNanos();
    return new SyncTimeouts(idleTimeoutNanos, 8 * idleTimeoutNanos);
  }
}
