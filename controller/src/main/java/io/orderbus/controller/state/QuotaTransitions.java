package io.orderbus.controller.state;

import io.orderbus.protocol.Limits;
import io.orderbus.protocol.message.ClientCommands.SetQuota;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.metadata.ClientQuota;
import io.orderbus.protocol.metadata.QuotaTable;

/** Decides the changes of the clients' quotas. */
final class QuotaTransitions {
  private QuotaTransitions() {}

  /** Even a command that changes no rate gets a version, so that no earlier one applies later. */
  static Decision setQuota(QuotaTable quotas, SetQuota command, long version) {
    ClientQuota current = quotas.findQuota(command.clientName()).orElse(null);
    if (current == null && quotas.getNameCount() >= Limits.MAX_QUOTA_NAMES) {
      return Decision.createFailure(
          ErrorCode.LIMIT_EXCEEDED,
          "cannot set a quota for client \"%s\": %d other names have had one, which is the limit"
              .formatted(command.clientName(), Limits.MAX_QUOTA_NAMES));
    }
    if (current == null || current.version() <= command.baseVersion()) {
      return new Decision.PutQuota(toQuota(command, version));
    }
    return current.equals(toQuota(command, current.version()))
        ? Decision.DONE
        : Decision.createRefusal(
            "another command has changed the quota of client \"%s\" meanwhile"
                .formatted(command.clientName()));
  }

  private static ClientQuota toQuota(SetQuota command, long version) {
    return new ClientQuota(
        command.clientName(),
        command.appendBytesPerSecond(),
        command.replayBytesPerSecond(),
        version);
  }
}
