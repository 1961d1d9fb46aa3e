package io.orderbus.controller.state;

import io.orderbus.protocol.Limits;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.metadata.RightsTable;

/** Decides the changes of the clients' rights. */
final class RightsTransitions {
  private RightsTransitions() {}

  /** No revocation is ever removed, so a refusal holds for every copy of the command. */
  static Decision mergeRights(RightsTable current, RightsTable change, long version) {
    if (current.includesWithPeers(change)) {
      return Decision.DONE;
    }
    RightsTable merged = current.merge(change, version);
    return merged.revocations().size() <= Limits.MAX_REVOCATIONS
        ? new Decision.PutRights(merged)
        : Decision.createFailure(
            ErrorCode.LIMIT_EXCEEDED,
            "the cluster would have over %d revoked certificates: remove the client's rights instead"
                .formatted(Limits.MAX_REVOCATIONS));
  }
}
