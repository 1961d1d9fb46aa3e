package io.orderbus.controller.state;

import io.orderbus.controller.state.Decision.PutTerm;
import io.orderbus.protocol.message.Command.AdvanceFailback;
import io.orderbus.protocol.message.Command.EndHandover;
import io.orderbus.protocol.message.Command.JoinPrimary;
import io.orderbus.protocol.message.Command.PromoteStandby;
import io.orderbus.protocol.message.Command.ReportPeerTerm;
import io.orderbus.protocol.message.Command.StartHandover;
import io.orderbus.protocol.message.Command.TermCommand;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.ClusterTerm;
import io.orderbus.protocol.metadata.ClusterTerm.ClusterRole;
import io.orderbus.protocol.metadata.ClusterTerm.Transition;
import io.orderbus.protocol.metadata.LostHistory;
import io.orderbus.protocol.metadata.Origin;
import io.orderbus.protocol.metadata.StreamAttribute.Deleting;
import io.orderbus.protocol.metadata.StreamAttribute.Mirror;
import io.orderbus.protocol.metadata.StreamAttribute.Truncation;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;

/**
 * Decides one change of the cluster's term, which gets {@code version}. If that starts or ends the
 * appends, all streams get their next epoch in the same change. See spec/standby.pml.
 *
 * @param lastStreamId the highest id that the cluster has assigned or copied
 */
record TermTransitions(ClusterMetadata metadata, long incarnation, int lastStreamId, long version) {
  private static final int FEATURE_LEVEL = 4;

  /** Returns {@code term} with a history id that no other cluster or version has. */
  static ClusterTerm startHistory(ClusterTerm term, long incarnation, long version) {
    return term.withRole(term.number(), term.role(), version)
        .withHistoryId((incarnation + version) & Long.MAX_VALUE);
  }

  Decision decideCommand(TermCommand command) {
    if (metadata.getFeatureLevel() < FEATURE_LEVEL) {
      return Decision.createRefusal("the cluster's upgrade is not finalized");
    }
    ClusterTerm term = metadata.getTerm().resolveIds(incarnation);
    return switch (command) {
      case JoinPrimary join -> joinPrimary(term, join);
      case ReportPeerTerm report ->
          term.findTransition(incarnation, report.peerIncarnation(), report.peerTerm())
              .filter(
                  transition ->
                      !term.isPrimary()
                          || transition.role() == ClusterRole.FENCED
                          || metadata.getFeatureLevel() >= LostHistory.FEATURE_LEVEL)
              .map(transition -> followPeer(term, report, transition))
              .orElse(Decision.DONE);
      case StartHandover start -> startHandover(term, start);
      case EndHandover end -> endHandover(term, end);
      case AdvanceFailback failback -> advanceFailback(term, failback);
      case PromoteStandby promote -> promoteStandby(term, promote);
    };
  }

  private Decision joinPrimary(ClusterTerm term, JoinPrimary command) {
    if (!metadata.isUnused()) {
      return term.peerIncarnation() == command.primaryIncarnation()
          ? Decision.DONE
          : Decision.createRefusal("this cluster has streams of its own, or another primary");
    }
    ClusterTerm primary = command.primaryTerm().resolveIds(command.primaryIncarnation());
    return new PutTerm(
        primary
            .withRole(primary.number(), ClusterRole.STANDBY, version)
            .withPeer(command.primaryIncarnation(), List.of())
            .withLastStreamId(command.primaryTerm().lastStreamId()),
        List.of());
  }

  private Decision followPeer(ClusterTerm term, ReportPeerTerm report, Transition transition) {
    ClusterTerm next =
        term.withRole(transition.number(), transition.role(), version)
            .withPeer(report.peerIncarnation(), report.peerAddresses())
            // A later promotion must skip the ids that the peer's promotion has made available.
            .withLastStreamId(Math.max(term.lastStreamId(), report.peerTerm().lastStreamId()));
    if (next.role() == ClusterRole.STANDBY && report.peerTerm().role() == ClusterRole.PROMOTED) {
      next = next.withHistoryId(report.peerTerm().historyId());
    }
    return changeRole(term, next);
  }

  private Decision startHandover(ClusterTerm term, StartHandover command) {
    if (term.number() > command.termNumber()) {
      return Decision.DONE;
    }
    if (!term.isPrimary() || term.number() != command.termNumber()) {
      return Decision.createRefusal("the cluster that the standby follows is not the primary");
    }
    Optional<StreamMetadata> pending =
        metadata.getStreams().stream()
            .filter(stream -> stream.isMirror() || stream.isLossAccepted() || stream.isDeleting())
            .findFirst();
    if (pending.isPresent()) {
      return Decision.createFailure(
          ErrorCode.UNAVAILABLE,
          "the primary has not completed the promotion, accepted loss or deletion of stream \"%s\""
              .formatted(pending.get().name()));
    }
    return changeRole(
        term,
        term.withRole(term.number() + 1, ClusterRole.HANDING_OVER, version)
            .withPeer(command.standbyIncarnation(), command.standbyAddresses())
            .withLastStreamId(lastStreamId));
  }

  private Decision endHandover(ClusterTerm term, EndHandover command) {
    ClusterTerm offer = command.offer();
    if (!offer.isOfferTo(incarnation, term)) {
      return Decision.DONE;
    }
    if (!command.isAccepted()) {
      return changeRole(term, term.withRole(offer.number() + 1, ClusterRole.STANDBY, version));
    }
    if (metadata.getStreams().size() != command.streamCount()
        || !metadata.getStreams().stream()
            .allMatch(stream -> stream.hasConfirmedHandover(offer.number()))) {
      return Decision.createRefusal("not every stream has confirmed the handover");
    }
    return changeRole(
        term,
        term.withRole(offer.number(), ClusterRole.PRIMARY, version)
            .withHistoryId(offer.historyId())
            .withLastStreamId(offer.lastStreamId()));
  }

  /** It passes the number of an offer that it has not seen. The owners end the mirrors. */
  private Decision promoteStandby(ClusterTerm term, PromoteStandby command) {
    if (term.role() == ClusterRole.PROMOTED) {
      return Decision.DONE;
    }
    if (term.isPrimary()) {
      return Decision.createRefusal(
          "this cluster is not a standby, or has never reached its primary");
    }
    if (term.version() > command.baseVersion()) {
      return Decision.createRefusal("the cluster's term has changed during this command");
    }
    List<String> orphanedNames =
        metadata.getStreams().stream()
            .filter(stream -> MirrorTransitions.isOrphaned(stream) && !stream.isDeleting())
            .map(StreamMetadata::name)
            .toList();
    if (!orphanedNames.isEmpty()) {
      return Decision.createRefusal(
          "the primary has lost stream \"%s\" from its metadata, and may have another stream of that name (1 of %d such streams). Read what you need, and then run here: orderbus stream delete STREAM"
              .formatted(orphanedNames.getFirst(), orphanedNames.size()));
    }
    LostHistory lost =
        LostHistory.startPromotion(
            metadata.getFeatureLevel(),
            lastStreamId,
            /* isOdd= */ incarnation > term.peerIncarnation());
    long number = Math.max(term.number() + 2, command.timeMillis());
    return new PutTerm(
        startHistory(term.withRole(number, ClusterRole.PROMOTED, version), incarnation, version)
            .withLastStreamId(lost.skipStreamIds(lastStreamId)),
        List.of());
  }

  /**
   * The cluster keeps its history id until no stream has an unreplicated record. The next epoch
   * then keeps the new records from each broker that has not announced the new id.
   */
  private Decision advanceFailback(ClusterTerm term, AdvanceFailback command) {
    if (term.role() != ClusterRole.FENCED || term.number() != command.termNumber()) {
      return term.role() == ClusterRole.STANDBY
          ? Decision.DONE
          : Decision.createFailure(ErrorCode.UNAVAILABLE, "the cluster's term has changed");
    }
    List<StreamMetadata> cutStreams =
        command.cuts().stream()
            .flatMap(
                cut ->
                    metadata
                        .findStream(cut.streamId())
                        .filter(
                            stream ->
                                !stream.isDeleting()
                                    && (stream.findAttribute(Truncation.class).isEmpty()
                                        || isLateDeletion(cut)))
                        .map(stream -> orderCut(stream, cut.origins()))
                        .stream())
            .toList();
    if (!cutStreams.isEmpty()) {
      return new PutTerm(term.withRole(term.number(), term.role(), version), cutStreams);
    }
    for (StreamMetadata stream : metadata.getStreams()) {
      if (stream.isDeleting() || stream.findPendingTruncation().isPresent()) {
        return Decision.createFailure(
            ErrorCode.UNAVAILABLE,
            "the failback has yet to truncate or delete stream \"%s\"".formatted(stream.name()));
      }
    }
    return new PutTerm(
        term.withRole(term.number(), ClusterRole.STANDBY, version)
            .withHistoryId(command.historyId()),
        metadata.getStreams().stream()
            .map(stream -> stream.withoutAttribute(Truncation.class, version))
            .map(this::grantNextEpoch)
            .toList());
  }

  /** A truncation can wait for the peer's stream, which the peer can delete meanwhile. */
  private boolean isLateDeletion(AdvanceFailback.Cut cut) {
    return cut.origins().isEmpty() && metadata.getFeatureLevel() >= Mirror.COMPARISON_FEATURE_LEVEL;
  }

  private StreamMetadata orderCut(StreamMetadata stream, List<Origin> origins) {
    return origins.isEmpty()
        ? stream
            .withNextEpoch("", 0, version)
            .withAttribute(new Deleting(/* deleteObjects= */ true), version)
        : MirrorTransitions.orderTruncation(metadata, stream, origins, version);
  }

  private StreamMetadata grantNextEpoch(StreamMetadata stream) {
    return stream.withNextEpoch(stream.ownerId(), stream.ownerBootId(), version);
  }

  private Decision changeRole(ClusterTerm term, ClusterTerm next) {
    if (term.isPrimary() == next.isPrimary()) {
      return new PutTerm(next, List.of());
    }
    BiFunction<StreamMetadata, Long, StreamMetadata> change =
        next.isPrimary() ? MirrorTransitions::endMirror : MirrorTransitions::startMirror;
    return new PutTerm(
        next,
        metadata.getStreams().stream()
            .filter(stream -> !stream.isDeleting())
            .map(stream -> change.apply(stream, version))
            .map(this::grantNextEpoch)
            .toList());
  }
}
