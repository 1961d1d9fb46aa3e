package io.orderbus.protocol.health;

import java.util.List;

/**
 * A current problem that a node has found by itself.
 *
 * @param streamIds the streams that it concerns, or none if it concerns the node
 * @param description what is wrong
 * @param action what an operator should do
 */
public record ReportedProblem(
    Problem.Kind kind, List<Integer> streamIds, String description, String action) {

  public static ReportedProblem ofNode(Problem.Kind kind, String description, String action) {
    return new ReportedProblem(kind, List.of(), description, action);
  }

  public static ReportedProblem ofStream(
      Problem.Kind kind, int streamId, String description, String action) {
    return new ReportedProblem(kind, List.of(streamId), description, action);
  }
}
