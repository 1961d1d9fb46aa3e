package io.orderbus.node;

import io.orderbus.protocol.Address;
import io.orderbus.protocol.metadata.RightsTable;
import java.util.Map;
import java.util.Optional;

/** A running broker, storage target or controller. Called on its event loop. */
public interface Node {
  /**
   * Moves this node's work to other nodes, and then runs {@code onDrained}. That may never happen,
   * such as when the whole cluster stops, so the caller ends the process after a timeout. Ending
   * the process at any moment is safe.
   */
  void drain(Runnable onDrained);

  /** Returns the registry through which this node's components report their problems. */
  NodeProblems getProblems();

  ClusterClock getClock();

  /** Returns the newest stored rights that this node has. Any thread may call this. */
  RightsTable getStoredRights();

  /** Returns why this node cannot do its part now, or nothing if it is ready. */
  Optional<String> findReadinessProblem();

  /**
   * Returns why a rolling restart must still wait for this node, which has no readiness problem.
   */
  default Optional<String> findRejoinProblem() {
    return Optional.empty();
  }

  /**
   * Connects to each controller whose address has changed. {@code addressesById} has the same ids
   * as before.
   */
  void setControllerAddresses(Map<String, Address> addressesById);
}
