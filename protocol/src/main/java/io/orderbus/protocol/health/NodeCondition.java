package io.orderbus.protocol.health;

import io.orderbus.protocol.WireVersions;
import io.orderbus.protocol.codec.Since;
import java.util.List;
import java.util.Objects;

/**
 * What only a node itself knows about its state.
 *
 * @param release the version of its software
 * @param full whether a target has only its reserve of space left
 * @param objectStoreError a broker's latest failure of the object store, or empty once it works
 * @param unreachableTargetIds the running targets that do not answer a broker's synced probe
 * @param servedStreamIds the streams that a broker owns and can commit to
 * @param unavailableStreamIds the streams that a broker owns and cannot commit to
 * @param damagedReplicas the corruption that a broker's takeovers have found
 * @param problems the current problems that the node's components report
 * @param sharedSettings the settings that must be equal on all nodes, or none if they are unknown
 */
public record NodeCondition(
    String nodeId,
    String release,
    WireVersions wireVersions,
    boolean full,
    String objectStoreError,
    List<String> unreachableTargetIds,
    List<Integer> servedStreamIds,
    List<Integer> unavailableStreamIds,
    List<Replica> damagedReplicas,
    List<ReportedProblem> problems,
    AccessDigests accessDigests,
    @Since(4) List<Setting> sharedSettings) {

  /** The version in the jar's manifest. */
  public static final String RELEASE =
      Objects.requireNonNullElse(
          NodeCondition.class.getPackage().getImplementationVersion(), "unpackaged");

  /** One target's copy of a stream's open segment. */
  public record Replica(int streamId, String targetId) {}

  /** A setting in force, as in a configuration file. */
  public record Setting(String name, String value) {}

  /** Returns the condition of a controller or target of this release. */
  public static NodeCondition create(
      String nodeId, boolean full, List<ReportedProblem> problems, AccessDigests accessDigests) {
    return new NodeCondition(
        nodeId,
        RELEASE,
        WireVersions.CURRENT,
        full,
        "",
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        problems,
        accessDigests,
        List.of());
  }

  public NodeCondition withVersionsAndSettings(WireVersions versions, List<Setting> settings) {
    return new NodeCondition(
        nodeId,
        release,
        versions,
        full,
        objectStoreError,
        unreachableTargetIds,
        servedStreamIds,
        unavailableStreamIds,
        damagedReplicas,
        problems,
        accessDigests,
        settings);
  }
}
