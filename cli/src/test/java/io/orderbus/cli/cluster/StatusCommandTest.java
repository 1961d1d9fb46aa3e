package io.orderbus.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.ClusterStatus;
import io.orderbus.client.ClusterStatus.Problem;
import io.orderbus.client.ClusterStatus.Verdict;
import io.orderbus.protocol.health.Problem.Kind;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatusCommandTest {
  @Test
  void judgesByTheWorstProblemThatIsNotIgnored() {
    var noSpace = new Problem("no_space", Verdict.UNAVAILABLE, List.of(), "", "");
    var nodeDown = new Problem("node_down", Verdict.DEGRADED, List.of(), "", "");
    var status =
        new ClusterStatus(Verdict.UNAVAILABLE, List.of(noSpace, nodeDown), List.of(), 1, 4);
    StatusCommand command = new StatusCommand();

    assertThat(command.findWorstProblem(status)).contains(noSpace);
    command.ignoredKinds.add(Kind.NO_SPACE);
    assertThat(command.findWorstProblem(status)).contains(nodeDown);
    command.ignoredKinds.add(Kind.NODE_DOWN);
    assertThat(command.findWorstProblem(status)).isEmpty();
  }

  @Test
  void printsTheCountsOfAClusterWithALeader() {
    var status = new ClusterStatus(Verdict.HEALTHY, List.of(), List.of(), 1, 4);

    assertThat(StatusCommand.formatSummary(status))
        .isEqualTo("HEALTHY: 0 nodes, 1 stream, feature level 4\n");
  }

  @Test
  void printsNoStreamCountWithoutALeader() {
    var problem =
        new Problem(
            "no_controller_quorum",
            Verdict.UNAVAILABLE,
            List.of("controller-c"),
            "unreachable.",
            "Start it.");
    var status = new ClusterStatus(Verdict.UNAVAILABLE, List.of(problem), List.of(), 0, 4);

    assertThat(StatusCommand.formatSummary(status))
        .contains("can be incomplete")
        .doesNotContain("0 streams");
  }
}
