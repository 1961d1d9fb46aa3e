package io.orderbus.broker.primary;

import io.orderbus.node.ControllerClient;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.RightsCommands.StoreRights;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.RightsTable;
import java.util.Optional;

/**
 * Merges the stored rights of this cluster and its peer in both directions, after each read of the
 * peer. So a change at either cluster reaches the other, whatever their roles are by then.
 */
public final class RightsSync {
  private final PrimaryCluster peer;
  private final ClusterMetadata metadata;
  private final ControllerClient controllers;
  private boolean hasLocalCommand;
  private boolean hasPeerCommand;
  private String localRefusal = "";

  public RightsSync(PrimaryCluster peer, ClusterMetadata metadata, ControllerClient controllers) {
    this.peer = peer;
    this.metadata = metadata;
    this.controllers = controllers;
    peer.addReadListener(this::compareRights);
  }

  /** Returns why this cluster cannot store the peer's rights, if it cannot. */
  Optional<String> findRefusal() {
    return Optional.of(localRefusal).filter(message -> !message.isEmpty());
  }

  private void compareRights() {
    if (peer.findMismatch().isPresent()) {
      return;
    }
    RightsTable localRights = metadata.getRights();
    RightsTable peerRights = peer.getMetadata().getRights();
    if (localRights.includes(peerRights)) {
      localRefusal = "";
    } else if (metadata.getFeatureLevel() < RightsTable.FEATURE_LEVEL) {
      localRefusal =
          Result.Failure.createLevelTooLow("stored rights", RightsTable.FEATURE_LEVEL).message();
    } else if (!hasLocalCommand) {
      hasLocalCommand = true;
      controllers.call(new StoreRights(metadata.getVersion(), peerRights), this::handleLocalResult);
    }
    if (!hasPeerCommand
        && peer.getMetadata().getFeatureLevel() >= RightsTable.FEATURE_LEVEL
        && !peerRights.includes(localRights)) {
      hasPeerCommand = true;
      peer.sendCommand(
          new StoreRights(peer.getMetadata().getVersion(), localRights),
          _ -> hasPeerCommand = false);
    }
  }

  private void handleLocalResult(Result result) {
    hasLocalCommand = false;
    localRefusal = result instanceof Result.Failure failure ? failure.message() : "";
  }
}
