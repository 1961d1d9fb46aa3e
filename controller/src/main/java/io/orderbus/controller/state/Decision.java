package io.orderbus.controller.state;

import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.metadata.ClientQuota;
import io.orderbus.protocol.metadata.ClusterTerm;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.RightsTable;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.List;

/** What an operator's command does in one state of the cluster. */
sealed interface Decision {
  Decision DONE = new Answer(new Result.Done());

  /** The command changes nothing: it has taken effect already, or is refused. */
  record Answer(Result result) implements Decision {}

  /** The command replaces a stream. */
  record PutStream(StreamMetadata stream) implements Decision {}

  /** The command replaces the cluster's term, and {@code streams} in the same change. */
  record PutTerm(ClusterTerm term, List<StreamMetadata> streams) implements Decision {}

  /** The command replaces a node. */
  record PutNode(NodeMetadata node) implements Decision {}

  /** The command replaces the stored rights. */
  record PutRights(RightsTable rights) implements Decision {}

  /** The command replaces a quota. */
  record PutQuota(ClientQuota quota) implements Decision {}

  static Decision createFailure(ErrorCode code, String message) {
    return new Answer(new Result.Failure(code, message));
  }

  static Decision createRefusal(String message) {
    return createFailure(ErrorCode.PRECONDITION_FAILED, message);
  }
}
