package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.InMemoryObjectStore;
import io.orderbus.client.Producer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who wrote a retained record must not depend on an entry that has expired. */
final class EpochCheckTest {
  private final ArchiveCluster venue = new ArchiveCluster();
  private final Producer gateway = venue.openProducer("gateway");
  private final long gatewayEpoch = gateway.getInitialPosition().producerEpoch();

  @ParameterizedTest
  @ValueSource(ints = {1, 9})
  void answersForAnOpenEpochWithoutTheObjectStore(int matcherEpochCount) {
    openEpochs("matcher", matcherEpochCount);
    expireEarlierEntries();
    venue.cluster.getObjectStore().setFault(InMemoryObjectStore.Fault.HANG, 1);

    assertThat(isEpochOfProducer("matcher")).isFalse();
    assertThat(isEpochOfProducer("gateway")).isTrue();
  }

  @Test
  void answersForARetainedRecordWhoseEpochNoRowLists() {
    openEpochs("matcher", 9);
    expireEarlierEntries();
    venue.appendRecords(gateway, 1);
    openEpochs("gateway", 9);

    assertThat(isEpochOfProducer("matcher")).isFalse();
    assertThat(isEpochOfProducer("gateway")).isTrue();
  }

  @Test
  void failsForAnEpochThatIsKnownOnlyToExpiredEntries() {
    openEpochs("gateway", 9);
    expireEarlierEntries();

    assertThat(venue.getExpiryMessage(() -> isEpochOfProducer("gateway")))
        .startsWith("the producer epoch has expired");
    assertThat(isEpochOfProducer("other")).as("a row that lists its whole history").isFalse();
  }

  private void openEpochs(String producerName, int epochCount) {
    for (int index = 0; index < epochCount; index++) {
      venue.openProducer(producerName);
    }
  }

  private void expireEarlierEntries() {
    venue.appendRecords(venue.openProducer("other"), 1);
    venue.expireAllRecords();
    venue.restartBrokers();
  }

  private boolean isEpochOfProducer(String producerName) {
    return venue.waitForResult(
        venue.client.isEpochOfProducerAsync(STREAM, producerName, gatewayEpoch));
  }
}
