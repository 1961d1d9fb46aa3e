package io.orderbus.broker;

import io.orderbus.broker.role.BrokerContext;
import io.orderbus.broker.targets.Target;
import io.orderbus.protocol.message.ControllerMessage;
import io.orderbus.protocol.message.ControllerMessage.RelayVersion;
import io.orderbus.protocol.message.ControllerMessage.VersionRelayed;
import io.orderbus.protocol.message.Result.VersionRecorded;
import io.orderbus.protocol.metadata.Role;
import java.util.function.Consumer;

/** Lets a target that is cut from the controllers record the metadata version of a command. */
final class VersionRelay {
  private VersionRelay() {}

  /** Passes the target's answer to {@code sender}. The controller repeats a request without one. */
  static void relayVersion(
      BrokerContext broker, RelayVersion request, Consumer<ControllerMessage> sender) {
    String targetId = request.targetId();
    broker
        .metadata()
        .findNode(targetId)
        .filter(node -> node.info().role() == Role.STORAGE)
        .map(_ -> broker.targets().getTarget(targetId))
        .filter(Target::isReachable)
        .ifPresent(
            target ->
                target
                    .getLink()
                    .call(
                        request.command(),
                        Target.REQUEST_TIMEOUT_NANOS,
                        result -> {
                          if (result instanceof VersionRecorded recorded) {
                            sender.accept(new VersionRelayed(targetId, recorded));
                          }
                        }));
  }
}
