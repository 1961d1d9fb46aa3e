package io.orderbus.broker;

import io.orderbus.broker.follower.PeerPool;
import io.orderbus.broker.role.BrokerContext;
import io.orderbus.node.access.AccessPolicy;
import io.orderbus.node.access.Permission.Right;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.protocol.message.Result.RightsRead;
import io.orderbus.protocol.message.RightsCommands.ReadRights;
import io.orderbus.protocol.message.RightsCommands.StoreRights;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.RightsTable;
import io.orderbus.protocol.metadata.RightsTable.Revocation;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.Connection;
import io.orderbus.transport.Link;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The rights that this broker enforces: its file's, and the newest stored ones that it has from its
 * metadata or from another broker.
 *
 * <p>A new run's first metadata can be from a controller that lags. So its rights are
 * <em>known</em> only after a linearizable read, or an answer of a broker that knows them. A broker
 * that was cut off asks each broker that it reconnects to before it forwards anything there. It
 * serves clients only while it also has its {@link RightsLease}.
 */
final class BrokerRights {
  private static final Logger LOG = LoggerFactory.getLogger(BrokerRights.class);

  /** A slow answer must not be lost. The call fails when its connection does. */
  private static final long HANDSHAKE_TIMEOUT_NANOS = TimeUnit.HOURS.toNanos(1);

  private final BrokerContext broker;
  private final PeerPool peers;
  private final Runnable onChange;
  private final long peerTimeoutNanos;
  private final boolean unrestricted;
  private final Runnable onServiceChange;
  private final Runnable onLeaseLoss;
  private final RightsLease lease;
  private final ForwardingBrokers forwarders;
  private AccessPolicy filePolicy;
  private AccessPolicy policy;
  private volatile RightsTable stored = RightsTable.NONE;
  private boolean known;
  private boolean reading;
  private boolean returning;
  private long metadataRightsVersion;

  /**
   * Runs {@code onChange} after each change of the policy, and {@code onServiceChange} when {@link
   * #mayServe} may have changed. Runs {@code onLeaseLoss} after each failed renewal of an expired
   * lease.
   */
  BrokerRights(
      BrokerContext broker,
      PeerPool peers,
      AccessPolicy filePolicy,
      Runnable onChange,
      Runnable onServiceChange,
      Runnable onLeaseLoss) {
    this.onLeaseLoss = onLeaseLoss;
    this.onServiceChange = onServiceChange;
    this.broker = broker;
    this.peers = peers;
    this.onChange = onChange;
    this.peerTimeoutNanos = 2 * broker.config().failureTimeout().toNanos();
    this.filePolicy = filePolicy;
    this.policy = filePolicy;
    this.unrestricted = filePolicy.isUnrestricted();
    this.known = unrestricted;
    this.forwarders = new ForwardingBrokers(broker.eventLoop());
    this.lease = new RightsLease(broker, new LeaseListener());
    if (!unrestricted) {
      lease.startRenewals();
      peers.setHandshake(this::readAfterConnect);
    }
  }

  AccessPolicy getPolicy() {
    return policy;
  }

  /** Any thread may call this. */
  RightsTable getStoredRights() {
    return stored;
  }

  /** Returns whether the policy has every confirmed change, as of {@link #checkLease}. */
  boolean mayServe() {
    return unrestricted || (known && lease.isHeld());
  }

  /** Call this before each message of a client. */
  void checkLease() {
    lease.checkExpiry();
  }

  /** Returns whether an open subscription may get an entry now. */
  boolean mayDeliver() {
    return unrestricted || lease.hasTimeLeft();
  }

  Failure createUnknownRightsFailure() {
    return Failure.createUnavailable(
        (known
                ? "broker %s cannot confirm the clients' rights: it reaches neither a controller quorum nor storage targets in two zones"
                : "broker %s has yet to read the clients' rights from a controller quorum or another broker")
            .formatted(broker.self().nodeId()));
  }

  void setFilePolicy(AccessPolicy newPolicy) {
    filePolicy = newPolicy;
    updatePolicy();
  }

  void handleMetadataUpdate() {
    RightsTable rights = broker.metadata().getRights();
    if (rights.version() > metadataRightsVersion) {
      metadataRightsVersion = rights.version();
      adoptRights(rights, /* isCurrent= */ false);
    }
    if (!mayServe()) {
      lease.renewIfDue();
    }
  }

  /** Asks another broker, since the lease's reads of the controllers may all fail. */
  void readUnlessKnown() {
    if (known || reading || !lease.isHeld()) {
      return;
    }
    List<Link> links = peers.listConnectedLinks();
    if (!links.isEmpty()) {
      reading = true;
      links
          .get(broker.eventLoop().getRandom().nextInt(links.size()))
          .call(
              createPeerRead(),
              peerTimeoutNanos,
              result -> {
                reading = false;
                handlePeerResult(result);
              });
    }
  }

  /** Answers another broker, and records the version with which that forwards. */
  Result answerPeerRead(Connection sender, ReadRights command) {
    forwarders.recordRead(sender, command, known ? stored.version() : 0);
    return readRights(command);
  }

  void removePeerConnection(Connection connection) {
    forwarders.removeConnection(connection);
  }

  /** Answers {@code command} with the rights that this broker enforces. */
  Result readRights(ReadRights command) {
    return known
        ? new RightsRead(
            broker.metadata().getVersion(),
            broker.metadata().getFeatureLevel(),
            broker.controllers().getClock().getTimeMicros() / 1000,
            stored.computeFingerprint() == command.knownFingerprint()
                    || stored.version() < command.enforcedVersion()
                ? RightsTable.NONE
                : stored)
        : createUnknownRightsFailure();
  }

  /**
   * The same, unless this broker is cut off. An endpoint would otherwise renew its lease here, and
   * append through another broker.
   */
  void readRecentRights(ReadRights command, Consumer<Result> callback) {
    lease.renewLease(
        succeeded ->
            callback.accept(succeeded ? readRights(command) : createUnknownRightsFailure()));
  }

  /** Reports whether this broker enforces {@code version}, after asking the others if not. */
  void confirmRights(long version, Consumer<Result> callback) {
    if (known && stored.version() >= version) {
      callback.accept(new Result.Done());
      return;
    }
    peers.callAll(
        createPeerRead(),
        peerTimeoutNanos,
        results -> {
          results.forEach(this::handlePeerResult);
          callback.accept(
              known && stored.version() >= version
                  ? new Result.Done()
                  : createUnknownRightsFailure());
        });
  }

  /** Returns why the controllers must not get {@code command}, whose contents are valid. */
  Optional<Failure> findRefusal(StoreRights command, Connection sender) {
    if (policy.isUnrestricted()) {
      return Optional.of(
          new Failure(
              ErrorCode.PRECONDITION_FAILED, "a cluster without TLS cannot enforce any rights"));
    }
    if (broker.metadata().getFeatureLevel() < RightsTable.FEATURE_LEVEL) {
      return Optional.of(
          broker.metadata().getVersion() < command.baseVersion()
              ? Failure.createUnavailable("the broker's metadata is outdated")
              : Failure.createLevelTooLow("stored rights", RightsTable.FEATURE_LEVEL));
    }
    if (!command.rights().peers().isEmpty()
        && broker.metadata().getFeatureLevel() < RightsTable.LEASE_FEATURE_LEVEL) {
      return Optional.of(
          Failure.createUnavailable("the broker's feature level has no peer clusters"));
    }
    if (sender.getPeer().role() != Role.CLIENT) {
      return Optional.empty();
    }
    // A future time would override the other cluster's later changes, or leave no later time. It
    // can also mean that this broker lags, so the client tries the others.
    long timeMillis = command.rights().grants().changeTimeMillis();
    if (timeMillis > stored.grants().changeTimeMillis() + 1
        && broker.controllers().getClock().isInFuture(timeMillis * 1000)) {
      return Optional.of(
          Failure.createUnavailable(
              "changeTimeMillis=%d is after the cluster time".formatted(timeMillis)));
    }
    for (Revocation revocation : command.rights().revocations()) {
      if (isOnlyANode(revocation.clientName())) {
        return Optional.of(
            new Failure(
                ErrorCode.INVALID_ARGUMENT,
                "%s is a node, whose certificate only a new authority revokes: see cluster certificate rotate-ca"
                    .formatted(revocation.clientName())));
      }
    }
    // A caller that keeps its right proves that one administrator remains, and has a key.
    String name = sender.getPeer().nodeId();
    AccessPolicy changed = filePolicy.withStoredRights(stored.merge(command.rights(), 0));
    return changed
        .findRevocation(name, sender.getPeerSerialNumber())
        .or(() -> changed.findDenial(name, Right.ADMINISTER_CLUSTER))
        .map(
            denial ->
                new Failure(
                    ErrorCode.PRECONDITION_FAILED,
                    "the change would lock out its caller (%s): make it with the credentials of another administrator"
                        .formatted(denial)));
  }

  private boolean isOnlyANode(String name) {
    return !policy.hasAnyRight(name)
        && (broker.metadata().findNode(name).isPresent()
            || broker.config().controllers().containsKey(name));
  }

  private void readAfterConnect(Link link, Runnable onEnd) {
    link.call(
        createPeerRead(),
        HANDSHAKE_TIMEOUT_NANOS,
        result -> {
          handlePeerResult(result);
          onEnd.run();
        });
  }

  private ReadRights createPeerRead() {
    return new ReadRights(stored.computeFingerprint(), /* allowsStale= */ true, stored.version());
  }

  private void handlePeerResult(Result result) {
    if (result instanceof RightsRead read) {
      adoptRights(read.rights(), /* isCurrent= */ true);
    }
  }

  @SuppressWarnings("ReferenceEquality") // A merge without a change returns the same instance.
  private void adoptRights(RightsTable rights, boolean isCurrent) {
    RightsTable merged = stored.mergeCopy(rights);
    if (merged != stored) {
      stored = merged;
      LOG.info("Enforcing the stored rights of version {}", merged.version());
      updatePolicy();
      forwarders.requireVersion(merged.version());
      peers.callAll(createPeerRead(), peerTimeoutNanos, _ -> {});
    }
    if (isCurrent && !known) {
      known = true;
      onServiceChange.run();
    }
  }

  private void updatePolicy() {
    policy = filePolicy.withStoredRights(stored);
    onChange.run();
  }

  /** The controllers have had {@code stored}, so they have lost the changes that they lack. */
  private void returnLostChanges() {
    ClusterMetadata metadata = broker.metadata();
    if (!returning
        && metadata.getRights().computeFingerprint() != stored.computeFingerprint()
        && metadata.getVersion() >= stored.version()
        && metadata.getFeatureLevel() >= RightsTable.FEATURE_LEVEL
        && !metadata.getRights().includesWithPeers(stored)) {
      returning = true;
      LOG.warn("Storing the rights of version {} again: the metadata lacks them", stored.version());
      broker
          .controllers()
          .call(new StoreRights(metadata.getVersion(), stored), _ -> returning = false);
    }
  }

  private final class LeaseListener implements RightsLease.Listener {
    @Override
    public RightsTable getStoredRights() {
      return stored;
    }

    @Override
    public void handleCurrentMetadata() {
      adoptRights(RightsTable.NONE, /* isCurrent= */ true);
      returnLostChanges();
    }

    @Override
    public void handleTargetRights(RightsTable rights) {
      adoptRights(rights, /* isCurrent= */ false);
    }

    @Override
    public void handleLeaseChange() {
      if (!lease.isHeld()) {
        LOG.warn("Serving no client: {}", createUnknownRightsFailure().message());
      }
      onServiceChange.run();
    }

    @Override
    public void handleLeaseLoss() {
      onLeaseLoss.run();
    }
  }
}
