package io.orderbus.controller.state;

import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.NodeMode;
import java.util.ArrayList;
import java.util.List;

/**
 * The disks that another one has replaced under a target's id, without a declared loss. If such a
 * disk runs again, the later one may have belonged to a duplicate process.
 */
public final class DiskHistory {
  public record ReplacedDisk(String targetId, long diskId) {
    static ReplacedDisk of(NodeInfo run) {
      return new ReplacedDisk(run.nodeId(), run.diskId());
    }
  }

  /** Oldest first. */
  private final List<ReplacedDisk> disks = new ArrayList<>();

  /** Returns whether the disk of {@code run} was registered before the current one. */
  public boolean hasEarlierDisk(NodeInfo run) {
    return disks.contains(ReplacedDisk.of(run));
  }

  /** A disk that returns displaces all later ones for good, so that two cannot alternate. */
  void recordChange(NodeMetadata previous, NodeMetadata node) {
    String nodeId = node.info().nodeId();
    int returnedIndex = disks.indexOf(ReplacedDisk.of(node.info()));
    if (node.mode().isLost() || node.mode() == NodeMode.REMOVED) {
      disks.removeIf(disk -> disk.targetId.equals(nodeId));
    } else if (returnedIndex >= 0) {
      disks.subList(returnedIndex, disks.size()).removeIf(disk -> disk.targetId.equals(nodeId));
    } else if (previous.info().diskId() != node.info().diskId() && !previous.mode().isLost()) {
      disks.add(ReplacedDisk.of(previous.info()));
    }
  }

  List<ReplacedDisk> listDisks() {
    return List.copyOf(disks);
  }

  void setDisks(List<ReplacedDisk> newDisks) {
    disks.clear();
    disks.addAll(newDisks);
  }
}
