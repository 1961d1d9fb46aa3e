package io.orderbus.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.health.Problem.Kind;
import io.orderbus.protocol.health.ReportedProblem;
import io.orderbus.transport.Cancellable;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodeProblemsTest {
  private final NodeProblems problems = new NodeProblems();

  @Test
  void mergesStreamsWithOneCauseUntilTheirSourceIsCancelled() {
    Cancellable source = addStreamProblem(2, "cause");
    addStreamProblem(1, "cause");
    assertThat(problems.collectProblems())
        .containsExactly(
            new ReportedProblem(Kind.OFFLOAD_STALLED, List.of(1, 2), "cause", "action"));

    source.cancel();
    assertThat(problems.collectProblems())
        .flatExtracting(ReportedProblem::streamIds)
        .containsExactly(1);
  }

  @Test
  void boundsReportSizeAndKeepsEveryStream() {
    for (int streamId = 0; streamId < 500; streamId++) {
      addStreamProblem(streamId, streamId + "x".repeat(5000));
    }

    assertThat(problems.collectProblems())
        .hasSize(NodeProblems.MAX_CAUSES_PER_KIND + 1)
        .allMatch(problem -> problem.description().length() <= NodeProblems.MAX_DESCRIPTION_LENGTH)
        .flatExtracting(ReportedProblem::streamIds)
        .hasSize(500);
  }

  private Cancellable addStreamProblem(int streamId, String description) {
    return problems.addSource(
        sink ->
            sink.accept(
                ReportedProblem.ofStream(Kind.OFFLOAD_STALLED, streamId, description, "action")));
  }
}
