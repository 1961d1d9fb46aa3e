package io.orderbus.audit.run;

import io.orderbus.rig.environment.Polling;
import java.time.Duration;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/** A fault that can begin and heal once. Both block until they are in effect. */
sealed interface Fault {
  void beginFault(Cluster cluster);

  void healFault(Cluster cluster);

  /** Returns the zones whose clients are promised no progress during this fault alone. */
  List<String> unavailableZones();

  enum Action {
    KILL,
    PAUSE,
    STOP,
    POWER_LOSS
  }

  enum DiskContents {
    OWN,
    EMPTY,
    OLD
  }

  /**
   * Ends or pauses processes.
   *
   * @param disk what the first node restarts with; the others keep their own
   */
  record ProcessFault(
      Action action, List<Node> nodes, DiskContents disk, List<String> unavailableZones)
      implements Fault {
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);

    @Override
    public void beginFault(Cluster cluster) {
      Node first = nodes.getFirst();
      if (disk == DiskContents.OLD && !first.hasSnapshot) {
        first.machine.prepareSnapshot();
        first.machine.takeSnapshot();
        first.hasSnapshot = true;
        AuditRun.sleepMillis(2000);
      }
      applyInParallel(
          node -> {
            switch (action) {
              case KILL -> node.machine.killProcess();
              case PAUSE -> node.machine.setPaused(true);
              case STOP -> node.machine.terminateProcess();
              case POWER_LOSS -> node.machine.powerOff();
            }
          });
    }

    @Override
    public void healFault(Cluster cluster) {
      if (action == Action.PAUSE) {
        nodes.forEach(node -> node.machine.setPaused(false));
        return;
      }
      if (!Polling.waitUntil(
          () -> nodes.stream().noneMatch(node -> node.machine.isRunning()), STOP_TIMEOUT)) {
        throw new IllegalStateException(nodes + " did not exit within " + STOP_TIMEOUT);
      }
      switch (disk) {
        case OWN -> {}
        case EMPTY -> nodes.getFirst().machine.eraseDisk();
        case OLD -> nodes.getFirst().machine.restoreSnapshot();
      }
      applyInParallel(Node::startProcess);
    }

    private void applyInParallel(Consumer<Node> task) {
      nodes.parallelStream().forEach(task);
    }
  }

  /**
   * Drops the packets for which {@code links} accepts (source, destination).
   *
   * @param isolatesZone whether the one unavailable zone is a minority side
   */
  record Cut(
      String description,
      BiPredicate<Node, Node> links,
      List<String> unavailableZones,
      boolean isolatesZone)
      implements Fault {
    @Override
    public void beginFault(Cluster cluster) {
      cluster.addCut(links);
    }

    @Override
    public void healFault(Cluster cluster) {
      cluster.removeCut(links);
    }

    @Override
    public String toString() {
      return "cut " + description;
    }
  }
}
