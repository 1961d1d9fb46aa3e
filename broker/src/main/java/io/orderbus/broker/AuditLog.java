package io.orderbus.broker;

import io.orderbus.node.access.AccessPolicy;
import io.orderbus.node.access.Permission;
import io.orderbus.node.access.Permission.Action;
import io.orderbus.node.access.Permissions;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Message.Request;
import io.orderbus.protocol.message.ReaderCommands.ClaimReader;
import io.orderbus.protocol.message.ReaderCommands.DeleteReader;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.RightsCommands.StoreRights;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.RightsTable;
import io.orderbus.transport.Connection;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs each administrative command with its caller before the broker executes it, and then its
 * result. Only the caller's own broker knows who that is.
 */
final class AuditLog {
  private static final Logger LOG = LoggerFactory.getLogger(AuditLog.class);
  private static final int MAX_COMMAND_LENGTH = 2000;

  /** More clients or certificates than {@link #MAX_COMMAND_LENGTH} can hold. */
  private static final int MAX_LISTED_COUNT = MAX_COMMAND_LENGTH / 4;

  private final ClusterMetadata metadata;
  private final BrokerRights rights;

  /** The last entry, while its command has no final result. Its retries are not logged. */
  private String undecidedEntry = "";

  AuditLog(ClusterMetadata metadata, BrokerRights rights) {
    this.metadata = metadata;
    this.rights = rights;
  }

  /** Returns the callback to use in place of {@code callback}. */
  Consumer<Result> recordRequest(Connection sender, Request request, Consumer<Result> callback) {
    Permission permission = Permissions.getRequired(request);
    if (!isAdministrative(permission) && !canMoveReader(request.command())) {
      return callback;
    }
    String entry = formatCaller(sender) + " " + formatCommand(request.command(), permission);
    if (!entry.equals(undecidedEntry)) {
      undecidedEntry = entry;
      LOG.info("request: {}", entry);
    }
    return result -> {
      if (!(result instanceof Result.Failure(ErrorCode code, _) && code == ErrorCode.UNAVAILABLE)) {
        undecidedEntry = "";
        LOG.info("{}: {}", formatResult(result), entry);
      }
      callback.accept(result);
    };
  }

  /**
   * An administrator can open another client's reader. A Kafka group commits by setting its own.
   */
  private static boolean canMoveReader(Command command) {
    return command instanceof DeleteReader
        || (command instanceof ClaimReader claim
            && claim.caller().kafkaClientName().isEmpty()
            && (claim.replacesPosition() || claim.caller().isAdministrator()));
  }

  private static boolean isAdministrative(Permission permission) {
    return switch (permission) {
      case Permission.Right right ->
          right.action() == Action.ADMINISTER || right.action() == Action.ADMINISTER_CLUSTER;
      case Permission.RightById right -> right.action() == Action.ADMINISTER;
      case Permission.Sender _ -> false;
    };
  }

  private static String formatCaller(Connection sender) {
    return "%s=%s serial=%s address=%s"
        .formatted(
            sender.getPeer().role().formatName(),
            sender.getPeer().nodeId(),
            sender.getPeerSerialNumber(),
            sender.getPeerHost());
  }

  private String formatCommand(Command command, Permission permission) {
    String text =
        "command="
            + (command instanceof StoreRights store ? formatChange(store.rights()) : command);
    if (text.length() > MAX_COMMAND_LENGTH) {
      text = text.substring(0, MAX_COMMAND_LENGTH) + "...";
    }
    return permission instanceof Permission.RightById right
        ? metadata.findStream(right.streamId()).map(s -> "stream=" + s.name() + " ").orElse("")
            + text
        : text;
  }

  /** Names the new revocations, and the new rights of each client whose rights change. */
  private String formatChange(RightsTable change) {
    AccessPolicy before = rights.getPolicy();
    AccessPolicy after = before.withStoredRights(rights.getStoredRights().merge(change, 0));
    List<String> changedClients =
        before.listChangedClients(after, MAX_LISTED_COUNT).stream()
            .sorted()
            .map(name -> name + "=" + (after.hasAnyRight(name) ? after.getRights(name) : "none"))
            .toList();
    List<String> revoked =
        change.revocations().stream()
            .filter(each -> before.findRevocation(each.clientName(), each.serialNumber()).isEmpty())
            .limit(MAX_LISTED_COUNT)
            .map(each -> each.clientName() + "=" + each.serialNumber())
            .toList();
    return "StoreRights[revoked=%s, changed=%s]".formatted(revoked, changedClients);
  }

  private static String formatResult(Result result) {
    return result instanceof Result.Failure failure ? "refused (" + failure.code() + ")" : "done";
  }
}
