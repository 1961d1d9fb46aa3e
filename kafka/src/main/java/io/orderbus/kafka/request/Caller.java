package io.orderbus.kafka.request;

import io.orderbus.node.access.AccessPolicy;
import io.orderbus.node.access.Permission.Action;
import io.orderbus.node.access.Permission.Right;
import io.orderbus.protocol.Limits;
import io.orderbus.server.process.CommandException;
import java.util.Optional;
import org.apache.kafka.common.protocol.Errors;

/**
 * The sender of one request.
 *
 * @param name the name in its certificate, or {@code anonymous} without TLS
 * @param policy the rights that were in force when the request arrived
 */
public record Caller(String name, AccessPolicy policy) {
  public static final Caller ANONYMOUS = new Caller("anonymous", AccessPolicy.UNRESTRICTED);

  /** Returns whether {@code other}, which has the same name, may do exactly the same. */
  public boolean hasSameRights(Caller other) {
    return policy.equals(other.policy)
        || policy.getRights(name).equals(other.policy.getRights(name));
  }

  public boolean hasRight(Action action, String topic) {
    return policy.findDenial(name, new Right(action, topic)).isEmpty();
  }

  /** Throws a {@link RequestException} unless the caller has {@code right} on a valid partition. */
  public void checkAccess(Right right, int partitionIndex) {
    try {
      Limits.checkName("a topic's name", right.streamName());
    } catch (IllegalArgumentException e) {
      throw new RequestException(Errors.INVALID_TOPIC_EXCEPTION, CommandException.formatMessage(e));
    }
    Optional<String> denial = policy.findDenial(name, right);
    if (denial.isPresent()) {
      throw new RequestException(Errors.TOPIC_AUTHORIZATION_FAILED, denial.get());
    }
    if (partitionIndex != 0) {
      throw new RequestException(
          Errors.UNKNOWN_TOPIC_OR_PARTITION,
          "topic %s has only partition 0, not %d".formatted(right.streamName(), partitionIndex));
    }
  }

  public void checkAccess(Action action, String topic, int partitionIndex) {
    checkAccess(new Right(action, topic), partitionIndex);
  }
}
