package io.orderbus.broker.primary;

import io.orderbus.node.ControllerClient;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.message.Command.AdminCommand;
import io.orderbus.protocol.message.Command.AdvanceFailback;
import io.orderbus.protocol.message.Command.EndHandover;
import io.orderbus.protocol.message.Command.JoinPrimary;
import io.orderbus.protocol.message.Command.PromoteStandby;
import io.orderbus.protocol.message.Command.ReportPeerTerm;
import io.orderbus.protocol.message.Command.RequestFailback;
import io.orderbus.protocol.message.Command.RequestSwitchover;
import io.orderbus.protocol.message.Command.StartHandover;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.ClusterTerm;
import io.orderbus.protocol.metadata.ClusterTerm.ClusterRole;
import io.orderbus.protocol.metadata.ClusterTerm.Transition;
import io.orderbus.protocol.metadata.LostHistory;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Compares the terms of this cluster and its peer, and sends the command that follows. Every broker
 * does so, and the controllers apply the first command. It also reports this cluster's term to the
 * peer.
 */
public final class TermSync {
  /** A standby cancels a handover in which no stream has confirmed for this long. */
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(3);

  private static final Failure RUNNING_PRIMARY_REFUSAL =
      createRefusal(
          "the primary still answers: use a switchover, or stop it first, or both clusters would take appends");

  private final PrimaryCluster peer;
  private final EventLoop eventLoop;
  private final ClusterMetadata metadata;
  private final ControllerClient controllers;
  private final ObservedTerms observedTerms = new ObservedTerms();
  private final TermReporter reporter;

  private long reportedTermVersion;

  /** The version of this primary's term when a later primary has reported itself, or -1. */
  private long supersededTermVersion = -1;

  private boolean hasLocalCommand;
  private String localFailure = "";

  // The last progress of a handover.
  private long offeredNumber;
  private int confirmedCount;
  private long progressNanos;
  private String handoverObstacle = "";

  public TermSync(
      PrimaryCluster peer,
      EventLoop eventLoop,
      ClusterMetadata metadata,
      ControllerClient controllers) {
    this.peer = peer;
    this.eventLoop = eventLoop;
    this.metadata = metadata;
    this.controllers = controllers;
    this.reporter = new TermReporter(peer, eventLoop);
    peer.addReadListener(this::compareTerms);
  }

  public void handleMetadataUpdate() {
    observedTerms.recordTerm(metadata.getTerm());
    // The first term changes no other.
    if (metadata.getTerm().version() != reportedTermVersion && metadata.getTerm().number() > 0) {
      reportedTermVersion = metadata.getTerm().version();
      reporter.startReports(
          () ->
              new ReportPeerTerm(
                  peer.getLocalIncarnation(), metadata.getTerm(), listBrokerAddresses(metadata)));
    }
    // The last confirmation must not wait for a read of the peer.
    if (peer.findOffer().isPresent()) {
      compareTerms();
    }
  }

  /**
   * Takes a report of a broker of the peer, which repeats it. The result is {@code UNAVAILABLE}
   * until this cluster's term agrees with it.
   */
  public Result handleReport(ReportPeerTerm report) {
    if (metadata.getVersion() == 0) {
      return Failure.createUnavailable("the broker has no metadata");
    }
    ClusterTerm term = metadata.getTerm();
    Optional<Transition> transition =
        term.findTransition(
            peer.getLocalIncarnation(), report.peerIncarnation(), report.peerTerm());
    if (transition.isEmpty()) {
      return new Result.Done();
    }
    if (term.isPrimary() && transition.get().role() == ClusterRole.FENCED) {
      supersededTermVersion = term.version();
    }
    sendLocalCommand(report);
    return Failure.createUnavailable("the cluster's term is changing");
  }

  /**
   * Returns whether this primary has met a later one, and its controllers have yet to fence it. Its
   * owners then take no appends. A restart forgets it, but also needs the controllers.
   */
  public boolean isSuperseded() {
    return metadata.getTerm().version() == supersededTermVersion;
  }

  /** Makes one attempt. The client repeats it while the result is {@code UNAVAILABLE}. */
  public void requestSwitchover(RequestSwitchover request, Consumer<Result> callback) {
    ClusterTerm term = metadata.getTerm();
    if (metadata.getVersion() < request.baseVersion()) {
      callback.accept(Failure.createUnavailable("the broker's metadata is outdated"));
    } else if (term.version() > request.baseVersion()
        && !observedTerms.isStandbySince(request.baseVersion())) {
      callback.accept(
          term.role() == ClusterRole.PRIMARY
              ? new Result.Done()
              : Failure.createUnavailable(
                  "the cluster's term or role has changed during this command, and it is not the primary now"));
    } else if (observedTerms.hasCancelledSince(request.baseVersion())) {
      callback.accept(describeCancellation());
    } else if (term.role() != ClusterRole.STANDBY) {
      callback.accept(
          createRefusal(
              "this cluster is not a standby: use only the addresses of the cluster that is to become the primary"));
    } else if (!peer.isFollowed() || !peer.isAnswering()) {
      callback.accept(Failure.createUnavailable("the broker does not reach the primary"));
    } else if (peer.findOffer().isEmpty()
        && metadata.getFeatureLevel() > peer.getMetadata().getFeatureLevel()) {
      callback.accept(
          createLevelRefusal(
              metadata.getFeatureLevel(),
              peer.getMetadata().getFeatureLevel(),
              "the current primary"));
    } else {
      peer.sendCommand(
          new StartHandover(
              term.number(), peer.getLocalIncarnation(), listBrokerAddresses(metadata)),
          result ->
              callback.accept(
                  result instanceof Failure
                      ? result
                      : Failure.createUnavailable("the switchover is in progress")));
    }
  }

  /** Makes one attempt. The client repeats it while the result is {@code UNAVAILABLE}. */
  public void requestFailback(
      String clusterId, RequestFailback request, Consumer<Result> callback) {
    ClusterTerm term = metadata.getTerm();
    ClusterTerm peerTerm = peer.getMetadata().getTerm();
    if (term.role() != ClusterRole.FENCED) {
      callback.accept(
          term.role() == ClusterRole.STANDBY && !request.isDryRun()
              ? new Result.Done()
              : createRefusal(
                  "this cluster is not fenced: use only the addresses of the old primary, after the promoted cluster has reached it"));
      return;
    }
    if (!peer.isAnswering() || !peerTerm.isPrimary() || peerTerm.number() != term.number()) {
      callback.accept(Failure.createUnavailable("the broker does not reach the primary"));
      return;
    }
    if (peer.getMetadata().getFeatureLevel() > metadata.getFeatureLevel()) {
      callback.accept(
          createLevelRefusal(
              peer.getMetadata().getFeatureLevel(), metadata.getFeatureLevel(), "this cluster"));
      return;
    }
    var plan = new FailbackPlan(clusterId, metadata, peer.getMetadata());
    if (plan.findObstacle().isPresent()) {
      callback.accept(plan.findObstacle().get());
    } else if (request.isDryRun()) {
      callback.accept(new Result.RangesListed(plan.getRanges()));
    } else if (!plan.isExported(request.exportedRanges())) {
      callback.accept(
          createRefusal("the exported ranges lack some unreplicated records: repeat the export"));
    } else {
      controllers.call(
          new AdvanceFailback(term.number(), peerTerm.historyId(), plan.getCuts()), callback);
    }
  }

  /**
   * Makes one attempt. The client repeats it while the result is {@code UNAVAILABLE}.
   *
   * @param checkOtherBrokers collects {@link #checkPromotion} of this cluster's other brokers. One
   *     that does not answer prevents nothing, since a promotion must work with a zone down.
   */
  public void requestPromotion(
      PromoteStandby request,
      Consumer<Consumer<List<Result>>> checkOtherBrokers,
      Consumer<Result> callback) {
    Optional<Failure> refusal = findPromotionRefusal();
    if (refusal.isPresent()) {
      callback.accept(refusal.get());
      return;
    }
    checkOtherBrokers.accept(
        results -> {
          if (!metadata.getTerm().isPrimary() && results.contains(RUNNING_PRIMARY_REFUSAL)) {
            callback.accept(RUNNING_PRIMARY_REFUSAL);
          } else {
            findPromotionRefusal()
                .ifPresentOrElse(callback, () -> sendPromotion(request, callback));
          }
        });
  }

  /** Answers another broker of this cluster, which has a request for a promotion. */
  public Result checkPromotion() {
    return findPromotionRefusal().map(Result.class::cast).orElseGet(Result.Done::new);
  }

  private void sendPromotion(PromoteStandby request, Consumer<Result> callback) {
    long timeMillis =
        metadata.getFeatureLevel() >= LostHistory.FEATURE_LEVEL
            ? controllers.getClock().getTimeMicros() / 1000
            : 0;
    controllers.call(new PromoteStandby(request.baseVersion(), timeMillis), callback);
  }

  /** Returns why a promotion would leave two primaries, as far as this broker knows. */
  public Optional<Failure> findPromotionRefusal() {
    ClusterTerm term = metadata.getTerm();
    ClusterTerm peerTerm = peer.getMetadata().getTerm();
    boolean hasPeerYielded =
        term.role() != ClusterRole.HANDING_OVER
            && (peerTerm.role() == ClusterRole.STANDBY || peerTerm.role() == ClusterRole.FENCED)
            && peerTerm.peerIncarnation() == peer.getLocalIncarnation()
            && (peer.isAnswering() || peerTerm.number() >= term.number());
    if (metadata.getVersion() == 0) {
      return Optional.of(Failure.createUnavailable("the broker has no metadata"));
    }
    if (term.isPrimary() || hasPeerYielded || peer.isSilent()) {
      return Optional.empty();
    }
    return Optional.of(
        peer.isConnected()
            ? RUNNING_PRIMARY_REFUSAL
            : Failure.createUnavailable("the broker is still dialing the primary"));
  }

  /** Returns why the controllers have refused this broker's last command, if they have. */
  Optional<String> findRefusal() {
    return Optional.of(localFailure).filter(message -> !message.isEmpty());
  }

  /** The primary takes no appends until it has learned of the cancellation. */
  private Failure describeCancellation() {
    ClusterTerm peerTerm = peer.getMetadata().getTerm();
    if (!peer.isAnswering() || !peer.isFollowed() || !peerTerm.isPrimary()) {
      return Failure.createUnavailable(
          "the switchover was cancelled, but the primary has not confirmed that it takes appends again. Until the clusters reach each other, neither may take any");
    }
    return createRefusal(
        "the switchover was cancelled after %d s without progress, and the primary continues: %s"
            .formatted(HANDOVER_TIMEOUT.toSeconds(), handoverObstacle));
  }

  private void compareTerms() {
    ClusterTerm term = metadata.getTerm();
    ClusterTerm peerTerm = peer.getMetadata().getTerm();
    long incarnation = peer.getLocalIncarnation();
    long peerIncarnation = peer.getIncarnation();
    if (metadata.isUnused()) {
      // The standby never copies the streams that are deleted already.
      int lastStreamId = Math.max(peerTerm.lastStreamId(), peer.getMetadata().getLastStreamId());
      sendLocalCommand(new JoinPrimary(peerIncarnation, peerTerm.withLastStreamId(lastStreamId)));
    } else if (peer.findOffer().isPresent()) {
      answerOffer(peerTerm);
    } else if (term.findTransition(incarnation, peerIncarnation, peerTerm).isPresent()) {
      sendLocalCommand(
          new ReportPeerTerm(peerIncarnation, peerTerm, listBrokerAddresses(peer.getMetadata())));
    }
  }

  private void answerOffer(ClusterTerm offer) {
    List<StreamMetadata> unconfirmed =
        peer.getMetadata().getStreams().stream()
            .filter(
                source ->
                    metadata
                        .findStream(source.streamId())
                        .filter(mirror -> mirror.hasConfirmedHandover(offer.number()))
                        .isEmpty())
            .toList();
    int streamCount = peer.getMetadata().getStreams().size();
    long nowNanos = eventLoop.getTimeNanos();
    if (offeredNumber != offer.number() || streamCount - unconfirmed.size() > confirmedCount) {
      offeredNumber = offer.number();
      confirmedCount = streamCount - unconfirmed.size();
      progressNanos = nowNanos;
    }
    observedTerms.recordOffer(offer);
    Optional<String> obstacle = findHandoverObstacle(unconfirmed);
    handoverObstacle = obstacle.orElse("a broker did not reach the controllers");
    if (obstacle.isEmpty()) {
      sendLocalCommand(new EndHandover(offer, streamCount, /* isAccepted= */ true));
    } else if (nowNanos - progressNanos >= HANDOVER_TIMEOUT.toNanos()) {
      sendLocalCommand(new EndHandover(offer, streamCount, /* isAccepted= */ false));
    }
  }

  private Optional<String> findHandoverObstacle(List<StreamMetadata> unconfirmed) {
    if (!unconfirmed.isEmpty()) {
      StreamMetadata source = unconfirmed.getFirst();
      // Only the mirror's owner knows the rest.
      String cause =
          metadata
              .findStream(source.streamId())
              .map(
                  mirror ->
                      new StreamComparison(mirror, source)
                          .findHandoverObstacle(/* hasEnd= */ true, /* isReadable= */ true)
                          .orElse("it lacks the last entries, or its history is unreadable"))
              .orElse("this cluster lacks it");
      return Optional.of("stream %s did not catch up: %s".formatted(source.name(), cause));
    }
    return metadata.getStreams().stream()
        .filter(mirror -> peer.findStream(mirror.streamId()).isEmpty())
        .findFirst()
        .map(mirror -> "only this cluster has stream " + mirror.name())
        .or(
            () ->
                Optional.of("the stored rights did not catch up")
                    .filter(_ -> !metadata.getRights().includes(peer.getMetadata().getRights())));
  }

  private void sendLocalCommand(AdminCommand command) {
    if (!hasLocalCommand) {
      hasLocalCommand = true;
      controllers.call(
          command,
          result -> {
            hasLocalCommand = false;
            localFailure =
                result instanceof Failure failure && failure.code() != ErrorCode.UNAVAILABLE
                    ? failure.message()
                    : "";
          });
    }
  }

  private static List<Address> listBrokerAddresses(ClusterMetadata cluster) {
    return cluster.getNodes().stream()
        .filter(node -> node.info().role() == Role.BROKER)
        .map(node -> node.info().address())
        .toList();
  }

  private static Failure createLevelRefusal(
      int primaryLevel, int standbyLevel, String standbyName) {
    return createRefusal(
        "%s has feature level %d, so it could not copy the entries of a primary with level %d. Upgrade it, and run there: orderbus cluster finalize-upgrade"
            .formatted(standbyName, standbyLevel, primaryLevel));
  }

  private static Failure createRefusal(String message) {
    return new Failure(ErrorCode.PRECONDITION_FAILED, message);
  }
}
