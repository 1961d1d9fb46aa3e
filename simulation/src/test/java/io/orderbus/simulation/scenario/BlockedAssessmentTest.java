package io.orderbus.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.InMemoryObjectStore.Fault;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The assessment of an accepted loss waits for the only remaining disk, which cannot read. */
final class BlockedAssessmentTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, ClusterConfig.DEFAULT);
  private final StreamHistory stream = cluster.createStream("orders");

  @BeforeEach
  void acceptLossWhileLastBlockIsUnreadable() {
    cluster.getObjectStore().setFault(Fault.FAIL, 1);
    ClientHost client = cluster.startClient("a");
    RecordingProducer producer = client.openProducer(stream, "gateway");
    cluster.waitUntil("the producer opens", ofSeconds(1), producer::isOpen);
    cluster.waitUntil("a commit", ofSeconds(1), producer.append(1, 200)::isCommitted);
    client.powerOff();
    cluster.getServers(Role.BROKER).forEach(ServerHost::kill);
    cluster.runFor(ofMillis(200));
    cluster.getServers(Role.STORAGE).forEach(ServerHost::powerOff);
    PayloadCorruption.makeLastPayloadsUnreadable(cluster.getServer("target-a1").getDisk());
    cluster.getServer("target-b1").getDisk().erase();
    cluster.getServer("target-c1").getDisk().erase();
    cluster.getObjectStore().setFault(Fault.NONE, 0);
    cluster.getServers(Role.STORAGE).forEach(ServerHost::start);
    cluster.getServers(Role.BROKER).forEach(ServerHost::start);
    cluster.runFor(ofSeconds(2));
    new Operator(cluster, "b").execute(admin -> admin.acceptDataLossAsync("orders"));
    cluster.runFor(ofSeconds(2));
    assertThat(cluster.getMetadata(stream).isLossAccepted()).isTrue();
  }

  @Test
  void keepsOwner() {
    int epoch = cluster.getMetadata(stream).epoch();

    cluster.runFor(ofSeconds(40));

    assertThat(cluster.getMetadata(stream).isLossAccepted()).isTrue();
    assertThat(cluster.getMetadata(stream).epoch()).isEqualTo(epoch);

    cluster.getServer("target-a1").getDisk().clearUnreadableBlocks();
    cluster.waitUntil(
        "the takeover",
        ofSeconds(30),
        () -> cluster.getMetadata().isServed(cluster.getMetadata(stream)));
  }

  @Test
  void replacesWaitingOwnerThatLosesTheUnreadableTarget() {
    ServerHost owner = cluster.getOwner(stream);

    cluster.getNetworkFaults().cutBothWays(owner::equals, cluster.getServer("target-a1")::equals);

    cluster.waitUntil("a new owner", ofSeconds(35), () -> !cluster.getOwner(stream).equals(owner));
  }
}
