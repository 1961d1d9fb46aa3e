package io.orderbus.simulation.scenario;

import static io.orderbus.protocol.metadata.Role.BROKER;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Takeovers during an outage of the object store. See journal/bug-chains-outgrow-frame.md. */
final class ChainCompactionTest {
  private final LoadedCluster venue = new LoadedCluster();

  @Test
  void keepsTheChainShortAndEveryRecordOnThreeTargets() {
    venue.setObjectStoreDown(true);
    for (int count = 0; count < 80; count++) {
      LoadedCluster.restartHost(venue.getOwner());
      venue.verifyWritesResume();
    }
    venue.runFor(ofSeconds(3));

    assertThat(venue.getMetadata().epoch()).isGreaterThan(80);
    assertThat(venue.getMetadata().chain().size()).isLessThanOrEqualTo(32);
    assertThat(venue.getMetadata().chain()).allMatch(segment -> segment.ensemble().size() == 3);
    venue.getTarget("a").kill();
    // The restarts remove the entries from the tail caches.
    venue.cluster.getServers(BROKER).forEach(LoadedCluster::restartHost);
    venue.setObjectStoreDown(false);
    venue.verifyWritesResume();
    venue.waitForOffload();
    venue.cluster.verifyHistories();
  }
}
