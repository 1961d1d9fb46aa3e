package io.orderbus.controller.state;

import io.orderbus.protocol.codec.Since;
import io.orderbus.protocol.message.ClientCommands.SetQuota;
import io.orderbus.protocol.message.Command.AcceptLoss;
import io.orderbus.protocol.message.Command.MoveStream;
import io.orderbus.protocol.message.Command.OperatorCommand;
import io.orderbus.protocol.message.Command.SetNodeMode;
import io.orderbus.protocol.message.Command.SetPreferredZone;
import io.orderbus.protocol.message.Command.SetRetention;
import io.orderbus.protocol.message.Command.SkipExpiredRecords;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result.Failure;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.TreeMap;

/**
 * What the metadata does not show of the operators' commands: which ones took effect before a later
 * change, and which ones precede their node. All copies of a command are equal, since they have one
 * base version.
 */
public final class CommandHistory {
  /**
   * An immutable copy.
   *
   * @param appliedCommands oldest first
   * @param forgottenVersion an applied command with a lower base version may be missing
   * @param level4Version the version that raised the feature level to 4 or higher, or 0 if none did
   * @param exhaustedVersion the last earlier version whose {@link MetadataBudget} was exhausted, or
   *     0
   */
  public record Snapshot(
      List<OperatorCommand> appliedCommands,
      long forgottenVersion,
      List<Registration> registrations,
      @Since(4) long level4Version,
      @Since(4) long exhaustedVersion) {
    /** Returns a history that knows nothing of the changes up to {@code version}. */
    public static Snapshot createEmpty(long version) {
      return new Snapshot(List.of(), version, List.of(), 0, 0);
    }
  }

  /** The metadata version at which a node's id first appeared. */
  public record Registration(String nodeId, long version) {}

  static final int MAX_APPLIED_COMMANDS = 1024;

  private final SequencedSet<OperatorCommand> appliedCommands = new LinkedHashSet<>();
  private final Map<String, Registration> registrationsByNodeId = new TreeMap<>();
  private long forgottenVersion;
  private long level4Version;
  private long exhaustedVersion;

  /** Streams and tombstones show every creation and deletion, and snapshots have their own ids. */
  static boolean isTracked(OperatorCommand command) {
    return command instanceof SetNodeMode
        || command instanceof MoveStream
        || command instanceof SetPreferredZone
        || command instanceof SetRetention
        || command instanceof SetQuota
        || command instanceof AcceptLoss
        || command instanceof SkipExpiredRecords;
  }

  /** Returns the answer to {@code command}, if it does not depend on the current metadata. */
  Optional<Decision> findAnswer(OperatorCommand command) {
    if (appliedCommands.contains(command)) {
      return Optional.of(Decision.DONE);
    }
    // Another copy may have been refused for that reason, which left no trace in the metadata.
    return command instanceof SetNodeMode change && precedesRegistration(change)
        ? Optional.of(
            Decision.createFailure(
                ErrorCode.NODE_NOT_FOUND,
                "node %s registered only during this command".formatted(change.nodeId())))
        : Optional.empty();
  }

  /** Returns {@code refusal}, or {@code UNAVAILABLE} if {@code command} may have been applied. */
  Failure confirmRefusal(OperatorCommand command, Failure refusal) {
    return isTracked(command) && command.baseVersion() < forgottenVersion
        ? refusal.toUnknownOutcome()
        : refusal;
  }

  void addAppliedCommand(OperatorCommand command) {
    appliedCommands.add(command);
    if (appliedCommands.size() > MAX_APPLIED_COMMANDS) {
      raiseForgottenVersion(appliedCommands.removeFirst().baseVersion() + 1);
    }
  }

  void addRegistration(Registration registration) {
    registrationsByNodeId.put(registration.nodeId, registration);
  }

  void raiseForgottenVersion(long version) {
    forgottenVersion = Math.max(forgottenVersion, version);
  }

  long getLevel4Version() {
    return level4Version;
  }

  void setLevel4Version(long version) {
    level4Version = version;
  }

  long getExhaustedVersion() {
    return exhaustedVersion;
  }

  void setExhaustedVersion(long version) {
    exhaustedVersion = version;
  }

  Snapshot createSnapshot() {
    return new Snapshot(
        List.copyOf(appliedCommands),
        forgottenVersion,
        List.copyOf(registrationsByNodeId.values()),
        level4Version,
        exhaustedVersion);
  }

  void installSnapshot(Snapshot snapshot) {
    appliedCommands.clear();
    appliedCommands.addAll(snapshot.appliedCommands);
    forgottenVersion = snapshot.forgottenVersion;
    level4Version = snapshot.level4Version;
    exhaustedVersion = snapshot.exhaustedVersion;
    snapshot.registrations.forEach(this::addRegistration);
  }

  private boolean precedesRegistration(SetNodeMode command) {
    Registration registration = registrationsByNodeId.get(command.nodeId());
    return registration != null && command.baseVersion() < registration.version;
  }
}
