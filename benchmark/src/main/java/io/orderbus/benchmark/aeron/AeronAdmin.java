package io.orderbus.benchmark.aeron;

import static java.util.stream.Collectors.toMap;

import io.orderbus.rig.system.ClusterState;
import io.orderbus.rig.system.ClusterState.StreamState;
import io.orderbus.rig.system.Deployment.Server;
import io.orderbus.rig.system.SystemUnderTest.ClusterAdmin;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Finds the leader through the nodes' status ports. Not thread-safe. */
final class AeronAdmin implements ClusterAdmin {
  private final List<Server> servers;
  private final Set<String> streamNames = new HashSet<>();

  AeronAdmin(List<Server> servers) {
    this.servers = servers;
  }

  /** The service creates a stream on its first batch. */
  @Override
  public boolean tryCreateStream(String streamName) {
    streamNames.add(streamName);
    return true;
  }

  @Override
  public Optional<ClusterState> tryGetState() {
    List<String> members = new ArrayList<>();
    List<String> leaders = new ArrayList<>();
    for (Server server : servers) {
      Optional<NodeStatus> status = NodeStatus.tryQuery(server.address());
      status.ifPresent(_ -> members.add(server.plan().name()));
      status.filter(NodeStatus::isLeader).ifPresent(_ -> leaders.add(server.plan().name()));
    }
    if (leaders.size() != 1) {
      return Optional.empty();
    }
    StreamState stream = new StreamState(leaders.getFirst(), members);
    return Optional.of(
        new ClusterState(
            stream.owner(),
            streamNames.stream().collect(toMap(name -> name, _ -> stream)),
            members.size() == servers.size()));
  }

  @Override
  public void close() {}
}
