package io.orderbus.broker.follower;

import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.Result;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.Link;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The commands that a follower has sent to the owner of one epoch, and that have no result yet. */
final class ForwardedCommands {
  private record PendingCommand(Cancellable call, Consumer<Result> callback) {}

  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final EventLoop eventLoop;
  private final Map<Long, PendingCommand> commandsById = new LinkedHashMap<>();
  private long nextId;

  ForwardedCommands(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  void forwardCommand(Link link, Command command, Consumer<Result> callback) {
    long id = nextId++;
    Cancellable call =
        link.call(
            command,
            TIMEOUT_NANOS,
            result -> {
              commandsById.remove(id);
              callback.accept(result);
            });
    commandsById.put(id, new PendingCommand(call, callback));
  }

  /**
   * Fails the commands at the end of the epoch, so that their senders repeat them. An owner that
   * was replaced for its slow link answers late. The callbacks run after the change of role.
   */
  void failCommands() {
    for (PendingCommand command : commandsById.values()) {
      command.call().cancel();
      eventLoop.execute(
          () ->
              command
                  .callback()
                  .accept(
                      Result.Failure.createUnavailable(
                          "the stream's owner has changed; the command may have taken effect")));
    }
    commandsById.clear();
  }
}
