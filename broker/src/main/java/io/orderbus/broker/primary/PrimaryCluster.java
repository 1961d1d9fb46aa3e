package io.orderbus.broker.primary;

import io.orderbus.protocol.Address;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.log.SnapshotPart;
import io.orderbus.protocol.message.Command.AdminCommand;
import io.orderbus.protocol.message.Command.DescribeCluster;
import io.orderbus.protocol.message.Command.ReadSnapshotPart;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.ClusterDescribed;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.ClusterTerm;
import io.orderbus.protocol.metadata.ClusterTerm.ClusterRole;
import io.orderbus.protocol.metadata.Incarnation;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.NodeMode;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.ExpectedPeer;
import io.orderbus.transport.IncarnationCheckingNetwork;
import io.orderbus.transport.Link;
import io.orderbus.transport.Link.Dialing;
import io.orderbus.transport.Network;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * A standby broker's copy of the primary's metadata, and its links to the primary's brokers. Both
 * clusters have one {@code cluster_id} and one authority, so only the incarnation tells them apart.
 * An old primary reads its successor in the same way, and a promoted cluster its old primary.
 */
public final class PrimaryCluster {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long HANDOVER_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long POLL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long PART_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final long ANSWER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final EventLoop eventLoop;
  private final ClusterMetadata localMetadata;
  private final LongSupplier localIncarnation;
  private final Network baseNetwork;
  private final List<Address> configuredAddresses;
  private final int windowBytes;
  private final List<Runnable> readListeners = new ArrayList<>();
  private final List<IntConsumer> streamListeners = new ArrayList<>();

  /** They carry no entries, which would delay the metadata on a slow path. */
  private final List<PrimaryLink> metadataLinks = new ArrayList<>();

  /** The same addresses, once a snapshot is copied. */
  private final List<PrimaryLink> snapshotLinks = new ArrayList<>();

  private final Map<String, PrimaryLink> linksByBrokerId = new TreeMap<>();

  private IncarnationCheckingNetwork network;
  private ClusterMetadata metadata = new ClusterMetadata();

  /** The timer or the request of the next read. */
  private Cancellable poll = Cancellable.NONE;

  private boolean polling;

  /** The version of the last term of this promoted cluster to which the peer has yielded. */
  private long yieldedTermVersion;

  private int metadataLinkIndex;
  private boolean snapshotCopyRunning;
  private long lastReadNanos;

  /** When a poll has last found a connection to the peer, or else when the polls have started. */
  private long lastContactNanos;

  private String readFailure = "";

  /**
   * Starts to read the primary's metadata, unless {@code addresses} is empty. A later term can name
   * more.
   *
   * @param network checks no incarnation
   * @param windowBytes the credit of each link
   */
  public PrimaryCluster(
      List<Address> addresses,
      EventLoop eventLoop,
      Network network,
      ClusterMetadata localMetadata,
      LongSupplier localIncarnation,
      int windowBytes) {
    this.configuredAddresses = addresses;
    this.eventLoop = eventLoop;
    this.localMetadata = localMetadata;
    this.localIncarnation = localIncarnation;
    this.baseNetwork = network;
    this.network =
        new IncarnationCheckingNetwork(network, eventLoop, Role.BROKER, this::checkIncarnation);
    this.windowBytes = windowBytes;
    this.lastReadNanos = eventLoop.getTimeNanos();
    this.lastContactNanos = lastReadNanos;
    startPolls();
  }

  /**
   * Returns whether this broker has addresses of a primary, which the cluster's term may ignore.
   */
  public boolean isConfigured() {
    return !configuredAddresses.isEmpty() || !localMetadata.getTerm().peerAddresses().isEmpty();
  }

  /** Returns whether this cluster is a standby, and the copy of the metadata is of its term. */
  public boolean isFollowed() {
    ClusterTerm term = localMetadata.getTerm();
    return term.role() == ClusterRole.STANDBY
        && network.getIncarnation() == term.peerIncarnation()
        && metadata.getTerm().number() >= term.number();
  }

  /** Returns the primary's term, if that is an offer which this standby has not answered. */
  public Optional<ClusterTerm> findOffer() {
    return Optional.of(metadata.getTerm())
        .filter(
            term -> isFollowed() && term.isOfferTo(getLocalIncarnation(), localMetadata.getTerm()));
  }

  /** Starts or ends the reads, after this cluster's term has changed. */
  public void handleTermChange() {
    if (Incarnation.conflict(network.getIncarnation(), localMetadata.getTerm().peerIncarnation())
        || !needsPolls()
        || !listAddresses().stream().allMatch(this::hasMetadataLink)) {
      closeLinks();
    }
    startPolls();
  }

  /** Calls {@code listener} after each successful read of the metadata. */
  public void addReadListener(Runnable listener) {
    readListeners.add(listener);
  }

  /** Returns whether the last read of the primary's metadata has succeeded, and is recent. */
  public boolean isAnswering() {
    return hasMetadata() && readFailure.isEmpty() && getMetadataAgeNanos() < ANSWER_TIMEOUT_NANOS;
  }

  /**
   * Returns whether any broker of the peer answers. It can take appends even if it cannot read its
   * metadata, since streams commit without controllers.
   */
  boolean isConnected() {
    return metadataLinks.stream().anyMatch(link -> link.getLink().isConnected());
  }

  /** Returns whether this broker has dialed the peer's brokers for a while, and none answers. */
  boolean isSilent() {
    return !isConnected() && eventLoop.getTimeNanos() - lastContactNanos >= ANSWER_TIMEOUT_NANOS;
  }

  /** Returns a link to each address of the peer. The caller closes them. */
  List<PrimaryLink> createSeparateLinks() {
    var separateNetwork =
        new IncarnationCheckingNetwork(baseNetwork, eventLoop, Role.BROKER, this::checkIncarnation);
    return listAddresses().stream()
        .map(
            address ->
                new PrimaryLink(
                    eventLoop, separateNetwork, address, /* expectedPeer= */ null, windowBytes))
        .toList();
  }

  /** Calls {@code listener} with the id of each stream that changes in the primary. */
  public void addStreamListener(IntConsumer listener) {
    streamListeners.add(listener);
  }

  /** Returns the primary's stream. It is committed state, and may be stale. */
  public Optional<StreamMetadata> findStream(int streamId) {
    return metadata.findStream(streamId).filter(_ -> isFollowed());
  }

  /** The same whatever the roles are, as for a failback. */
  public Optional<StreamMetadata> findPeerStream(int streamId) {
    return metadata.findStream(streamId);
  }

  /** Returns which cluster has {@code streamId}, which is unknown unless this one follows. */
  public StreamComparison.Identity compareIdentity(int streamId) {
    return hasMetadata() && isFollowed()
        ? StreamComparison.compareIdentity(streamId, localMetadata, metadata)
        : StreamComparison.Identity.UNKNOWN;
  }

  /** Starts a feed from the owner of {@code stream}, unless that has left the primary. */
  public Optional<Feed> startFeed(
      StreamMetadata stream, LogPosition start, Feed.Listener listener) {
    return metadata
        .findNode(stream.ownerId())
        .map(
            owner ->
                linksByBrokerId.computeIfAbsent(
                    stream.ownerId(), _ -> createFeedLink(owner.info())))
        .map(link -> link.startFeed(stream, start, localMetadata.getFeatureLevel(), listener));
  }

  /**
   * Returns whether a stream may copy a snapshot now. One does at a time, which bounds the memory.
   */
  public boolean tryStartSnapshotCopy() {
    if (snapshotLinks.isEmpty()) {
      metadataLinks.forEach(link -> snapshotLinks.add(createLink(link.getLink().getAddress())));
    }
    if (snapshotCopyRunning
        || snapshotLinks.stream().noneMatch(link -> link.getLink().isConnected())) {
      return false;
    }
    snapshotCopyRunning = true;
    return true;
  }

  public void endSnapshotCopy() {
    snapshotCopyRunning = false;
  }

  /**
   * Makes one attempt of the running copy, at the broker that answers the reads of the metadata.
   */
  public void readSnapshotPart(SnapshotPart part, Consumer<Result> callback) {
    if (snapshotLinks.isEmpty()) {
      eventLoop.execute(() -> callback.accept(Failure.createUnavailable("the term has changed")));
      return;
    }
    snapshotLinks
        .get(metadataLinkIndex)
        .getLink()
        .call(
            new ReadSnapshotPart(part.streamId(), part.snapshotId(), part.partIndex()),
            PART_TIMEOUT_NANOS,
            callback);
  }

  /** Returns whether this broker has read the primary's metadata at least once. */
  public boolean hasMetadata() {
    return metadata.getVersion() > 0;
  }

  /** Returns why this broker may not follow the cluster at its addresses, if it may not. */
  public Optional<String> findMismatch() {
    if (!isConfigured()) {
      return Optional.of("the broker's configuration has no key \"primary\"");
    }
    if (localMetadata.getTerm().version() == 0 && !localMetadata.isUnused()) {
      return Optional.of("this cluster has streams of its own, so it cannot follow a primary");
    }
    return Optional.empty();
  }

  /** Returns the age of the copy of the primary's metadata. */
  public long getMetadataAgeNanos() {
    return eventLoop.getTimeNanos() - lastReadNanos;
  }

  /** Returns why the last read of the primary's metadata has failed, or an empty string. */
  public String getReadFailure() {
    return readFailure;
  }

  /** Returns the oldest {@link Feed#getClockMicros} that is known. */
  public OptionalLong findOldestClockMicros() {
    return linksByBrokerId.values().stream()
        .mapToLong(PrimaryLink::getClockMicros)
        .filter(micros -> micros != 0)
        .min();
  }

  long getIncarnation() {
    return network.getIncarnation();
  }

  public long getLocalIncarnation() {
    return localIncarnation.getAsLong();
  }

  /** Returns the live copy, which is empty until a read succeeds. */
  ClusterMetadata getMetadata() {
    return metadata;
  }

  /** Sends {@code command} to the broker that answers the reads. Requires {@link #hasMetadata}. */
  void sendCommand(AdminCommand command, Consumer<Result> callback) {
    getMetadataLink().call(command, POLL_TIMEOUT_NANOS, callback);
  }

  private void checkIncarnation(long incarnation) {
    if (incarnation == getLocalIncarnation()) {
      throw new MalformedDataException("\"primary\" names a broker of the standby cluster itself");
    }
    long peerIncarnation = localMetadata.getTerm().peerIncarnation();
    if (Incarnation.conflict(incarnation, peerIncarnation)) {
      throw new MalformedDataException(
          "the cluster at \"primary\" has incarnation=%s, but the streams are from incarnation=%s"
              .formatted(Incarnation.format(incarnation), Incarnation.format(peerIncarnation)));
    }
  }

  /**
   * A primary reads its peer only until that has yielded to its promotion. Its {@link TermReporter}
   * continues.
   */
  private boolean needsPolls() {
    ClusterTerm term = localMetadata.getTerm();
    return isConfigured()
        && switch (term.role()) {
          case PRIMARY -> localMetadata.isUnused();
          case PROMOTED -> term.version() != yieldedTermVersion;
          case HANDING_OVER, STANDBY, FENCED -> true;
        };
  }

  /** Returns the configured addresses, and those that the peer has reported. */
  public List<Address> listAddresses() {
    return Stream.concat(
            configuredAddresses.stream(), localMetadata.getTerm().peerAddresses().stream())
        .distinct()
        .toList();
  }

  private boolean hasMetadataLink(Address address) {
    return metadataLinks.stream().anyMatch(link -> link.getLink().getAddress().equals(address));
  }

  private PrimaryLink createLink(Address address) {
    return new PrimaryLink(eventLoop, network, address, /* expectedPeer= */ null, windowBytes);
  }

  /** Another broker at the owner's address would keep the connection, and refuse every feed. */
  private PrimaryLink createFeedLink(NodeInfo owner) {
    var expectedPeer = new ExpectedPeer(Role.BROKER, owner.nodeId());
    return new PrimaryLink(eventLoop, network, owner.address(), expectedPeer, windowBytes);
  }

  private void startPolls() {
    if (!polling && needsPolls()) {
      polling = true;
      lastReadNanos = eventLoop.getTimeNanos();
      lastContactNanos = lastReadNanos;
      poll = eventLoop.schedule(0, this::pollMetadata);
    }
  }

  private void schedulePoll() {
    boolean isHandover =
        findOffer().isPresent() || localMetadata.getTerm().role() == ClusterRole.HANDING_OVER;
    poll =
        eventLoop.schedule(
            isHandover ? HANDOVER_POLL_INTERVAL_NANOS : POLL_INTERVAL_NANOS, this::pollMetadata);
  }

  /** Forgets the peer, since the next one can be another cluster. */
  private void closeLinks() {
    polling = false;
    poll.cancel();
    metadata = new ClusterMetadata();
    network =
        new IncarnationCheckingNetwork(baseNetwork, eventLoop, Role.BROKER, this::checkIncarnation);
    metadataLinkIndex = 0;
    for (Collection<PrimaryLink> links :
        List.of(metadataLinks, snapshotLinks, linksByBrokerId.values())) {
      List<PrimaryLink> closing = List.copyOf(links);
      links.clear();
      closing.forEach(PrimaryLink::close);
    }
  }

  private void pollMetadata() {
    if (!needsPolls()) {
      closeLinks();
      return;
    }
    // The check of the primary's incarnation needs this cluster's metadata.
    if (localMetadata.getVersion() == 0) {
      lastReadNanos = eventLoop.getTimeNanos();
      lastContactNanos = lastReadNanos;
      schedulePoll();
      return;
    }
    if (isConnected()) {
      lastContactNanos = eventLoop.getTimeNanos();
    }
    if (metadataLinks.isEmpty()) {
      listAddresses().forEach(address -> metadataLinks.add(createLink(address)));
    }
    // The old primary can be gone for good. Of all brokers' dials, one suffices to fence it.
    Dialing dialing =
        localMetadata.getTerm().role() == ClusterRole.PROMOTED ? Dialing.SLOWLY : Dialing.PROMPTLY;
    metadataLinks.forEach(link -> link.getLink().setDialing(dialing));
    for (int count = 0; count < metadataLinks.size() && !getMetadataLink().isConnected(); count++) {
      selectNextMetadataLink();
    }
    poll =
        getMetadataLink()
            .call(
                new DescribeCluster(metadata.getVersion()),
                POLL_TIMEOUT_NANOS,
                this::handleMetadata);
  }

  private Link getMetadataLink() {
    return metadataLinks.get(metadataLinkIndex).getLink();
  }

  private void selectNextMetadataLink() {
    metadataLinkIndex = (metadataLinkIndex + 1) % metadataLinks.size();
  }

  private void handleMetadata(Result result) {
    if (result instanceof ClusterDescribed described && mayFollowLoss(described.update())) {
      metadata = new ClusterMetadata();
    } else if (result instanceof ClusterDescribed described) {
      lastReadNanos = eventLoop.getTimeNanos();
      readFailure = "";
      applyUpdate(described.update());
      ClusterTerm term = localMetadata.getTerm();
      if (!metadata.getTerm().isPrimary() && metadata.getTerm().number() >= term.number()) {
        yieldedTermVersion = term.version();
      }
      readListeners.forEach(Runnable::run);
    } else {
      readFailure = result instanceof Failure failure ? failure.message() : "unexpected result";
      selectNextMetadataLink();
    }
    schedulePoll();
  }

  /** An update does not show what an accepted loss has removed, so the copy must be read anew. */
  private boolean mayFollowLoss(MetadataUpdate update) {
    return hasMetadata()
        && update.version() - metadata.getVersion() >= MetadataUpdate.BLOCK_VERSION_COUNT;
  }

  private void applyUpdate(MetadataUpdate update) {
    boolean isFirst = !hasMetadata();
    if (!metadata.apply(update)) {
      return;
    }
    update.nodes().forEach(this::closeOutdatedLink);
    if (isFirst || !update.droppedTombstones().isEmpty()) {
      localMetadata.getStreams().stream()
          .map(StreamMetadata::streamId)
          .filter(streamId -> isFirst || update.droppedTombstones().containsId(streamId))
          .forEach(streamId -> streamListeners.forEach(listener -> listener.accept(streamId)));
    }

    for (StreamMetadata stream : update.streams()) {
      streamListeners.forEach(listener -> listener.accept(stream.streamId()));
    }
  }

  private void closeOutdatedLink(NodeMetadata node) {
    PrimaryLink link = linksByBrokerId.get(node.info().nodeId());
    if (link != null
        && (node.mode() == NodeMode.REMOVED
            || !link.getLink().getAddress().equals(node.info().address()))) {
      linksByBrokerId.remove(node.info().nodeId());
      link.close();
    }
  }
}
