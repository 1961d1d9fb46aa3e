package io.orderbus.rig.runner;

import io.orderbus.rig.environment.LinkCondition;
import io.orderbus.rig.workload.Fault;
import java.time.Duration;
import java.util.Set;

/** A fault with its selectors resolved to process names. Only a network action has peers. */
record ActiveFault(Fault fault, Set<String> targets, Set<String> peers) {

  /** Returns what this fault does to the packets from {@code source} to {@code destination}. */
  LinkCondition getLinkCondition(String source, String destination) {
    boolean isOutbound = targets.contains(source) && peers.contains(destination);
    boolean isInbound = peers.contains(source) && targets.contains(destination);
    if (!isOutbound && (!isInbound || fault.oneWay())) {
      return LinkCondition.DIRECT;
    }
    return fault.action() == Fault.Action.CUT
        ? LinkCondition.CUT
        : new LinkCondition(Duration.ofNanos(fault.delayNanos()), fault.loss());
  }
}
