package io.orderbus.simulation.scenario;

import static io.orderbus.protocol.metadata.Role.BROKER;
import static io.orderbus.protocol.metadata.Role.STORAGE;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.history.Write;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A takeover that waits for a failed read keeps its owner, because any other would wait too. */
final class BlockedTakeoverTest {
  private final LoadedCluster venue = new LoadedCluster();
  private final ServerHost target = venue.getTarget("a");

  @BeforeEach
  void commitWritesAndStopAllServers() {
    venue.setObjectStoreDown(true);
    venue.runFor(ofSeconds(1));
    List<Write> writes = venue.appendWrites();
    venue.runFor(ofMillis(20));
    assertThat(writes).allMatch(Write::isCommitted);
    venue.cluster.getServers(BROKER).forEach(ServerHost::kill);
    venue.runFor(ofMillis(200));
    venue.cluster.getServers(STORAGE).forEach(ServerHost::powerOff);
  }

  @Test
  void keepsOwnerWhileLastBlockOfMemberIsUnreadable() {
    blockTakeover();

    verifyOwnerWaits();
    target.getDisk().clearUnreadableBlocks();

    venue.verifyWritesResume();
  }

  @Test
  void keepsOwnerWhileNoMemberCanReadTheTail() {
    List<ServerHost> targets = venue.cluster.getServers(STORAGE);
    targets.forEach(ServerHost::start);
    for (ServerHost host : targets) {
      host.getDisk()
          .setFailedReads((file, _) -> file.getFileName().toString().matches("(wal|spill)-.*"));
    }
    venue.cluster.getServers(BROKER).forEach(ServerHost::start);
    venue.runFor(ofSeconds(2));

    verifyOwnerWaits();
    targets.forEach(host -> host.getDisk().setFailedReads((_, _) -> false));

    venue.verifyWritesResume();
  }

  @Test
  void replacesWaitingOwnerThatLosesAnotherMember() {
    blockTakeover();
    ServerHost owner = venue.getOwner();

    venue.network.cutBothWays(owner::equals, venue.getTarget("b")::equals);
    venue.runFor(ofSeconds(3));

    assertThat(venue.getOwner()).isNotEqualTo(owner);
  }

  private void blockTakeover() {
    PayloadCorruption.makeLastPayloadsUnreadable(target.getDisk());
    venue.cluster.getServers(STORAGE).forEach(ServerHost::start);
    venue.cluster.getServers(BROKER).forEach(ServerHost::start);
    venue.runFor(ofSeconds(2));
  }

  private void verifyOwnerWaits() {
    int epoch = venue.getMetadata().epoch();
    venue.runFor(ofSeconds(15));
    assertThat(venue.getMetadata().isTakeoverComplete()).isFalse();
    assertThat(venue.getMetadata().epoch()).isEqualTo(epoch);
    assertThat(
            new Operator(venue.cluster, "b")
                .waitForProblem("stream_waits_for_targets")
                .description())
        .contains("target-a1");
  }
}
