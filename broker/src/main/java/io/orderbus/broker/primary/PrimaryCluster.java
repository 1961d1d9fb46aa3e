package io.orderbus.broker.primary;

import io.orderbus.protocol.Address;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.log.SnapshotPart;
import io.orderbus.protocol.message.Command.DescribeCluster;
import io.orderbus.protocol.message.Command.ReadSnapshotPart;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.ClusterDescribed;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.Incarnation;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.NodeMode;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.IncarnationCheckingNetwork;
import io.orderbus.transport.Link;
import io.orderbus.transport.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;

/**
 * A standby broker's copy of the primary's metadata, and its links to the primary's brokers. Both
 * clusters have one {@code cluster_id} and one authority, so only the incarnation tells them apart.
 */
public final class PrimaryCluster {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long POLL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long PART_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final long ANSWER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final EventLoop eventLoop;
  private final ClusterMetadata localMetadata;
  private final LongSupplier localIncarnation;
  private final IncarnationCheckingNetwork network;
  private final List<Address> addresses;
  private final int windowBytes;
  private final ClusterMetadata metadata = new ClusterMetadata();
  private final List<IntConsumer> streamListeners = new ArrayList<>();

  /** They carry no entries, which would delay the metadata on a slow path. */
  private final List<PrimaryLink> metadataLinks = new ArrayList<>();

  /** The same addresses, once a snapshot is copied. */
  private final List<PrimaryLink> snapshotLinks = new ArrayList<>();

  private final Map<String, PrimaryLink> linksByBrokerId = new TreeMap<>();

  private int metadataLinkIndex;
  private boolean snapshotCopyRunning;
  private long lastReadNanos;
  private String readFailure = "";

  /**
   * Starts to read the primary's metadata, unless {@code addresses} is empty.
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
    this.addresses = addresses;
    this.eventLoop = eventLoop;
    this.localMetadata = localMetadata;
    this.localIncarnation = localIncarnation;
    this.network =
        new IncarnationCheckingNetwork(network, eventLoop, Role.BROKER, this::checkIncarnation);
    this.windowBytes = windowBytes;
    this.lastReadNanos = eventLoop.getTimeNanos();
    if (isConfigured()) {
      schedulePoll();
    }
  }

  /** Returns whether this broker's configuration names a primary, which a promotion overrides. */
  public boolean isConfigured() {
    return !addresses.isEmpty() && !localMetadata.isPromoted();
  }

  /** Returns whether the last read of the primary's metadata has succeeded, and is recent. */
  public boolean isAnswering() {
    return hasMetadata() && readFailure.isEmpty() && getMetadataAgeNanos() < ANSWER_TIMEOUT_NANOS;
  }

  /** Calls {@code listener} with the id of each stream that changes in the primary. */
  public void addStreamListener(IntConsumer listener) {
    streamListeners.add(listener);
  }

  /** Returns the primary's stream. It is committed state, and may be stale. */
  public Optional<StreamMetadata> findStream(int streamId) {
    return metadata.findStream(streamId).filter(_ -> findMismatch().isEmpty());
  }

  /** Starts a feed from the owner of {@code stream}, unless that has left the primary. */
  public Optional<Feed> startFeed(
      StreamMetadata stream, LogPosition start, Feed.Listener listener) {
    return metadata
        .findNode(stream.ownerId())
        .map(
            owner ->
                linksByBrokerId.computeIfAbsent(
                    stream.ownerId(), _ -> createLink(owner.info().address())))
        .map(link -> link.startFeed(stream, start, listener));
  }

  /**
   * Returns whether a stream may copy a snapshot now. One does at a time, which bounds the memory.
   */
  public boolean tryStartSnapshotCopy() {
    if (snapshotLinks.isEmpty()) {
      addresses.forEach(address -> snapshotLinks.add(createLink(address)));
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
    if (!localMetadata.isStandby() && !localMetadata.isUnused()) {
      return Optional.of("this cluster has streams of its own, so it cannot follow a primary");
    }
    if (Incarnation.conflict(network.getIncarnation(), localMetadata.getPrimaryIncarnation())) {
      return Optional.of(describeOtherPrimary(network.getIncarnation()));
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

  boolean hasDeletedStream(int streamId) {
    return metadata.findDeletedStream(streamId).isPresent();
  }

  private void checkIncarnation(long incarnation) {
    if (incarnation == localIncarnation.getAsLong()) {
      throw new MalformedDataException("\"primary\" names a broker of the standby cluster itself");
    }
    if (Incarnation.conflict(incarnation, localMetadata.getPrimaryIncarnation())) {
      throw new MalformedDataException(describeOtherPrimary(incarnation));
    }
  }

  private String describeOtherPrimary(long incarnation) {
    return "the cluster at \"primary\" has incarnation=%s, but the streams are from incarnation=%s"
        .formatted(
            Incarnation.format(incarnation),
            Incarnation.format(localMetadata.getPrimaryIncarnation()));
  }

  private PrimaryLink createLink(Address address) {
    return new PrimaryLink(eventLoop, network, address, windowBytes);
  }

  private void schedulePoll() {
    eventLoop.schedule(POLL_INTERVAL_NANOS, this::pollMetadata);
  }

  private void pollMetadata() {
    if (!isConfigured()) {
      metadataLinks.forEach(PrimaryLink::close);
      snapshotLinks.forEach(PrimaryLink::close);
      linksByBrokerId.values().forEach(PrimaryLink::close);
      return;
    }
    // The check of the primary's incarnation needs this cluster's metadata.
    if (localMetadata.getVersion() == 0) {
      lastReadNanos = eventLoop.getTimeNanos();
      schedulePoll();
      return;
    }
    if (metadataLinks.isEmpty()) {
      addresses.forEach(address -> metadataLinks.add(createLink(address)));
    }
    for (int count = 0; count < addresses.size() && !getMetadataLink().isConnected(); count++) {
      selectNextMetadataLink();
    }
    getMetadataLink()
        .call(new DescribeCluster(metadata.getVersion()), POLL_TIMEOUT_NANOS, this::handleMetadata);
  }

  private Link getMetadataLink() {
    return metadataLinks.get(metadataLinkIndex).getLink();
  }

  private void selectNextMetadataLink() {
    metadataLinkIndex = (metadataLinkIndex + 1) % addresses.size();
  }

  private void handleMetadata(Result result) {
    schedulePoll();
    if (result instanceof ClusterDescribed described) {
      lastReadNanos = eventLoop.getTimeNanos();
      readFailure = "";
      applyUpdate(described.update());
    } else {
      readFailure = result instanceof Failure failure ? failure.message() : "unexpected result";
      selectNextMetadataLink();
    }
  }

  private void applyUpdate(MetadataUpdate update) {

    if (!metadata.apply(update)) {
      return;
    }
    update.nodes().forEach(this::closeOutdatedLink);
    if (!update.droppedTombstones().isEmpty()) {
      localMetadata.getStreams().stream()
          .map(StreamMetadata::streamId)
          .filter(update.droppedTombstones()::containsId)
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
