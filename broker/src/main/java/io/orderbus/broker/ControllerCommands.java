package io.orderbus.broker;

import io.orderbus.broker.role.BrokerContext;
import io.orderbus.node.SharedRead;
import io.orderbus.protocol.health.ClusterReport;
import io.orderbus.protocol.health.ControllerReport;
import io.orderbus.protocol.health.ControllerReport.State;
import io.orderbus.protocol.health.NodeCondition;
import io.orderbus.protocol.message.Command.CheckControllerLost;
import io.orderbus.protocol.message.Command.ControllerCommand;
import io.orderbus.protocol.message.Command.DeclareControllerLost;
import io.orderbus.protocol.message.Command.InspectCluster;
import io.orderbus.protocol.message.Command.InspectCluster.Requirement;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.ClusterInspected;
import io.orderbus.protocol.message.Result.Failure;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Sends a command to every controller, and merges their results. */
final class ControllerCommands {
  private final BrokerContext broker;
  private final StreamRegistry streams;
  private final SharedRead<List<Result>> inspections;

  ControllerCommands(BrokerContext broker, StreamRegistry streams) {
    this.broker = broker;
    this.streams = streams;
    this.inspections =
        new SharedRead<>(
            callback ->
                broker
                    .controllers()
                    .callAll(
                        new InspectCluster(broker.metadata().getVersion(), Requirement.NOTHING),
                        callback),
            results -> results.stream().allMatch(Failure.class::isInstance));
  }

  void executeCommand(ControllerCommand command, Consumer<Result> callback) {
    switch (command) {
      case InspectCluster inspect ->
          inspections.readValue(
              results -> completeInspection(inspect, mergeReports(inspect, results), callback));
      case DeclareControllerLost declaration -> declareLost(declaration, callback);
      case CheckControllerLost _ -> callAllAndMerge(command, callback);
    }
  }

  /**
   * Each controller decides alone, so only a refusal of the check proves that none has accepted.
   */
  private void declareLost(DeclareControllerLost declaration, Consumer<Result> callback) {
    callAllAndMerge(
        new CheckControllerLost(declaration),
        checked -> {
          if (checked instanceof Failure) {
            callback.accept(checked);
          } else {
            callAllAndMerge(
                declaration,
                result ->
                    callback.accept(
                        result instanceof Failure failure ? failure.toUnknownOutcome() : result));
          }
        });
  }

  private void callAllAndMerge(ControllerCommand command, Consumer<Result> callback) {
    broker
        .controllers()
        .callAll(
            command,
            results ->
                callback.accept(
                    Collections.min(
                        results, Comparator.comparingInt(ControllerCommands::getPrecedence))));
  }

  /** A refusal overrides a success, which overrides an unreachable controller. */
  private static int getPrecedence(Result result) {
    if (result instanceof Failure failure) {
      return failure.code() == ErrorCode.UNAVAILABLE ? 2 : 0;
    }
    return 1;
  }

  /**
   * Takes the view of the controller that is furthest in Raft. Only this broker may have metadata.
   */
  private ClusterReport mergeReports(InspectCluster command, List<Result> results) {
    List<ControllerReport> controllers = broker.controllers().createUnreachableReports();
    List<NodeCondition> conditions = List.of();
    State bestState = State.UNREACHABLE;
    for (int index = 0; index < results.size(); index++) {
      if (results.get(index) instanceof ClusterInspected(ClusterReport report)
          && report.controllers().get(index).state().compareTo(bestState) > 0) {
        bestState = report.controllers().get(index).state();
        controllers = report.controllers();
        conditions = report.conditions();
      }
    }
    return new ClusterReport(
        controllers, broker.metadata().createUpdate(command.baseVersion()), conditions);
  }

  /** Without a leader, only the brokers know which streams still commit, so this asks them. */
  private void completeInspection(
      InspectCluster command, ClusterReport report, Consumer<Result> callback) {
    if (report.hasLeader()) {
      callback.accept(new ClusterInspected(report));
    } else if (command.requirement() == Requirement.LEADER
        || (command.requirement() == Requirement.METADATA && report.metadata().version() == 0)) {
      callback.accept(
          Failure.createUnavailable("broker %s knows no leader".formatted(broker.self().nodeId())));
    } else {
      BrokerConditions.collectConditions(
          broker,
          streams,
          conditions -> callback.accept(new ClusterInspected(addConditions(report, conditions))));
    }
  }

  private static ClusterReport addConditions(ClusterReport report, List<NodeCondition> conditions) {
    Map<String, NodeCondition> conditionsById = new TreeMap<>();
    report.conditions().forEach(condition -> conditionsById.put(condition.nodeId(), condition));
    conditions.forEach(condition -> conditionsById.put(condition.nodeId(), condition));
    return new ClusterReport(
        report.controllers(), report.metadata(), List.copyOf(conditionsById.values()));
  }
}
