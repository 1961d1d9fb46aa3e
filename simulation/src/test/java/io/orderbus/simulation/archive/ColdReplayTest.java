package io.orderbus.simulation.archive;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.InMemoryObjectStore;
import io.orderbus.client.Producer;
import io.orderbus.client.internal.DefaultClient;
import io.orderbus.protocol.message.ClientMessage.AttachProducer;
import io.orderbus.protocol.message.ClientMessage.ProducerSuspended;
import io.orderbus.protocol.message.SuspendReason;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.scenario.RawConnection;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A client leaves an epoch whose acknowledgements are cold only if its broker says so. */
final class ColdReplayTest {
  @Test
  void reportsTheSearchIfOnlyTheOlderAcknowledgementsAreCold() {
    var venue = new ArchiveCluster();
    SimulatedCluster cluster = venue.cluster;
    Producer producer = venue.openProducer("gateway");
    venue.appendObjects(producer, 3);
    venue.restartBrokers();
    cluster.getObjectStore().setFault(InMemoryObjectStore.Fault.HANG, 1);
    venue.appendRecords(producer, 1);
    List<SuspendReason> reasons = new ArrayList<>();
    cluster
        .getNetwork()
        .addObserver(
            (_, _, message) -> {
              if (message instanceof ProducerSuspended suspended) {
                reasons.add(suspended.reason());
              }
            });

    new RawConnection(
            cluster, venue.clientHost, DefaultClient.IDENTITY, cluster.getServer("broker-b1"))
        .send(
            new AttachProducer(
                producer.getStreamId(),
                0,
                "gateway",
                producer.getInitialPosition().producerEpoch(),
                0));
    cluster.runFor(ofSeconds(1));

    assertThat(reasons).containsExactly(SuspendReason.SEARCHING);
  }
}
