package io.orderbus.simulation.overload;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.message.ControllerMessage.ProposeChange;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.ReplicationMessage.Follow;
import io.orderbus.protocol.message.StreamChange.OpenSegment;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Congestion that all peers share causes no roll, no change of owner and no relay fallback. */
final class CongestionTest {
  private static final long CAPACITY_BYTES_PER_SECOND = 4_000_000;

  /** Each zone has a second broker and target, which are idle and so look faster. */
  private final OverloadCluster load =
      new OverloadCluster(OverloadCluster.CONFIG.withNodesPerZone(2, 2), 1, 12);

  private final SimulatedCluster cluster = load.cluster;
  private final StreamHistory stream = cluster.getStreams().getFirst();
  private final List<Message> rolls = new ArrayList<>();
  private final List<Message> relayFallbacks = new ArrayList<>();

  @BeforeEach
  void observeMessages() {
    load.setTotalRate(CAPACITY_BYTES_PER_SECOND / 10);
    load.runForSeconds(4);
    List<String> groupBrokerIds = List.of("broker-a1", "broker-b1", "broker-c1");
    assertThat(groupBrokerIds).contains(cluster.getOwner(stream).getName());
    cluster
        .getNetwork()
        .addObserver(
            (source, _, message) -> {
              if (message instanceof ProposeChange(_, _, OpenSegment _)) {
                rolls.add(message);
              } else if (message instanceof Follow follow
                  && !follow.relayed()
                  && groupBrokerIds.contains(source)) {
                relayFallbacks.add(message);
              }
            });
  }

  @Test
  void changesNothingWhileLinksAreFull() {
    cluster.getNetwork().setConnectionThroughput(CAPACITY_BYTES_PER_SECOND);

    offerTwiceTheCapacity();

    verifyNothingChanged();
  }

  @Test
  void changesNothingWhileDisksAreSaturated() {
    load.setDiskThroughput(CAPACITY_BYTES_PER_SECOND);

    offerTwiceTheCapacity();

    verifyNothingChanged();
  }

  @Test
  void changesNothingWhenDisksOfAllMembersStall() {
    List<ServerHost> members =
        cluster.getMetadata(stream).chain().getLast().ensemble().stream()
            .map(member -> cluster.getServer(member.targetId()))
            .toList();

    load.setDiskLatency(members, 1000, 1400);
    load.runForSeconds(1);
    load.setDiskLatency(members, 1, 1);

    verifyNothingChanged();
  }

  private void offerTwiceTheCapacity() {
    load.setTotalRate(2 * CAPACITY_BYTES_PER_SECOND);
    load.runForSeconds(8);
    load.setTotalRate(CAPACITY_BYTES_PER_SECOND / 10);
  }

  private void verifyNothingChanged() {
    // Afterwards the owner has spare capacity, which a follower may use to pass its relay's
    // backlog.
    assertThat(relayFallbacks).isEmpty();
    load.runForSeconds(4);
    assertThat(rolls).isEmpty();
    assertThat(load.getOwnerEpochs()).containsExactly(1);
    cluster.verifyHistories();
  }
}
