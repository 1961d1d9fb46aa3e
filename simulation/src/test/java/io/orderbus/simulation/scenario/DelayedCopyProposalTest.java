package io.orderbus.simulation.scenario;

import static io.orderbus.simulation.scenario.LoadedCluster.hasRole;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.broker.role.BrokerTuning;
import io.orderbus.protocol.message.ControllerMessage.ProposeChange;
import io.orderbus.protocol.message.StreamChange.AdvanceCopy;
import io.orderbus.protocol.message.TargetMessage.StoreEntry;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.transport.Cancellable;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An {@link AdvanceCopy} extends a segment after its owner has copied that segment again. */
final class DelayedCopyProposalTest {
  private static final Duration TIMEOUT = ofSeconds(60);
  private static final BrokerTuning DEFAULTS = BrokerTuning.DEFAULT;

  /** Small fetches make a copy outlast several of its commits. */
  private static final BrokerTuning TUNING =
      new BrokerTuning(
          DEFAULTS.entryBytes(),
          DEFAULTS.checkpointBytes(),
          DEFAULTS.checkpointInterval(),
          DEFAULTS.uncommittedBytes(),
          DEFAULTS.maxLagEntries(),
          /* fetchBytes= */ 1 << 10,
          /* auditInterval= */ ofSeconds(1));

  private final LoadedCluster loaded =
      new LoadedCluster(ClusterConfig.DEFAULT.withCacheBytes(64 << 10).withTuning(TUNING));
  private final SimulatedCluster cluster = loaded.cluster;

  private AdvanceCopy delayedAdvance;
  private boolean isCopiedAgain;

  @Test
  void keepsEntriesThatJoinASegmentDuringItsRepair() {
    // A copy commits no part once the free space halves, as an unlimited one does at a spill.
    cluster.getServers(Role.STORAGE).forEach(target -> target.getDisk().setCapacityBytes(1 << 30));
    Cancellable cutOfB = cutTarget("b");
    loaded.waitForEnsembleSize(2);
    loaded.waitForOffload();
    loaded.setObjectStoreDown(true);
    loaded.setWriteInterval(ofMillis(20));
    loaded.runFor(ofSeconds(3));
    loaded.getProducers().forEach(RecordingProducer::stopLoad);
    cutOfB.cancel();
    loaded.waitForEnsembleSize(3);
    restartOwner();
    restartOwner();
    ServerHost leader = cluster.findLeader().orElseThrow();
    List<ServerHost> followers =
        cluster.getServers(Role.CONTROLLER).stream().filter(host -> !host.equals(leader)).toList();
    observeRepair(() -> followers.forEach(follower -> follower.setPaused(true)));

    // The segment on a and c is copied to a and b, and the first part of that back to a and c.
    Cancellable cutOfC = cutTarget("c");
    cluster.waitUntil("a second part of the copy", TIMEOUT, () -> delayedAdvance != null);
    cutOfC.cancel();
    cutOfB = cutTarget("b");
    cluster.waitUntil("a copy of the first part", TIMEOUT, () -> isCopiedAgain);
    loaded.runFor(ofMillis(100));
    assertThat(isPending(delayedAdvance)).isTrue();
    // With one follower, only the controller that has logged the proposal can be elected.
    followers.getFirst().setPaused(false);
    cluster.waitUntil("the delayed commit", TIMEOUT, () -> !isPending(delayedAdvance));
    loaded.runFor(ofSeconds(2));
    followers.getLast().setPaused(false);
    cutOfB.cancel();
    loaded.setObjectStoreDown(false);

    cluster.verifyHistories();
    loaded.waitForOffload();
  }

  /** Runs {@code onSecondPart} when the owner proposes to extend a copy that is in the chain. */
  private void observeRepair(Runnable onSecondPart) {
    cluster
        .getNetwork()
        .addObserver(
            (_, _, message) -> {
              if (delayedAdvance == null
                  && message instanceof ProposeChange(_, _, AdvanceCopy advance)
                  && loaded.getMetadata().chain().contains(advance.copy())
                  && isPending(advance)) {
                delayedAdvance = advance;
                onSecondPart.run();
              } else if (delayedAdvance != null && message instanceof StoreEntry store) {
                Segment copy = delayedAdvance.copy();
                isCopiedAgain |=
                    store.segmentId() > copy.segmentId()
                        && store.firstIndex() == copy.startIndex()
                        && hasSegmentAt(store.entry().getIndex() + 1);
              }
            });
  }

  private boolean isPending(AdvanceCopy advance) {
    return loaded.getMetadata().chain().stream()
        .filter(segment -> segment.segmentId() == advance.replacedSegmentId())
        .anyMatch(segment -> segment.startIndex() < advance.end().index());
  }

  private boolean hasSegmentAt(long startIndex) {
    return loaded.getMetadata().chain().stream()
        .anyMatch(segment -> segment.startIndex() == startIndex);
  }

  private Cancellable cutTarget(String zone) {
    return loaded.network.cutBothWays(hasRole(Role.BROKER), loaded.getTarget(zone)::equals);
  }

  private void restartOwner() {
    int epoch = loaded.getMetadata().epoch();
    LoadedCluster.restartHost(loaded.getOwner());
    cluster.waitUntil(
        "a takeover",
        TIMEOUT,
        () -> loaded.getMetadata().epoch() > epoch && loaded.getMetadata().isTakeoverComplete());
  }
}
