package io.orderbus.protocol.health;

import io.orderbus.protocol.codec.Since;
import java.util.List;

/**
 * One finding of a {@link Diagnosis}.
 *
 * @param subjects the ids of the nodes, or the names of the streams, that it concerns
 * @param description what is wrong, and what the cluster waits for
 * @param action what an operator should do
 */
public record Problem(Kind kind, List<String> subjects, String description, String action) {

  /** The kinds, most urgent first. Scripts and alerts depend on the names. */
  public enum Kind {
    MINORITY_VIEW(Verdict.UNAVAILABLE),
    NO_CONTROLLER_QUORUM(Verdict.UNAVAILABLE),
    METADATA_COMMITS_STALLED(Verdict.UNAVAILABLE),
    TOO_FEW_NODES(Verdict.UNAVAILABLE),
    STREAM_DATA_MISSING(Verdict.UNAVAILABLE),
    STREAM_WAITS_FOR_TARGETS(Verdict.UNAVAILABLE),
    STREAM_UNAVAILABLE(Verdict.UNAVAILABLE),
    NO_SPACE(Verdict.UNAVAILABLE),
    HISTORY_UNREADABLE(Verdict.DEGRADED),
    WRONG_BUCKET(Verdict.DEGRADED),
    WRONG_ZONE(Verdict.DEGRADED),
    DISK_STALLED(Verdict.DEGRADED),
    DISK_FAILING(Verdict.DEGRADED),
    REPLICA_DAMAGED(Verdict.DEGRADED),
    CONTROLLER_DOWN(Verdict.DEGRADED),
    CONTROLLER_LAGGING(Verdict.DEGRADED),
    NODE_DOWN(Verdict.DEGRADED),
    NODE_NOT_REPORTING(Verdict.DEGRADED),
    NODE_STOPPING(Verdict.DEGRADED),
    TARGET_UNREACHABLE(Verdict.DEGRADED),
    BROKER_SLOW(Verdict.DEGRADED),
    TARGET_SLOW(Verdict.DEGRADED),
    TARGET_FULL(Verdict.DEGRADED),
    OBJECT_STORE_FAILING(Verdict.DEGRADED),
    OFFLOAD_STALLED(Verdict.DEGRADED),
    CLOCK_SKEW(Verdict.DEGRADED),
    TIMESTAMPS_AHEAD(Verdict.DEGRADED),
    LOW_DISK_SPACE(Verdict.DEGRADED),
    RIGHTS_DIFFER(Verdict.DEGRADED),
    RIGHTS_INVALID(Verdict.DEGRADED),
    RELOAD_FAILED(Verdict.DEGRADED),
    STREAM_DELETING(Verdict.DEGRADED),
    STREAM_UNDER_REPLICATED(Verdict.DEGRADED),
    TOO_FEW_ZONES(Verdict.DEGRADED),
    NODE_DRAINING(Verdict.HEALTHY),
    NODE_DRAINED(Verdict.HEALTHY),
    TARGET_LOST(Verdict.HEALTHY),
    PINNED_TO_REMOVED_BROKER(Verdict.HEALTHY),
    OBJECT_DELETION_PENDING(Verdict.HEALTHY),
    MIXED_RELEASES(Verdict.HEALTHY),
    DUPLICATE_NODE(Verdict.DEGRADED),
    BROKER_UNREACHABLE(Verdict.DEGRADED),
    FAILOVER_BLOCKED(Verdict.DEGRADED),
    @Since(value = 4, fallback = "MIXED_RELEASES")
    VERSION_MISMATCH(Verdict.HEALTHY),
    @Since(value = 4, fallback = "MIXED_RELEASES")
    UPGRADE_NOT_FINALIZED(Verdict.HEALTHY),
    @Since(value = 4, fallback = "MIXED_RELEASES")
    SETTINGS_DIFFER(Verdict.HEALTHY),
    @Since(value = 4, fallback = "STREAM_UNDER_REPLICATED")
    STANDBY_STOPPED(Verdict.DEGRADED),
    @Since(value = 4, fallback = "STREAM_UNDER_REPLICATED")
    STANDBY_LAGGING(Verdict.DEGRADED),
    @Since(value = 4, fallback = "MIXED_RELEASES")
    STANDBY(Verdict.HEALTHY);

    private final Verdict verdict;

    Kind(Verdict verdict) {
      this.verdict = verdict;
    }

    /** Returns the best verdict of a cluster with such a problem. */
    public Verdict getVerdict() {
      return verdict;
    }
  }
}
