package io.orderbus.broker.primary;

import io.orderbus.node.ClusterClock;
import io.orderbus.protocol.health.Problem.Kind;
import io.orderbus.protocol.health.ReportedProblem;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.protocol.statistics.StreamStatistics.Lag;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Knows the mirrors that this broker owns, and reports their lag. A mirror that has caught up has
 * the lag of its link, so only the others are visited.
 */
public final class StandbyMonitor {
  /** A mirror that this broker owns. */
  public interface Member {
    /** The stream's metadata has changed in the primary, or the term of either cluster. */
    void handlePrimaryChange();

    Lag computeLag();

    void reportProblems(Consumer<ReportedProblem> sink);
  }

  /** A longer lag is a problem. */
  public static final Duration MAX_LAG = Duration.ofSeconds(5);

  private static final long LAG_STEP_MILLIS = 100;
  private static final String LINK_ACTION =
      "Check the primary, the network to it, and the key \"primary\". Replication resumes by itself.";

  private final PrimaryCluster primary;
  private final SettingsSync settings;
  private final RightsSync rights;
  private final TermSync terms;
  private final ClusterMetadata metadata;
  private final ClusterClock clock;
  private final Map<Integer, Member> membersByStreamId = new HashMap<>();
  private final Set<Member> laggingMembers = new LinkedHashSet<>();

  // The versions of both clusters' terms that the members have seen.
  private long termVersion;
  private long peerTermVersion;

  public StandbyMonitor(
      PrimaryCluster primary,
      SettingsSync settings,
      RightsSync rights,
      TermSync terms,
      ClusterMetadata metadata,
      ClusterClock clock) {
    this.primary = primary;
    this.settings = settings;
    this.rights = rights;
    this.metadata = metadata;
    this.clock = clock;
    this.terms = terms;
    primary.addReadListener(this::handleTerms);
    primary.addStreamListener(
        streamId ->
            Optional.ofNullable(membersByStreamId.get(streamId))
                .ifPresent(Member::handlePrimaryChange));
  }

  /** Returns the problem of a stream that is further behind than {@link #MAX_LAG}. */
  public static ReportedProblem createLagProblem(int streamId, String cause) {
    return ReportedProblem.ofStream(
        Kind.STANDBY_LAGGING,
        streamId,
        "over %d s behind the primary: %s.".formatted(MAX_LAG.toSeconds(), cause),
        LINK_ACTION);
  }

  public PrimaryCluster getPrimary() {
    return primary;
  }

  public TermSync getTerms() {
    return terms;
  }

  public void handleMetadataUpdate(MetadataUpdate update) {
    if (metadata.getTerm().version() != termVersion) {
      primary.handleTermChange();
      handleTerms();
    }
    settings.handleMetadataUpdate(update);
    terms.handleMetadataUpdate();
  }

  private void handleTerms() {
    long newPeerVersion = primary.getMetadata().getTerm().version();
    if (metadata.getTerm().version() != termVersion || newPeerVersion != peerTermVersion) {
      termVersion = metadata.getTerm().version();
      peerTermVersion = newPeerVersion;
      settings.compareAllStreams();
      membersByStreamId.values().forEach(Member::handlePrimaryChange);
    }
  }

  /** Adds a mirror that has not caught up. */
  public void addMember(int streamId, Member member) {
    membersByStreamId.put(streamId, member);
    laggingMembers.add(member);
  }

  public void removeMember(int streamId) {
    laggingMembers.remove(membersByStreamId.remove(streamId));
  }

  /**
   * Records whether {@code member} has a feed, has committed all that the feed has announced, and
   * copies no snapshot.
   */
  public void setCaughtUp(Member member, boolean caughtUp) {
    if (caughtUp) {
      laggingMembers.remove(member);
    } else {
      laggingMembers.add(member);
    }
  }

  /** Returns the lag of each mirror that this broker serves, by stream name. */
  public Map<String, Lag> computeLags() {
    Map<String, Lag> lagsByName = new HashMap<>();
    membersByStreamId.forEach(
        (streamId, member) ->
            metadata
                .findStream(streamId)
                .ifPresent(stream -> lagsByName.put(stream.name(), member.computeLag())));
    return lagsByName;
  }

  public void reportProblems(Consumer<ReportedProblem> sink) {
    if (terms.isSuperseded()) {
      sink.accept(
          ReportedProblem.ofNode(
              Kind.STANDBY_STOPPED,
              "takes no appends: the other cluster is the primary of a later term.",
              "Restore the controller quorum, which then fences this cluster."));
    }
    switch (metadata.getTerm().role()) {
      case PRIMARY -> {
        if (metadata.getTerm().version() == 0 && primary.isConfigured()) {
          reportReplication(sink);
        }
      }
      case PROMOTED -> {}
      case STANDBY -> reportReplication(sink);
      case HANDING_OVER ->
          sink.accept(
              ReportedProblem.ofNode(
                  Kind.STANDBY_STOPPED,
                  "takes no appends until the standby has accepted or cancelled the switchover.",
                  "Check the standby, and the network to it. If it is lost, run here: orderbus cluster promote"));
      case FENCED ->
          sink.accept(
              ReportedProblem.ofNode(
                  Kind.STANDBY_STOPPED,
                  "part of a fenced cluster: the other one was promoted. This one may have acknowledged records that the other lacks.",
                  "To export those records and make it a standby, run here: orderbus cluster failback --export FILE"));
    }
  }

  private void reportReplication(Consumer<ReportedProblem> sink) {
    Optional<String> mismatch = primary.findMismatch();
    if (mismatch.isPresent()) {
      sink.accept(
          ReportedProblem.ofNode(
              Kind.STANDBY_STOPPED,
              "replicates nothing: %s.".formatted(mismatch.get()),
              "Correct the key \"primary\", and restart the broker."));
      return;
    }
    settings
        .findUncopyableStream(MAX_LAG.toNanos())
        .ifPresent(
            source ->
                sink.accept(
                    ReportedProblem.ofNode(
                        Kind.STANDBY_STOPPED,
                        "cannot copy stream %s: this cluster has deleted streamId=%d, and the primary has it after a loss of metadata."
                            .formatted(source.name(), source.streamId()),
                        "Delete that stream in the primary again, or replace this cluster with an empty standby.")));
    long linkLagMicros =
        primary.findOldestClockMicros().stream()
            .map(micros -> clock.getTimeMicros() - micros)
            .findFirst()
            .orElse(0);
    findBrokerDelay(linkLagMicros)
        .ifPresent(
            text -> sink.accept(ReportedProblem.ofNode(Kind.STANDBY_LAGGING, text, LINK_ACTION)));
    long lagMicros = linkLagMicros;
    for (Member member : laggingMembers) {
      member.reportProblems(sink);
      lagMicros = Math.max(lagMicros, member.computeLag().ageMicros());
    }
    sink.accept(
        ReportedProblem.ofNode(
            Kind.STANDBY,
            "part of a read-only standby cluster. Its streams are at most %s behind the primary."
                .formatted(formatLag(lagMicros)),
            "None. Send appends to the primary."));
  }

  private Optional<String> findBrokerDelay(long linkLagMicros) {
    if (primary.getMetadataAgeNanos() >= MAX_LAG.toNanos()) {
      return Optional.of(
          "cannot read the primary's metadata: %s.".formatted(primary.getReadFailure()));
    }
    if (TimeUnit.MICROSECONDS.toNanos(linkLagMicros) >= MAX_LAG.toNanos()) {
      return Optional.of(
          "gets the primary's entries over %d s late, or the clusters' clocks differ by that much."
              .formatted(MAX_LAG.toSeconds()));
    }
    return terms
        .findRefusal()
        .filter(_ -> metadata.isUnused())
        .or(() -> settings.findLastingFailure(MAX_LAG.toNanos()))
        .map("cannot repeat a change of the primary's streams: %s."::formatted)
        .or(() -> rights.findRefusal().map("cannot store the primary's rights: %s."::formatted));
  }

  /** Rounds up, since each change of the text is sent to the controllers. */
  private static String formatLag(long lagMicros) {
    long millis = Math.max(1, Math.ceilDiv(lagMicros, 1000));
    return millis < 1000
        ? Math.ceilDiv(millis, LAG_STEP_MILLIS) * LAG_STEP_MILLIS + " ms"
        : Math.ceilDiv(millis, 1000) + " s";
  }
}
