package io.orderbus.rig.history;

import io.orderbus.rig.workload.Fault;
import java.util.Set;

/**
 * A fault as it was carried out, with its selectors resolved to process names.
 *
 * @param endNanos {@link OrderLog#NEVER} until it has healed
 * @param targetNames empty if the fault was skipped because its selector matched no process
 */
public record AppliedFault(
    Fault fault, long startNanos, long endNanos, Set<String> targetNames, Set<String> peerNames) {

  public AppliedFault withEndNanos(long newEndNanos) {
    return new AppliedFault(fault, startNanos, newEndNanos, targetNames, peerNames);
  }

  /** Returns whether this fault ends or pauses the process {@code name}. */
  public boolean suspends(String name) {
    return targetNames.contains(name)
        && (fault.action().endsProcess() || fault.action() == Fault.Action.PAUSE);
  }

  /** Returns whether this fault drops all packets between two processes in some direction. */
  boolean separates(String firstName, String secondName) {
    return fault.action() == Fault.Action.CUT
        && ((targetNames.contains(firstName) && peerNames.contains(secondName))
            || (targetNames.contains(secondName) && peerNames.contains(firstName)));
  }
}
