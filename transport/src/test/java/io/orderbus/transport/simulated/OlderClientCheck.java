package io.orderbus.transport.simulated;

import io.orderbus.protocol.WireVersions;
import io.orderbus.protocol.codec.Declarations;
import io.orderbus.protocol.message.Message;
import java.util.HashSet;
import java.util.Set;

/**
 * Fails a test in which a server would send an older client a variant that it cannot decode. All
 * simulated clients have the current version, so it checks that the server has asked first.
 */
final class OlderClientCheck {
  private final Set<Class<?>> queriedVariants = new HashSet<>();

  /** The unanswered requests that no older client can send. */
  private final Set<Long> newRequestIds = new HashSet<>();

  void recordQuery(Class<?> variant) {
    queriedVariants.add(variant);
  }

  void recordReceivedMessage(Message message) {
    if (message instanceof Message.Request request && isNew(request.command().getClass())) {
      newRequestIds.add(request.requestId());
    }
  }

  void checkSentMessage(Message message) {
    if (!(message instanceof Message.Response response)) {
      checkVariant(message.getClass());
    } else if (!newRequestIds.remove(response.requestId())) {
      checkVariant(response.result().getClass());
    }
  }

  private void checkVariant(Class<?> variant) {
    if (isNew(variant) && !queriedVariants.contains(variant)) {
      throw new AssertionError(
          "a client of wire version=%d cannot decode %s: call Connection.supports before sending it"
              .formatted(WireVersions.CURRENT.min(), variant.getSimpleName()));
    }
  }

  private static boolean isNew(Class<?> variant) {
    return Declarations.getVariantVersion(variant) > WireVersions.CURRENT.min();
  }
}
