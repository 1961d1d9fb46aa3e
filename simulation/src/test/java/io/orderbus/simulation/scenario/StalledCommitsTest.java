package io.orderbus.simulation.scenario;

import static io.orderbus.protocol.metadata.Role.BROKER;
import static io.orderbus.protocol.metadata.Role.CONTROLLER;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.Admin;
import io.orderbus.client.ClusterStatus;
import io.orderbus.client.NodeDescription;
import io.orderbus.client.StreamDescription;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import org.junit.jupiter.api.Test;

/** The leader commits nothing, so its metadata misses the failure of an owner. */
final class StalledCommitsTest {
  private final LoadedCluster venue = new LoadedCluster();
  private final SimulatedCluster cluster = venue.cluster;
  private final Operator operator = new Operator(cluster, "a");

  @Test
  void reportsStreamAsUnavailableAfterRestartWithoutTargets() {
    restartWithoutTargets();

    assertThat(operator.waitForProblem("stream_unavailable").subjects()).containsExactly("orders");
  }

  @Test
  void describesNoCompleteTakeoverAfterRestartWithoutTargets() {
    restartWithoutTargets();

    assertThat(operator.execute(admin -> admin.describeStreamAsync("orders")).takeoverComplete())
        .isFalse();
  }

  @Test
  void reportsStreamAsUnavailableOnlyOnceItsOwnerFailsWhileDisksHang() {
    cluster.getServers(CONTROLLER).forEach(controller -> controller.getDisk().setHung(true));
    operator.waitForProblem("metadata_commits_stalled");
    assertThat(operator.execute(Admin::getClusterStatusAsync).problems())
        .noneMatch(problem -> problem.kind().equals("stream_unavailable"));

    venue.getOwner().kill();
    venue.runFor(ofSeconds(1));

    assertThat(operator.waitForProblem("stream_unavailable").subjects()).containsExactly("orders");
  }

  @Test
  void describesFailureOfOwnerWhileDisksHang() {
    cluster.getServers(CONTROLLER).forEach(controller -> controller.getDisk().setHung(true));
    operator.waitForProblem("metadata_commits_stalled");
    assertThat(operator.execute(Admin::listStreamsAsync))
        .singleElement()
        .matches(StreamDescription::takeoverComplete);

    String ownerId = venue.getMetadata().ownerId();
    venue.getOwner().kill();
    venue.runFor(ofSeconds(1));

    assertThat(operator.execute(Admin::listStreamsAsync))
        .singleElement()
        .matches(stream -> !stream.takeoverComplete());
    assertThat(operator.execute(Admin::describeClusterAsync).nodes())
        .filteredOn(node -> node.status() == NodeDescription.Status.DOWN)
        .extracting(NodeDescription::nodeId)
        .containsExactly(ownerId);
  }

  @Test
  void reportsStateOfSilentNodeAsUnknownWhileDisksHang() {
    cluster.getServers(CONTROLLER).forEach(controller -> controller.getDisk().setHung(true));
    operator.waitForProblem("metadata_commits_stalled");

    String ownerId = venue.getMetadata().ownerId();
    venue.getOwner().kill();
    venue.runFor(ofSeconds(1));

    assertThat(operator.execute(Admin::getClusterStatusAsync).nodes())
        .filteredOn(node -> node.state() == ClusterStatus.State.UNKNOWN)
        .extracting(ClusterStatus.Node::nodeId)
        .containsExactly(ownerId);
  }

  private void restartWithoutTargets() {
    cluster.getServers().forEach(ServerHost::kill);
    cluster.getServers(CONTROLLER).forEach(ServerHost::start);
    cluster.getServers(BROKER).forEach(ServerHost::start);

    operator.waitForProblem("metadata_commits_stalled");
  }
}
