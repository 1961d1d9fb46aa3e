package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static io.orderbus.simulation.archive.ArchiveCluster.TIMEOUT;
import static io.orderbus.simulation.archive.SnapshotCluster.MATCHER;
import static io.orderbus.simulation.archive.SnapshotCluster.PART_BYTES;
import static io.orderbus.simulation.archive.SnapshotCluster.SWEEP_TIMEOUT;
import static io.orderbus.simulation.archive.SnapshotCluster.createContent;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.InMemoryObjectStore.Fault;
import io.orderbus.broker.offline.MapBucket;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.OrderbusException.Code;
import io.orderbus.client.Producer;
import io.orderbus.client.SnapshotReader;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.StreamAttribute.Snapshots;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A client in each zone opens the same producer name, and stores and loads snapshots, while
 * servers, zones and the object store fail. A snapshot's content starts with its instance's epoch
 * and its number.
 */
final class SnapshotRandomFaultTest {
  /** The order in which snapshots may replace each other. */
  private record Version(long instanceEpoch, long number) implements Comparable<Version> {
    byte[] createVersionContent() {
      byte[] content =
          createContent(number, 16 + new SplittableRandom(number).nextInt(3 * PART_BYTES));
      ByteBuffer.wrap(content).putLong(instanceEpoch).putLong(number);
      return content;
    }

    @Override
    public int compareTo(Version other) {
      return Comparator.comparingLong(Version::instanceEpoch)
          .thenComparingLong(Version::number)
          .compare(this, other);
    }
  }

  private static final Version NONE = new Version(0, 0);

  private final Set<Version> refusedVersions = new HashSet<>();
  private final Set<Version> loadedVersions = new HashSet<>();
  private SimulatedCluster cluster;
  private Version newestObserved = NONE;
  private long storeCount;

  static LongStream getSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("seedCount", 5));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void loadsAreIntactAndLinearizable(long seed) {
    cluster = new SimulatedCluster(seed, ClusterConfig.DEFAULT);
    StreamHistory stream = cluster.createStream(STREAM);
    cluster.startClient("a").openProducer(stream, "gateway").startLoad(ofMillis(50), 1, 100);
    List<ClientHost> hosts = SimulatedCluster.ZONES.stream().map(cluster::startClient).toList();
    hosts.forEach(host -> new Application(host).startOperation());

    for (int faultCount = 0; faultCount < 12; faultCount++) {
      runFault(cluster.getRandom());
    }
    Version versionAtHeal = newestObserved;
    cluster.waitUntil("a new snapshot", TIMEOUT, () -> !newestObserved.equals(versionAtHeal));
    hosts.forEach(Host::kill);
    cluster.verifyHistories();

    assertThat(loadedVersions).hasSizeGreaterThan(1).noneMatch(refusedVersions::contains);
    cluster.runFor(SWEEP_TIMEOUT);
    Snapshots snapshots = cluster.getMetadata(stream).getSnapshots();
    assertThat(cluster.getObjectStore().getObjects().keySet())
        .filteredOn(key -> key.matches(".*/snapshots/.*/.*"))
        .isNotEmpty()
        .noneMatch(
            key ->
                snapshots.isObsolete(
                    Long.parseLong(key.substring(key.lastIndexOf('/')).split("-")[1])));
    assertThat(
            new MapBucket(cluster.getObjectStore().getObjects())
                .verifyCluster(cluster.getClusterId())
                .getFirst()
                .problems())
        .isEmpty();
    cluster.waitForResult(
        "the last load", TIMEOUT, new Application(cluster.startClient("a")).loadSnapshot());
    for (ServerHost broker : cluster.getServers(Role.BROKER)) {
      assertThat(broker.getEventLoop().getAllocatedBytes())
          .isLessThan(cluster.getConfig().cacheBytes() + PART_BYTES / 2);
    }
  }

  private void runFault(SplittableRandom random) {
    List<Host> hosts = cluster.getHosts().stream().filter(Host::isRunning).toList();
    Host host = hosts.get(random.nextInt(hosts.size()));
    switch (random.nextInt(host instanceof ServerHost ? 5 : 4)) {
      case 0 -> host.setPaused(true);
      case 1 -> cluster.getNetworkFaults().isolateZone(host.getZone());
      case 2 -> cluster.getNetworkFaults().cutOneWay(_ -> true, host::equals);
      case 3 ->
          cluster
              .getObjectStore()
              .setFault(
                  Fault.values()[random.nextInt(1, Fault.values().length)], random.nextDouble());
      default -> host.powerOff();
    }
    cluster.runFor(ofMillis(random.nextInt(200, 6000)));
    cluster.getNetworkFaults().healAll();
    cluster.getObjectStore().setFault(Fault.NONE, 0);
    host.start();
    host.setPaused(false);
    cluster.runFor(ofMillis(random.nextInt(3000)));
  }

  private void observeVersion(Version version) {
    newestObserved = Collections.max(List.of(newestObserved, version));
  }

  /** Runs one random operation after another. */
  private final class Application {
    private final ClientHost host;
    private Producer producer;

    Application(ClientHost host) {
      this.host = host;
    }

    void startOperation() {
      int choice = cluster.getRandom().nextInt(20);
      CompletableFuture<?> operation =
          producer == null || choice == 0
              ? openProducer()
              : choice < 10 ? storeSnapshot() : loadSnapshot();
      operation.whenComplete(
          (_, failure) -> {
            if (failure != null
                && !hasCode(failure, Code.UNAVAILABLE)
                && !hasCode(failure, Code.PRECONDITION_FAILED)) {
              cluster.getViolations().report("an operation of " + host + " failed", failure);
            }
            host.getEventLoop().schedule(ofMillis(100).toNanos(), this::startOperation);
          });
    }

    CompletableFuture<?> loadSnapshot() {
      Version minVersion = newestObserved;
      return host.getClient()
          .getSnapshotStore()
          .openSnapshotAsync(STREAM, MATCHER)
          .thenCompose(
              reader ->
                  reader
                      .map(SnapshotReader::readAllBytesAsync)
                      .orElseGet(
                          () -> CompletableFuture.completedFuture(NONE.createVersionContent())))
          .thenAccept(
              content -> {
                ByteBuffer header = ByteBuffer.wrap(content);
                var version = new Version(header.getLong(), header.getLong());
                assertThat(version).isGreaterThanOrEqualTo(minVersion);
                assertThat(content).isEqualTo(version.createVersionContent());
                loadedVersions.add(version);
                observeVersion(version);
              });
    }

    private CompletableFuture<?> openProducer() {
      return host.getClient()
          .openProducerAsync(STREAM, MATCHER)
          .thenAccept(opened -> producer = opened);
    }

    private CompletableFuture<?> storeSnapshot() {
      var version = new Version(producer.getInitialPosition().producerEpoch(), ++storeCount);
      return host.getClient()
          .getSnapshotStore()
          .storeSnapshotAsync(producer, 0, ByteBuffer.wrap(version.createVersionContent()))
          .thenRun(() -> observeVersion(version))
          .whenComplete(
              (_, failure) -> {
                if (failure != null && hasCode(failure, Code.PRECONDITION_FAILED)) {
                  refusedVersions.add(version);
                }
              });
    }

    private static boolean hasCode(Throwable failure, Code code) {
      return failure.getCause() instanceof OrderbusException cause && cause.getCode() == code;
    }
  }
}
