package io.orderbus.broker.owner.command;

import io.orderbus.protocol.log.NamedReaderState;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.ReaderCaller;
import io.orderbus.protocol.message.Result.Failure;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A named reader belongs to the first client that uses it, so that no other can make it skip
 * records. An administrator of the stream may change any.
 */
final class ReaderOwnership {
  /** No client's name has a colon, so an endpoint cannot act as the owner of a native reader. */
  private static final String KAFKA_PREFIX = "kafka:";

  /** That of a name from before feature level 6, or without TLS. Any client may change it. */
  private static final long NO_OWNER = 0;

  /** That of a name which an administrator has created, until a client uses it. */
  private static final long RESERVED = 1;

  private ReaderOwnership() {}

  /** {@code isUse} is true for an open or a commit, and false for a setting or a deletion. */
  static @Nullable Failure findDenial(
      @Nullable NamedReaderState row, ReaderCaller caller, boolean isUse) {
    if (row == null
        || row.ownerDigest() == NO_OWNER
        || caller.clientName().isEmpty()
        || caller.isAdministrator()) {
      return null;
    }
    String callerName = formatName(caller);
    long ownerDigest = row.ownerDigest();
    // A Kafka group uses its name by setting it.
    boolean isPermitted =
        ownerDigest == RESERVED
            ? isUse || !caller.kafkaClientName().isEmpty()
            : ownerDigest == computeDigest(callerName)
                || ownerDigest == computeDigest(KAFKA_PREFIX + callerName);
    return isPermitted
        ? null
        : new Failure(
            ErrorCode.PERMISSION_DENIED,
            "client %s needs the right to administer the stream to change reader %s, which %s"
                .formatted(
                    callerName,
                    row.name(),
                    ownerDigest == RESERVED ? "it has not opened" : "belongs to another client"));
  }

  /** Returns the row's {@code ownerDigest} after a permitted change. */
  static long chooseOwnerDigest(
      @Nullable NamedReaderState row, ReaderCaller caller, boolean isUse) {
    long current = row == null ? RESERVED : row.ownerDigest();
    if (current != NO_OWNER && current != RESERVED) {
      return current;
    }
    if (caller.clientName().isEmpty()) {
      return row == null ? NO_OWNER : current;
    }
    return caller.isAdministrator() && !isUse ? current : computeDigest(formatName(caller));
  }

  /**
   * The largest checkpoint has no space for the names themselves. The result is above 1 or
   * negative.
   */
  private static long computeDigest(String clientName) {
    return UUID.nameUUIDFromBytes(clientName.getBytes(StandardCharsets.UTF_8))
        .getMostSignificantBits();
  }

  private static String formatName(ReaderCaller caller) {
    return caller.kafkaClientName().isEmpty()
        ? caller.clientName()
        : KAFKA_PREFIX + caller.kafkaClientName();
  }
}
