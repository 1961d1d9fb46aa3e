package io.orderbus.broker;

import io.orderbus.broker.follower.PeerPool;
import io.orderbus.broker.role.BrokerContext;
import io.orderbus.node.SharedRead;
import io.orderbus.node.access.AccessPolicy;
import io.orderbus.node.access.Permission.Right;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.protocol.message.Result.RightsRead;
import io.orderbus.protocol.message.RightsCommands.ReadRights;
import io.orderbus.protocol.message.RightsCommands.StoreRights;
import io.orderbus.protocol.metadata.RightsTable;
import io.orderbus.protocol.metadata.RightsTable.Revocation;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.Connection;
import io.orderbus.transport.Link;
import java.util.ArrayList;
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
 * that was cut off asks each broker that it reconnects to before it forwards anything there.
 */
final class BrokerRights {
  private static final Logger LOG = LoggerFactory.getLogger(BrokerRights.class);

  /** A slow answer must not be lost. The call fails when its connection does. */
  private static final long HANDSHAKE_TIMEOUT_NANOS = TimeUnit.HOURS.toNanos(1);

  // Both are parts of the time in which an endpoint must renew its lease.
  private static final long QUORUM_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long REFRESH_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(750);

  private final BrokerContext broker;
  private final PeerPool peers;
  private final Runnable onChange;
  private final long peerTimeoutNanos;
  private final SharedRead<Boolean> refreshes =
      new SharedRead<>(callback -> new Refresh(callback).start(), succeeded -> !succeeded);
  private AccessPolicy filePolicy;
  private AccessPolicy policy;
  private volatile RightsTable stored = RightsTable.NONE;
  private boolean known;
  private boolean reading;

  /** Runs {@code onChange} after each change of the policy, and when the rights become known. */
  BrokerRights(BrokerContext broker, PeerPool peers, AccessPolicy filePolicy, Runnable onChange) {
    this.broker = broker;
    this.peers = peers;
    this.onChange = onChange;
    this.peerTimeoutNanos = 2 * broker.config().failureTimeout().toNanos();
    this.filePolicy = filePolicy;
    this.policy = filePolicy;
    this.known = filePolicy.isUnrestricted();
    if (!known) {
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

  boolean areKnown() {
    return known;
  }

  Failure createUnknownRightsFailure() {
    return Failure.createUnavailable(
        "broker %s has yet to read the clients' rights from a controller quorum or another broker"
            .formatted(broker.self().nodeId()));
  }

  void setFilePolicy(AccessPolicy newPolicy) {
    filePolicy = newPolicy;
    updatePolicy();
  }

  void handleMetadataUpdate() {
    adoptRights(broker.metadata().getRights(), /* isCurrent= */ false);
    readUnlessKnown();
  }

  void readUnlessKnown() {
    if (known || reading) {
      return;
    }
    reading = true;
    broker
        .controllers()
        .refreshMetadata(
            result -> {
              reading = false;
              List<Link> links = peers.listConnectedLinks();
              if (result instanceof Result.ClusterDescribed) {
                adoptRights(broker.metadata().getRights(), /* isCurrent= */ true);
              } else if (!links.isEmpty()) {
                links
                    .get(broker.eventLoop().getRandom().nextInt(links.size()))
                    .call(createPeerRead(), peerTimeoutNanos, this::handlePeerResult);
              }
            });
  }

  /** Answers {@code command} with the rights that this broker enforces. */
  Result readRights(ReadRights command) {
    return known
        ? new RightsRead(
            broker.metadata().getVersion(),
            broker.metadata().getFeatureLevel(),
            broker.controllers().getClock().getTimeMicros() / 1000,
            stored.computeFingerprint() == command.knownFingerprint() ? RightsTable.NONE : stored)
        : createUnknownRightsFailure();
  }

  /**
   * The same, unless this broker is cut off. An endpoint would otherwise renew its lease here, and
   * append through another broker.
   */
  void readRecentRights(ReadRights command, Consumer<Result> callback) {
    refreshes.readValue(
        succeeded ->
            callback.accept(
                succeeded
                    ? readRights(command)
                    : Failure.createUnavailable(
                        "broker %s reaches neither a controller quorum nor most brokers"
                            .formatted(broker.self().nodeId()))));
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
    return new ReadRights(stored.computeFingerprint(), /* allowsStale= */ true);
  }

  private void handlePeerResult(Result result) {
    if (result instanceof RightsRead read) {
      adoptRights(read.rights(), /* isCurrent= */ true);
    }
  }

  private void adoptRights(RightsTable rights, boolean isCurrent) {
    boolean isNewer = rights.version() > stored.version();
    if (isNewer) {
      stored = rights;
      LOG.info("Enforcing the stored rights of version {}", rights.version());
    }
    if (isNewer || (isCurrent && !known)) {
      known |= isCurrent;
      updatePolicy();
    }
  }

  private void updatePolicy() {
    policy = filePolicy.withStoredRights(stored);
    onChange.run();
  }

  /** Reads the rights from a controller quorum, or if that takes long, from most brokers. */
  private final class Refresh {
    private final Consumer<Boolean> callback;
    private final List<Cancellable> timers = new ArrayList<>();
    private int brokerCount = 1;
    private boolean ended;

    Refresh(Consumer<Boolean> callback) {
      this.callback = callback;
    }

    void start() {
      timers.add(broker.eventLoop().schedule(QUORUM_WAIT_NANOS, this::askPeers));
      timers.add(broker.eventLoop().schedule(REFRESH_TIMEOUT_NANOS, () -> end(false)));
      broker
          .controllers()
          .refreshMetadata(
              result -> {
                if (result instanceof Result.ClusterDescribed) {
                  end(true);
                }
              });
    }

    private void askPeers() {
      for (Link link : peers.listConnectedLinks()) {
        link.call(createPeerRead(), REFRESH_TIMEOUT_NANOS, this::countAnswer);
      }
    }

    private void countAnswer(Result result) {
      handlePeerResult(result);
      if (result instanceof RightsRead
          && 2 * ++brokerCount > broker.metadata().countNodes(Role.BROKER)) {
        end(true);
      }
    }

    private void end(boolean succeeded) {
      if (!ended) {
        ended = true;
        timers.forEach(Cancellable::cancel);
        callback.accept(succeeded);
      }
    }
  }
}
