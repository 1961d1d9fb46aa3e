package io.orderbus.broker.primary;

import io.orderbus.node.ControllerClient;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.RightsCommands.StoreRights;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.RightsTable;
import io.orderbus.protocol.metadata.RightsTable.PeerCluster;
import io.orderbus.protocol.metadata.Role;
import java.util.List;
import java.util.Optional;

/**
 * Merges the stored rights of this cluster and its peer in both directions, after each read of the
 * peer. So a change at either cluster reaches the other, whatever their roles are by then. It also
 * records each cluster in the other's table, so that a command can confirm its change in both.
 */
public final class RightsSync {
  private final PrimaryCluster peer;
  private final ClusterMetadata metadata;
  private final ControllerClient controllers;
  private boolean hasLocalCommand;
  private boolean hasPeerCommand;
  private String localRefusal = "";

  public RightsSync(
      PrimaryCluster peer,
      ClusterMetadata metadata,
      ControllerClient controllers,
      boolean enforcesRights) {
    this.peer = peer;
    this.metadata = metadata;
    this.controllers = controllers;
    if (enforcesRights) {
      peer.addReadListener(this::compareRights);
    }
  }

  /** Returns why this cluster cannot store the peer's rights, if it cannot. */
  Optional<String> findRefusal() {
    return Optional.of(localRefusal).filter(message -> !message.isEmpty());
  }

  private void compareRights() {
    if (peer.findMismatch().isPresent()) {
      return;
    }
    if (metadata.getRights().includes(peer.getMetadata().getRights())) {
      localRefusal = "";
    } else if (metadata.getFeatureLevel() < RightsTable.FEATURE_LEVEL) {
      localRefusal =
          Result.Failure.createLevelTooLow("stored rights", RightsTable.FEATURE_LEVEL).message();
    }
    if (!hasLocalCommand) {
      findChange(metadata, peer.getMetadata(), peer.getIncarnation())
          .ifPresent(
              change -> {
                hasLocalCommand = true;
                controllers.call(change, this::handleLocalResult);
              });
    }
    if (!hasPeerCommand) {
      findChange(peer.getMetadata(), metadata, peer.getLocalIncarnation())
          .ifPresent(
              change -> {
                hasPeerCommand = true;
                peer.sendCommand(change, _ -> hasPeerCommand = false);
              });
    }
  }

  /** Returns the command that gives {@code destination} what it lacks of {@code source}. */
  private static Optional<StoreRights> findChange(
      ClusterMetadata destination, ClusterMetadata source, long sourceIncarnation) {
    RightsTable rights = source.getRights();
    boolean lacksRights =
        destination.getFeatureLevel() >= RightsTable.FEATURE_LEVEL
            && !destination.getRights().includes(rights);
    Optional<RightsTable> change =
        lacksRights
            ? Optional.of(new RightsTable(rights.grants(), rights.revocations(), rights.version()))
            : findPeerChange(destination, source, sourceIncarnation).map(RightsTable::ofPeer);
    return change.map(table -> new StoreRights(destination.getVersion(), table));
  }

  private static Optional<PeerCluster> findPeerChange(
      ClusterMetadata destination, ClusterMetadata source, long sourceIncarnation) {
    List<Address> addresses =
        source.getNodes().stream()
            .filter(node -> node.info().role() == Role.BROKER)
            .map(node -> node.info().address())
            .toList();
    PeerCluster recorded =
        destination
            .getRights()
            .findPeer(sourceIncarnation)
            .orElse(new PeerCluster(sourceIncarnation, 0, List.of()));
    // A forgotten cluster that answers is recorded again, whatever its version.
    boolean isOutdated =
        recorded.isForgotten()
            || (source.getVersion() > recorded.revision()
                && !addresses.equals(recorded.brokerAddresses()));
    return isOutdated
            && !addresses.isEmpty()
            && destination.getFeatureLevel() >= RightsTable.LEASE_FEATURE_LEVEL
        ? Optional.of(
            new PeerCluster(
                sourceIncarnation,
                Math.max(source.getVersion(), recorded.revision() + 1),
                addresses))
        : Optional.empty();
  }

  private void handleLocalResult(Result result) {
    hasLocalCommand = false;
    localRefusal = result instanceof Result.Failure failure ? failure.message() : "";
  }
}
