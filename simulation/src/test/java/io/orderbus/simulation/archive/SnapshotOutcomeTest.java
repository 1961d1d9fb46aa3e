package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static io.orderbus.simulation.archive.SnapshotCluster.MATCHER;
import static io.orderbus.simulation.archive.SnapshotCluster.assertFailure;
import static io.orderbus.simulation.archive.SnapshotCluster.createContent;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.SnapshotObjects.Marker;
import io.orderbus.broker.offline.ClusterRestorer.GapPolicy;
import io.orderbus.client.OrderbusException.Code;
import io.orderbus.client.Producer;
import io.orderbus.client.SnapshotInfo;
import io.orderbus.client.SnapshotReader;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.CommandSender;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.transport.Cancellable;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/** The result of a store or a deletion is true, and also holds after a restore. */
final class SnapshotOutcomeTest {
  private static final byte[] FIRST = createContent(1, 100);
  private static final byte[] SECOND = createContent(2, 100);

  private final ArchiveCluster venue = new ArchiveCluster();
  private final SimulatedCluster cluster = venue.cluster;
  private final SnapshotCluster snapshots = new SnapshotCluster(venue);
  private final Producer producer = venue.openProducer(MATCHER);

  @Test
  void confirmsStoreThatCommittedBeforeItsReplacement() {
    CompletableFuture<SnapshotInfo> upload = commitWithoutAnswer(FIRST);
    snapshots.storeAsSuccessor("a", SECOND);
    venue.clientHost.setPaused(false);

    assertThat(venue.waitForResult(upload).snapshotId()).isEqualTo(1);
  }

  @Test
  void reportsForgottenOutcomeAsUnknown() {
    var sender = new CommandSender(venue.clientHost, cluster.getServer("broker-a1"));
    SnapshotInfo stored = snapshots.storeSnapshot(producer, 0, FIRST);
    for (int count = 0; count <= Limits.MAX_SNAPSHOTS_PER_STREAM; count++) {
      snapshots.storeAsSuccessor("a", SECOND);
    }
    var retry =
        new Command.CommitSnapshot(
            producer.getStreamId(),
            MATCHER,
            producer.getInitialPosition().producerEpoch(),
            stored.snapshotId(),
            FIRST.length,
            stored.checksum());

    assertThat(venue.waitForResult(sender.sendCommand(retry)))
        .isInstanceOfSatisfying(
            Result.Failure.class,
            failure -> assertThat(failure.code()).isEqualTo(ErrorCode.UNAVAILABLE));
  }

  @Test
  void restoreOmitsRefusedSnapshot() {
    snapshots.storeSnapshot(producer, 0, FIRST);
    CompletableFuture<SnapshotInfo> upload = snapshots.startStore(producer, 0, SECOND);
    snapshots.waitForNewKey("manifest");
    venue.clientHost.setPaused(true);
    venue.restartBrokers();
    venue.waitForResult(cluster.startClient("a").getClient().openProducerAsync(STREAM, MATCHER));
    venue.clientHost.setPaused(false);
    assertFailure(Code.PRECONDITION_FAILED, "is fenced", () -> venue.waitForResult(upload));

    assertThat(restoreCluster().loadContent()).isEqualTo(FIRST);
  }

  @Test
  void restoreOmitsDeletedSnapshotAndItsPredecessor() {
    snapshots.storeSnapshot(producer, 0, FIRST);
    snapshots.storeSnapshot(producer, 0, SECOND);
    venue.waitForResult(snapshots.getStore().deleteSnapshotAsync(STREAM, MATCHER));

    assertThat(restoreCluster().listSnapshots()).isEmpty();
  }

  @Test
  void restoreKeepsSnapshotWhoseBrokerFailedAfterTheCommit() {
    snapshots.startStore(producer, 0, FIRST);
    waitForCommit();
    venue.clientHost.kill();
    cluster.getServers(Role.BROKER).forEach(Host::kill);
    cluster.runFor(ofSeconds(1));
    venue.getObjects().keySet().removeIf(key -> key.contains("/commit-"));
    venue.restartBrokers();
    cluster.runFor(ofSeconds(11));

    assertThat(restoreCluster().loadContent()).isEqualTo(FIRST);
  }

  @Test
  void restoredSnapshotStaysReadableAfterReplacements() {
    snapshots.storeSnapshot(producer, 0, FIRST);
    SnapshotCluster restored = restoreCluster();
    SnapshotReader reader = restored.openSnapshot();
    for (int count = 0; count < 2 * Limits.MAX_SNAPSHOTS_PER_STREAM; count++) {
      restored.storeAsSuccessor("a", SECOND);
    }

    assertThat(restored.venue().waitForResult(reader.readAllBytesAsync())).isEqualTo(FIRST);
  }

  @Test
  void keepsSnapshotIfCommitDeclaresWrongChecksum() {
    var sender = new CommandSender(cluster.startClient("a"), cluster.getServer("broker-a1"));
    SnapshotInfo stored = snapshots.storeSnapshot(producer, 0, FIRST);
    snapshots.startStore(producer, 0, SECOND);
    snapshots.waitForNewKey("part");
    venue.clientHost.setPaused(true);
    cluster.runFor(ofSeconds(10)); // A commit waits for the offload.
    var commit =
        new Command.CommitSnapshot(
            producer.getStreamId(),
            MATCHER,
            producer.getInitialPosition().producerEpoch(),
            stored.snapshotId() + 1,
            SECOND.length,
            stored.checksum());
    venue.waitForResult(sender.sendCommand(commit));

    assertThat(venue.getMetadata().getSnapshots().committed().getFirst().getId())
        .isEqualTo(stored.snapshotId());
  }

  @Test
  void commitsPartsThatPassedThroughAnotherBroker() {
    byte[] content = createContent(3, 2 * SnapshotCluster.PART_BYTES + 77);
    var commit = uploadWithoutCommit(content);
    venue.restartBrokers();

    assertThat(sendCommand(commit)).isInstanceOf(Result.SnapshotCommitted.class);
  }

  @Test
  void confirmsARepeatedCommitOnlyOnceTargetsHaveRecordedIt() {
    var commit = uploadWithoutCommit(FIRST);
    var targets = cluster.getServers(Role.STORAGE);
    AtomicBoolean isCut = new AtomicBoolean();
    List<Cancellable> cuts = new ArrayList<>();
    cluster
        .getNetwork()
        .addObserver(
            (_, _, message) -> {
              if (message instanceof Message.Request(_, Command.RecordSnapshot _)
                  && !isCut.getAndSet(true)) {
                // A cut alone does not prevent the record, since brokers relay the version.
                targets.forEach(target -> target.getDisk().setHungThreads("manifest"::equals));
                cuts.add(
                    cluster
                        .getNetworkFaults()
                        .cutBothWays(
                            host -> host.getRole() == Role.STORAGE,
                            host -> host.getRole() == Role.CONTROLLER));
              }
            });
    assertThat(sendCommand(commit)).isInstanceOf(Result.Failure.class);
    assertThat(venue.getMetadata().getSnapshots().committed()).hasSize(1);

    assertThat(sendCommand(commit))
        .isInstanceOfSatisfying(
            Result.Failure.class,
            failure -> assertThat(failure.code()).isEqualTo(ErrorCode.UNAVAILABLE));

    cuts.forEach(Cancellable::cancel);
    targets.forEach(target -> target.getDisk().setHungThreads(_ -> false));
    cluster.runFor(ofSeconds(10));
    assertThat(sendCommand(commit)).isInstanceOf(Result.SnapshotCommitted.class);
  }

  @Test
  void delayedCommitDoesNotFollowAConfirmedDeletion() {
    snapshots.storeSnapshot(producer, 0, FIRST);
    var commit = uploadWithoutCommit(SECOND);
    var store = cluster.startClient("a").getClient().getSnapshotStore();
    assertThat(venue.waitForResult(store.deleteSnapshotAsync(STREAM, MATCHER))).isTrue();

    assertThat(sendCommand(commit)).isEqualTo(Result.Failure.createUploadEnded(MATCHER, 2));
    assertThat(venue.getMetadata().getSnapshots().committed()).isEmpty();
  }

  @Test
  void storeNamesTheDeletionThatHasEndedItsUpload() {
    snapshots.storeSnapshot(producer, 0, FIRST);
    var stored = snapshots.startStore(producer, 0, SECOND);
    snapshots.waitForNewKey("/snapshots/");
    venue.clientHost.setPaused(true);
    var store = cluster.startClient("a").getClient().getSnapshotStore();
    assertThat(venue.waitForResult(store.deleteSnapshotAsync(STREAM, MATCHER))).isTrue();
    venue.clientHost.setPaused(false);

    SnapshotCluster.assertFailure(
        Code.PRECONDITION_FAILED, "snapshot was deleted", () -> venue.waitForResult(stored));
    assertThat(snapshots.listSnapshots()).isEmpty();
  }

  @Test
  void restoreOmitsSnapshotsWhoseDeletionMarkerIsCorrupt() {
    snapshots.storeSnapshot(producer, 0, FIRST);
    snapshots.storeSnapshot(producer, 0, SECOND);
    venue.waitForResult(snapshots.getStore().deleteSnapshotAsync(STREAM, MATCHER));
    venue.getObjects().get(Marker.DELETION.formatKey("old", 1, 2))[20] ^= 1;

    assertThat(new SnapshotCluster(venue.restoreAs("new", GapPolicy.KEEP)).listSnapshots())
        .isEmpty();
  }

  /** Leaves the client paused, and returns the command that it would send next. */
  private Command.CommitSnapshot uploadWithoutCommit(byte[] content) {
    snapshots.startStore(producer, 0, content);
    int lastIndex = content.length / SnapshotCluster.PART_BYTES;
    int earlierKeyCount = snapshots.listKeys().size();
    cluster.waitUntil(
        "all parts",
        ArchiveCluster.TIMEOUT,
        () -> snapshots.listKeys().size() > earlierKeyCount + lastIndex);
    venue.clientHost.setPaused(true);
    cluster.runFor(ofSeconds(10)); // A commit waits for the offload.
    var checksum = new CRC32C();
    checksum.update(content);
    return new Command.CommitSnapshot(
        producer.getStreamId(),
        MATCHER,
        producer.getInitialPosition().producerEpoch(),
        venue.getMetadata().getSnapshots().uploads().getFirst().snapshotId(),
        content.length,
        (int) checksum.getValue());
  }

  private Result sendCommand(Command command) {
    var sender = new CommandSender(cluster.startClient("a"), cluster.getServer("broker-a1"));
    cluster.runFor(ofSeconds(1));
    return venue.waitForResult(sender.sendCommand(command));
  }

  /** Leaves the client paused. */
  private CompletableFuture<SnapshotInfo> commitWithoutAnswer(byte[] content) {
    CompletableFuture<SnapshotInfo> upload = snapshots.startStore(producer, 0, content);
    snapshots.waitForNewKey("manifest");
    venue.clientHost.setPaused(true);
    var cut = cluster.getNetworkFaults().isolateHosts(venue.clientHost::equals);
    waitForCommit();
    venue.restartBrokers();
    cut.cancel();
    return upload;
  }

  private void waitForCommit() {
    cluster.waitUntil(
        "the commit",
        ArchiveCluster.TIMEOUT,
        () -> !venue.getMetadata().getSnapshots().committed().isEmpty());
  }

  private SnapshotCluster restoreCluster() {
    return new SnapshotCluster(venue.restoreAs("new", GapPolicy.FAIL));
  }
}
