package io.orderbus.broker;

import io.orderbus.node.access.ClientRights;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.message.ClientCommands.SetQuota;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.protocol.message.RightsCommands.StoreRights;
import java.util.Optional;

/**
 * Checks a command before the broker executes or forwards it. The commands' constructors cannot
 * check these limits, because a stored log may hold a value past them.
 */
final class CommandLimits {
  private CommandLimits() {}

  static Optional<Failure> findViolation(Command command) {
    try {
      checkCommand(command);
      return Optional.empty();
    } catch (IllegalArgumentException e) {
      return Optional.of(new Failure(ErrorCode.INVALID_ARGUMENT, String.valueOf(e.getMessage())));
    }
  }

  private static void checkCommand(Command command) {
    switch (command) {
      case Command.SetRetention retention ->
          checkMaximum("maxAgeMillis", retention.maxAgeMillis(), Limits.MAX_RETENTION_MILLIS);
      case Command.OpenProducer open ->
          checkMaximum(
              "sessionTimeoutMillis",
              open.sessionTimeoutMillis(),
              Limits.MAX_SESSION_TIMEOUT_MILLIS);
      case Command.MoveStream move when !move.brokerId().isEmpty() ->
          Limits.checkName("broker id", move.brokerId());
      case Command.SetPreferredZone preference when !preference.zone().isEmpty() ->
          Limits.checkName("zone", preference.zone());
      case SetQuota set -> {
        Limits.checkName("client name", set.clientName());
        Limits.checkQuota(set.appendBytesPerSecond());
        Limits.checkQuota(set.replayBytesPerSecond());
      }
      case StoreRights store -> {
        store.rights().checkLimits();
        store.rights().grants().clients().forEach(ClientRights::checkPatterns);
      }
      default -> {}
    }
  }

  private static void checkMaximum(String fieldName, long value, long maxValue) {
    if (value > maxValue) {
      throw new IllegalArgumentException("%s=%d is above %d".formatted(fieldName, value, maxValue));
    }
  }
}
