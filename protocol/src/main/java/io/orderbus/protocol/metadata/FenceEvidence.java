package io.orderbus.protocol.metadata;

import java.util.Collections;
import java.util.List;

/** What one member of the open segment's ensemble can tell a takeover about that segment. */
public enum FenceEvidence {
  /** It has run since the segment was opened, so it remembers all that it has acknowledged. */
  AUTHORITATIVE,
  /** It may have an old disk, so it is evidence of what it has, never of what it lacks. */
  RESTARTED,
  /** Its disk is replaced, corrupt, or declared lost. */
  DAMAGED,
  /** It does not reply. */
  SILENT;

  /**
   * Returns whether every committed entry is in some reply, and no further entry can commit.
   *
   * <p>A committed entry is on two members. So one member may stay silent if all others are
   * authoritative. Otherwise all must reply, and the fault model's one bad disk leaves one good
   * copy.
   *
   * @param ensemble one element for each member
   */
  public static boolean isSufficient(List<FenceEvidence> ensemble) {
    return Collections.frequency(ensemble, AUTHORITATIVE) >= ensemble.size() - 1
        || (!ensemble.contains(SILENT) && Collections.frequency(ensemble, DAMAGED) <= 1);
  }
}
