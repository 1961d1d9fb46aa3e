package io.orderbus.simulation.standby;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.archive.ArchivedObject;
import io.orderbus.archive.KeyRange;
import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.StreamDescriptor;
import io.orderbus.broker.BrokerNode;
import io.orderbus.broker.offline.MapBucket;
import io.orderbus.client.Admin;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.metadata.ClusterTerm.ClusterRole;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.protocol.statistics.StreamStatistics;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.transport.Cancellable;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A primary and its standby, 60 ms apart, with the checks that compare them. */
public final class Regions {
  public static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final long ONE_WAY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  public final SimulatedCluster primary;
  public final SimulatedCluster standby;

  /** Starts the standby of {@code primary}. */
  public Regions(SimulatedCluster primary) {
    this(primary, "standby-");
  }

  /** The same, with {@code namePrefix} before the names of its hosts. */
  public Regions(SimulatedCluster primary, String namePrefix) {
    this(primary, namePrefix, _ -> {});
  }

  /** The same, after {@code initializer} has prepared the standby's servers. */
  public Regions(
      SimulatedCluster primary, String namePrefix, Consumer<SimulatedCluster> initializer) {
    this.primary = primary;
    Predicate<Host> isRemote = host -> !primary.hasHost(host);
    primary.getNetworkFaults().addDelay(primary::hasHost, isRemote, () -> ONE_WAY_DELAY_NANOS);
    primary.getNetworkFaults().addDelay(isRemote, primary::hasHost, () -> ONE_WAY_DELAY_NANOS);
    this.standby = primary.startStandby(namePrefix, initializer);
  }

  public Cancellable cutLink() {
    return primary.getNetworkFaults().cutBothWays(primary::hasHost, standby::hasHost);
  }

  /**
   * Promotes the standby as soon as it permits that, and waits until every stream takes appends.
   */
  public void promoteStandby() {
    promoteCluster(standby);
  }

  /** The same for either cluster, after the two have changed roles. */
  public void promoteCluster(SimulatedCluster cluster) {
    Admin admin = cluster.startClient("a").getClient().getAdmin();
    long deadlineNanos = primary.getTimeNanos() + TIMEOUT.toNanos();
    CompletableFuture<Void> promotion;
    do {
      assertThat(primary.getTimeNanos()).as("time of a promotion").isLessThan(deadlineNanos);
      promotion = admin.promoteStandbyAsync();
      primary.waitUntil("an answer to the promotion", TIMEOUT, promotion::isDone);
    } while (promotion.isCompletedExceptionally());
    waitForWritableStreams(cluster);
  }

  /** Starts a client in the primary's region that lists both clusters. */
  public ClientHost startClientOfBoth(String zone) {
    return primary.startClient(zone, List.of(primary, standby));
  }

  /** Requests that {@code cluster} become the primary. */
  public CompletableFuture<Void> startSwitchover(SimulatedCluster cluster) {
    return cluster.startClient("a", List.of(cluster)).getClient().getAdmin().switchOverAsync();
  }

  /** Makes {@code cluster} the primary, and waits until the other one follows it. */
  public void switchOver(SimulatedCluster cluster) {
    primary.waitForResult("the switchover", TIMEOUT, startSwitchover(cluster));
    waitForRole(cluster.equals(primary) ? standby : primary, ClusterRole.STANDBY);
    waitForWritableStreams(cluster);
  }

  public void waitForRole(SimulatedCluster cluster, ClusterRole role) {
    primary.waitUntil(
        "role=" + role, TIMEOUT, () -> cluster.getMetadata().getTerm().role() == role);
  }

  public void waitForPromotedStreams() {
    waitForWritableStreams(standby);
  }

  public void waitForWritableStreams(SimulatedCluster cluster) {
    primary.waitUntil(
        "every stream takes appends",
        TIMEOUT,
        () ->
            cluster.getMetadata().getStreams().stream()
                .allMatch(stream -> !stream.isMirror() && stream.isTakeoverComplete()));
  }

  public void waitForMirror(String streamName) {
    primary.waitUntil(
        "the standby serves " + streamName,
        TIMEOUT,
        () ->
            standby
                .getMetadata()
                .findStream(streamName)
                .filter(StreamMetadata::isTakeoverComplete)
                .isPresent());
  }

  /** Returns the lag that the stream's owner in the standby exports, if it has one. */
  public Optional<StreamStatistics.Lag> findLag(String streamName) {
    return standby
        .getMetadata()
        .findStream(streamName)
        .filter(StreamMetadata::isTakeoverComplete)
        .map(stream -> (BrokerNode) standby.getServer(stream.ownerId()).getNode())
        .map(broker -> broker.computeStandbyLags().get(streamName));
  }

  /**
   * Requires that both clusters offload an idle stream up to {@code endOffset}, and that their
   * buckets then have the same retained entries, byte for byte.
   */
  public void verifyMirror(String streamName, long endOffset) {
    waitForMirror(streamName);
    primary.waitUntil(
        "both clusters offload %s up to offset=%d".formatted(streamName, endOffset),
        TIMEOUT,
        () -> {
          StreamMetadata source = primary.getMetadata().findStream(streamName).orElseThrow();
          StreamMetadata mirror = standby.getMetadata().findStream(streamName).orElseThrow();
          return source.offloadedOffset() == endOffset
              && mirror.offloadedOffset() == endOffset
              && mirror.getGeneration() == source.getGeneration()
              && mirror.getRetainedStart().equals(source.getRetainedStart());
        });
    StreamMetadata source = primary.getMetadata().findStream(streamName).orElseThrow();
    StreamMetadata mirror = standby.getMetadata().findStream(streamName).orElseThrow();
    assertThat(mirror.streamId()).isEqualTo(source.streamId());
    assertThat(mirror.getResumedOffsets()).isEqualTo(source.getResumedOffsets());
    long lastIndex = Math.min(source.offloadedIndex(), mirror.offloadedIndex());
    assertThat(readEntries(standby, mirror).headMap(lastIndex, true))
        .isEqualTo(readEntries(primary, source).headMap(lastIndex, true));
    assertThat(
            new MapBucket(standby.getObjectStore().getObjects())
                .verifyCluster(standby.getClusterId()))
        .filteredOn(report -> report.streamId() == mirror.streamId())
        .singleElement()
        .satisfies(report -> assertThat(report.problems()).isEmpty());
  }

  /** Returns the retained entries in the cluster's bucket, by index. */
  private static NavigableMap<Long, ByteBuf> readEntries(
      SimulatedCluster cluster, StreamMetadata stream) {
    List<KeyRange> ranges =
        StreamDescriptor.of(cluster.getClusterId(), stream).listRetainedRanges();
    NavigableMap<Long, ByteBuf> entriesByIndex = new TreeMap<>();
    cluster
        .getObjectStore()
        .getObjects()
        .forEach(
            (text, content) ->
                ObjectKey.parse(text)
                    .filter(
                        key ->
                            key.streamId() == stream.streamId()
                                && ranges.stream().anyMatch(range -> range.contains(key)))
                    .map(key -> ArchivedObject.decodeEntries(key, Unpooled.wrappedBuffer(content)))
                    .ifPresent(
                        entries -> {
                          while (entries.isReadable()) {
                            Entry entry = Entry.read(entries);
                            entriesByIndex.put(entry.getIndex(), entry.bytes());
                          }
                        }));
    return entriesByIndex.tailMap(stream.getRetainedStart().index(), true);
  }
}
