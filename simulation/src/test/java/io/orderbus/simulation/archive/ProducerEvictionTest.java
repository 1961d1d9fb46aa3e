package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.archive.InMemoryObjectStore.Fault;
import io.orderbus.broker.offline.ClusterRestorer.GapPolicy;
import io.orderbus.broker.role.BrokerTuning;
import io.orderbus.client.AppendResult;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.Producer;
import io.orderbus.client.ProducerPosition;
import io.orderbus.client.WriteId;
import io.orderbus.client.internal.DefaultClient;
import io.orderbus.protocol.message.ClientMessage.AttachProducer;
import io.orderbus.protocol.message.ClientMessage.ProducerEnded;
import io.orderbus.protocol.message.ClientMessage.ProducerExpired;
import io.orderbus.protocol.message.Command.OpenProducer;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.Message.Request;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.scenario.RawConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A producer table of ten rows, from which new names evict a gateway with three records. */
class ProducerEvictionTest {
  private static final int ROW_COUNT = 10;

  private final ArchiveCluster venue =
      new ArchiveCluster(
          ClusterConfig.DEFAULT.withTuning(
              BrokerTuning.DEFAULT.withProducerLimits(ROW_COUNT, Duration.ZERO)));
  private final List<Request> openRequests = new ArrayList<>();
  private Producer gateway;
  private int jobCount;

  @BeforeEach
  void openGateway() {
    venue
        .cluster
        .getNetwork()
        .addObserver(
            (source, _, message) -> {
              if (source.equals(venue.clientHost.getName())
                  && message instanceof Request request
                  && request.command() instanceof OpenProducer) {
                openRequests.add(request);
              }
            });
    gateway = venue.openProducer("gateway");
    venue.appendRecords(gateway, 3);
  }

  @Test
  void answersForAnEvictedNameAfterOffloadAndFailover() {
    evictGateway();
    offloadAndRestartBrokers();

    assertThat(queryOutcome(venue, 2)).isEqualTo(new AppendResult.Committed(1));
    assertThat(queryOutcome(venue, 4)).isInstanceOf(AppendResult.Rejected.class);
    long epoch = gateway.getInitialPosition().producerEpoch();
    assertThat(venue.waitForResult(venue.client.isEpochOfProducerAsync(STREAM, "gateway", epoch)))
        .isTrue();
    assertThat(venue.waitForResult(venue.client.isEpochOfProducerAsync(STREAM, "job-0", epoch)))
        .isFalse();
    assertGatewayReopensAt(venue, 3, 2);
  }

  @Test
  void usesTheNewestRowOfANameThatWasEvictedRepeatedly() {
    for (int round = 0; round < 3; round++) {
      openJobs(venue.clientHost, /* closes= */ false);
      gateway = assertGatewayReopensAt(venue, 3 + round, 2 + round);
      venue.appendRecords(gateway, 1);
    }
  }

  @Test
  void keepsAnEvictedPositionThroughRetentionAndRestore() {
    evictGateway();
    for (int round = 0; round < 2; round++) {
      offloadAndRestartBrokers();
      venue.expireAllRecords();
    }

    assertThat(venue.listKeys()).allMatch(key -> key.start().offset() == 23);
    assertThat(venue.verifyBucket().getFirst().problems()).isEmpty();
    ArchiveCluster restored = venue.restoreAs("new", GapPolicy.FAIL);
    assertThat(queryOutcome(venue, 4)).isInstanceOf(AppendResult.Rejected.class);
    assertThatThrownBy(() -> queryOutcome(restored, 4))
        .hasMessageContaining("may have been committed");
    for (ArchiveCluster cluster : List.of(venue, restored)) {
      assertThat(cluster.getExpiryMessage(() -> queryOutcome(cluster, 3)))
          .startsWith("the write was committed");
      assertGatewayReopensAt(cluster, 3, 2);
    }
  }

  @Test
  void copiesNoPageBetweenTheRefreshesOfAnIdleStream() {
    evictGateway();
    venue.setRetention(ofSeconds(64));
    venue.cluster.runFor(ofSeconds(100));
    long indexBeforeRefresh = venue.getMetadata().offloadedIndex();
    venue.cluster.waitUntil(
        "a refresh",
        ofSeconds(35),
        () -> venue.getMetadata().offloadedIndex() > indexBeforeRefresh);
    venue.cluster.runFor(ofSeconds(10));
    long offloadedIndex = venue.getMetadata().offloadedIndex();

    venue.cluster.runFor(ofSeconds(20));

    assertThat(venue.getStartOffset()).isEqualTo(3);
    assertThat(venue.getMetadata().offloadedIndex()).isEqualTo(offloadedIndex);
  }

  @Test
  void opensNewAndReusedNamesWithoutTheObjectStore() {
    venue.openProducer("matcher");
    venue.waitForResult(venue.openProducer("matcher").closeAsync());
    evictGateway();
    offloadAndRestartBrokers();
    venue.cluster.getObjectStore().setFault(Fault.FAIL, 1);

    openJobs(venue.clientHost, /* closes= */ true);
    venue.appendRecords(venue.openProducer("matcher"), 1);
    assertThatThrownBy(() -> venue.openProducer("gateway"))
        .hasFieldOrPropertyWithValue("code", OrderbusException.Code.UNAVAILABLE);

    venue.cluster.getObjectStore().setFault(Fault.NONE, 0);
    venue.cluster.runFor(ofSeconds(10));
    assertGatewayReopensAt(venue, 3, 2);
  }

  @Test
  void followsAPageThatIsCopiedDuringItsRead() {
    evictGateway();
    offloadAndRestartBrokers();
    venue.moveStream(venue.cluster.getServer("broker-a1"));
    venue.cluster.runFor(ofSeconds(10));
    var follower = venue.cluster.getServer("broker-c1");
    follower.setObjectStorePartitioned(true);
    List<Message> answers = new ArrayList<>();
    venue
        .cluster
        .getNetwork()
        .addObserver(
            (source, _, message) -> {
              if (source.equals(follower.getName())
                  && (message instanceof ProducerExpired || message instanceof ProducerEnded)) {
                answers.add(message);
              }
            });
    long epoch = gateway.getInitialPosition().producerEpoch();
    new RawConnection(venue.cluster, venue.clientHost, DefaultClient.IDENTITY, follower)
        .send(new AttachProducer(gateway.getStreamId(), 0, "gateway", epoch, 3));
    venue.cluster.runFor(ofSeconds(1));
    assertThat(answers).isEmpty();

    venue.expireAllRecords();
    follower.setObjectStorePartitioned(false);
    venue.cluster.runFor(ofSeconds(10));

    assertThat(answers).singleElement().isInstanceOf(ProducerEnded.class);
  }

  @Test
  void ignoresARepeatedOpenOfAnEvictedName() {
    Request firstOpen = openRequests.getFirst();
    Producer successor = venue.openProducer("gateway");
    openJobsThatCrash();

    new RawConnection(
            venue.cluster,
            venue.clientHost,
            DefaultClient.IDENTITY,
            venue.cluster.getServer("broker-a1"))
        .send(firstOpen);
    venue.cluster.runFor(ofSeconds(1));

    venue.appendRecords(successor, 1);
    assertThat(gateway.getState()).isEqualTo(Producer.State.FENCED);
    assertGatewayReopensAt(venue, 4, 3);
  }

  @Test
  void reopensAnEvictedInstanceOnlyForItsNextWrite() {
    openJobs(venue.clientHost, /* closes= */ false);
    openRequests.clear();

    venue.cluster.runFor(ofSeconds(5));
    assertThat(openRequests).isEmpty();

    venue.appendRecords(gateway, 1);
    assertThat(openRequests).isNotEmpty();
    venue.waitForResult(venue.client.closeAsync());
  }

  private void evictGateway() {
    venue.waitForResult(gateway.closeAsync());
    openJobs(venue.clientHost, /* closes= */ true);
  }

  private void openJobsThatCrash() {
    ClientHost host = venue.cluster.startClient("c");
    openJobs(host, /* closes= */ false);
    host.powerOff();
  }

  private void openJobs(ClientHost host, boolean closes) {
    for (int index = 0; index < 3 * ROW_COUNT; index++) {
      Producer job =
          venue.waitForResult(host.getClient().openProducerAsync(STREAM, "job-" + jobCount++));
      if (closes) {
        venue.waitForResult(job.closeAsync());
      }
    }
  }

  private void offloadAndRestartBrokers() {
    venue.appendObjects(venue.openProducer("load"), 1);
    venue.cluster.runFor(ofSeconds(1));
    venue.cluster.getServers(Role.BROKER).forEach(Host::kill);
    venue.cluster.getServers(Role.BROKER).forEach(Host::start);
  }

  private AppendResult.Outcome queryOutcome(ArchiveCluster cluster, long sequence) {
    long epoch = gateway.getInitialPosition().producerEpoch();
    return cluster.waitForResult(
        cluster.client.getAppendOutcomeAsync(new WriteId(STREAM, 1, "gateway", epoch, sequence)));
  }

  private static Producer assertGatewayReopensAt(
      ArchiveCluster cluster, long lastSequence, long cursor) {
    Producer producer = cluster.openProducer("gateway");
    ProducerPosition position = producer.getInitialPosition();
    assertThat(position.lastSequence()).isEqualTo(lastSequence);
    assertThat(position.cursor()).hasValue(cursor);
    return producer;
  }
}
