package io.orderbus.client.internal;

import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Visits all brokers that are not down at once, for one operation, and notes the silent ones. */
final class BrokerSurvey {
  private static final long MAX_REQUEST_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final ClientContext context;
  private final Operation<?> operation;
  private final Consumer<List<String>> onEnd;
  private final List<String> unreachableBrokerIds = new ArrayList<>();
  private int pendingCount;

  private BrokerSurvey(
      ClientContext context, Operation<?> operation, Consumer<List<String>> onEnd) {
    this.context = context;
    this.operation = operation;
    this.onEnd = onEnd;
  }

  /**
   * Passes each broker's id to {@code visitor}. When no request is pending, {@code onEnd} gets the
   * ids of those that did not answer.
   */
  static void start(
      ClientContext context,
      Operation<?> operation,
      BiConsumer<BrokerSurvey, String> visitor,
      Consumer<List<String>> onEnd) {
    BrokerSurvey survey = new BrokerSurvey(context, operation, onEnd);
    operation.call(
        context.getBrokers()::getBrokers,
        Command.DescribeCluster.ofPage(Integer.MAX_VALUE, /* maxStreamCount= */ 1),
        Result.ClusterDescribed.class,
        cluster -> {
          survey.pendingCount++;
          cluster.update().nodes().stream()
              .filter(node -> node.info().role() == Role.BROKER && node.status() != NodeStatus.DOWN)
              .forEach(node -> visitor.accept(survey, node.info().nodeId()));
          survey.finishRequest();
        });
  }

  /** Sends {@code command}, which names {@code brokerId}, through any broker. */
  <R extends Result> void callBroker(
      String brokerId, Command command, Class<R> resultType, Consumer<R> callback) {
    pendingCount++;
    operation.callWithin(
        Math.min(MAX_REQUEST_NANOS, operation.getRemainingNanos()),
        context.getBrokers()::getBrokers,
        command,
        result -> {
          if (resultType.isInstance(result)) {
            callback.accept(resultType.cast(result));
          } else if (result instanceof Result.Failure failure
              && failure.code() == ErrorCode.UNAVAILABLE) {
            unreachableBrokerIds.add(brokerId);
          } else {
            operation.fail(result);
            return;
          }
          finishRequest();
        });
  }

  private void finishRequest() {
    if (--pendingCount == 0) {
      onEnd.accept(unreachableBrokerIds.stream().sorted().toList());
    }
  }
}
