package io.orderbus.protocol.message;

import io.orderbus.protocol.codec.Codec;
import io.orderbus.protocol.codec.TypeId;

/** Anything that a connection carries after its handshake. */
public sealed interface Message
    permits Message.Request,
        Message.Response,
        Message.AnnounceIncarnation,
        ClientMessage,
        ReplicationMessage,
        FeedMessage,
        TargetMessage,
        ControllerMessage {
  Codec<Message> CODEC = Codec.of(Message.class);

  /**
   * Gets at most one {@link Response} on the same connection. The sender times out and retries.
   *
   * @param requestId unique within the connection
   */
  @TypeId(1)
  record Request(long requestId, Command command) implements Message {}

  /** The answer to the {@link Request} with the same {@code requestId}. */
  @TypeId(2)
  record Response(long requestId, Result result) implements Message {}

  /**
   * The first message of the end that has connected, which the other answers with its own. Each end
   * repeats it when it learns its incarnation, and closes the connection if the two differ.
   *
   * @param incarnation the random identity of the controllers' state, or -1 if it is unknown
   */
  @TypeId(3)
  record AnnounceIncarnation(long incarnation) implements Message {}
}
