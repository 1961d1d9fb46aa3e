package io.orderbus.broker;

import io.orderbus.broker.owner.Owner;
import io.orderbus.broker.role.BrokerContext;
import io.orderbus.protocol.WireVersions;
import io.orderbus.protocol.health.NodeCondition;
import io.orderbus.protocol.health.Problem;
import io.orderbus.protocol.health.ReportedProblem;
import io.orderbus.protocol.message.Command.GetCondition;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.metadata.NodeStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Creates this broker's condition, and collects those of all brokers without a controller. */
final class BrokerConditions {
  private BrokerConditions() {}

  static NodeCondition createCondition(BrokerContext broker, StreamRegistry streams) {
    return new NodeCondition(
        broker.self().nodeId(),
        NodeCondition.RELEASE,
        WireVersions.CURRENT,
        /* full= */ false,
        findObjectStoreFailure(broker).orElse(""),
        broker.targets().getUnreachableTargetIds(),
        streams.getServedStreamIds(),
        streams.getUnavailableStreamIds(),
        streams.getDamagedReplicas(),
        Stream.concat(
                broker.problems().collectProblems().stream(),
                findUnreportedLackOfSpace(broker, streams).stream())
            .toList(),
        broker.problems().getAccessDigests(),
        /* sharedSettings= */ List.of());
  }

  /** Passes the conditions of this broker, and of those that answer it, to {@code callback}. */
  static void collectConditions(
      BrokerContext broker, StreamRegistry streams, Consumer<List<NodeCondition>> callback) {
    streams
        .getPeers()
        .callAll(
            new GetCondition(),
            broker.config().failureTimeout().toNanos(),
            results -> {
              List<NodeCondition> conditions = new ArrayList<>();
              conditions.add(createCondition(broker, streams));
              for (Result result : results) {
                if (result instanceof Result.ConditionReported(NodeCondition condition)) {
                  conditions.add(condition);
                }
              }
              callback.accept(conditions);
            });
  }

  /** A target that is cut from the controllers cannot report to them that it is full. */
  private static Optional<ReportedProblem> findUnreportedLackOfSpace(
      BrokerContext broker, StreamRegistry streams) {
    List<Integer> streamIds =
        streams.listOwnersWithProblem().stream()
            .filter(Owner::lacksSpace)
            .map(Owner::getStreamId)
            .sorted()
            .toList();
    if (streamIds.isEmpty()
        || broker.targets().getReachableTargetIds().stream()
            .flatMap(targetId -> broker.metadata().findNode(targetId).stream())
            .noneMatch(target -> target.status() == NodeStatus.DOWN)) {
      return Optional.empty();
    }
    return Optional.of(
        new ReportedProblem(
            Problem.Kind.NO_SPACE,
            streamIds,
            "the owner finds space in fewer than two zones, so new records are rejected.",
            "Restore the object store, raise spill_limit, or add targets."));
  }

  private static Optional<String> findObjectStoreFailure(BrokerContext broker) {
    return broker
        .bucket()
        .findUncheckedCause()
        .or(() -> Optional.of(broker.archive().getRecentFailure()).filter(text -> !text.isEmpty()))
        .or(broker.bucket()::findCopyFailure)
        .or(broker.bundles()::findFailure);
  }
}
