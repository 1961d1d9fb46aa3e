package io.orderbus.broker.owner.takeover;

import io.orderbus.broker.role.StreamContext;
import io.orderbus.broker.targets.Target;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.Cancellable;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/** Sends one command to each running target, until that answers with a result of type {@code R}. */
final class TargetSurvey<R extends Result> {
  private final StreamContext stream;
  private final Command command;
  private final Class<R> resultType;
  private final BiConsumer<NodeInfo, R> onReply;
  private final Set<String> answeredTargetIds = new HashSet<>();
  private final Map<String, Cancellable> pendingRequests = new LinkedHashMap<>();

  TargetSurvey(
      StreamContext stream, Command command, Class<R> resultType, BiConsumer<NodeInfo, R> onReply) {
    this.stream = stream;
    this.command = command;
    this.resultType = resultType;
    this.onReply = onReply;
  }

  /**
   * Repeats the requests that have failed, and returns whether all running targets have replied.
   */
  boolean pollReplies() {
    List<NodeInfo> missing =
        stream.broker().metadata().getNodes().stream()
            .filter(node -> node.info().role() == Role.STORAGE && node.status() != NodeStatus.DOWN)
            .map(NodeMetadata::info)
            .filter(target -> !answeredTargetIds.contains(target.nodeId()))
            .toList();
    missing.forEach(
        target -> pendingRequests.computeIfAbsent(target.nodeId(), _ -> sendRequest(target)));
    return missing.isEmpty();
  }

  /** Makes {@link #pollReplies} ask {@code targetId} again. */
  void forgetReply(String targetId) {
    answeredTargetIds.remove(targetId);
  }

  void cancel() {
    pendingRequests.values().forEach(Cancellable::cancel);
  }

  private Cancellable sendRequest(NodeInfo target) {
    return stream
        .broker()
        .targets()
        .getTarget(target.nodeId())
        .getLink()
        .call(
            command,
            Target.REQUEST_TIMEOUT_NANOS,
            result -> {
              pendingRequests.remove(target.nodeId());
              if (resultType.isInstance(result)) {
                answeredTargetIds.add(target.nodeId());
                onReply.accept(target, resultType.cast(result));
              }
            });
  }
}
