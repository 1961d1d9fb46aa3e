package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.broker.role.BrokerTuning;
import io.orderbus.client.Producer;
import io.orderbus.client.ProducerOptions;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.log.ProducerState;
import io.orderbus.protocol.message.TargetMessage.StoreEntry;
import io.orderbus.simulation.cluster.ClusterConfig;
import java.time.Duration;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which silent epochs a full producer table of ten rows ends. Here every epoch is silent. */
class EvictionOrderTest {
  private static final int ROW_COUNT = 10;
  private static final ProducerOptions WITH_SESSION =
      ProducerOptions.DEFAULT.withSessionTimeout(ofSeconds(5));

  private final ArchiveCluster venue =
      new ArchiveCluster(
          ClusterConfig.DEFAULT.withTuning(
              BrokerTuning.DEFAULT.withProducerLimits(ROW_COUNT, Duration.ZERO)));
  private final Set<String> endedNames = new TreeSet<>();

  @BeforeEach
  void observeEndedEpochs() {
    venue
        .cluster
        .getNetwork()
        .addObserver(
            (_, _, message) -> {
              if (message instanceof StoreEntry store
                  && store.entry().getType() == EntryType.PRODUCER_CLOSED) {
                endedNames.add(ProducerState.CODEC.decode(store.entry().getBody()).name());
              }
            });
  }

  @Test
  void keepsABusyProducerBesideIdleSessions() {
    Producer busy = openProducer("busy", ProducerOptions.DEFAULT);
    for (int index = 0; index < ROW_COUNT; index++) {
      venue.appendRecords(busy, 1);
      openProducer("idle-" + index, WITH_SESSION);
    }

    assertThat(endedNames).containsExactly("idle-0", "idle-1");
  }

  @Test
  void keepsAnIdleSessionBesideProducersThatMayHaveCrashed() {
    openProducer("gateway", WITH_SESSION);
    for (int index = 0; index < ROW_COUNT; index++) {
      openProducer("job-" + index, ProducerOptions.DEFAULT);
    }

    assertThat(endedNames).containsExactly("job-0", "job-1");
  }

  private Producer openProducer(String name, ProducerOptions options) {
    return venue.waitForResult(venue.client.openProducerAsync(STREAM, name, options));
  }
}
