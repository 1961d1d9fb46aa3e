package io.orderbus.simulation.overload;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.message.ClientMessage.Append;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.history.Write;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A batch takes most of the write timeout to reach its broker. */
final class SlowUploadTest {
  private final OverloadCluster load = new OverloadCluster(OverloadCluster.CONFIG, 1, 1);
  private final RecordingProducer producer = load.producers.getFirst();
  private long transmittedBytes;

  @BeforeEach
  void countTransmittedBytes() {
    load.runForSeconds(1);
    load.cluster
        .getNetwork()
        .addObserver(
            (source, _, message) -> {
              if (source.startsWith("client") && message instanceof Append append) {
                transmittedBytes += append.batches().readableBytes();
              }
            });
  }

  /** The first size is 8 Mbit/s for 1.05 s. The second takes 11 s per MiB. */
  @ParameterizedTest
  @CsvSource({"1048576, 1000000, 0", "100000, 95000, 0", "1048576, 1000000, 1"})
  void transmitsALargeBatchOnce(int recordBytes, long bytesPerSecond, int smallWriteCount) {
    load.cluster
        .getNetwork()
        .limitBandwidth((source, _) -> source.startsWith("client"), bytesPerSecond);

    for (int round = 0; round < 3; round++) {
      for (int index = 0; index < smallWriteCount; index++) {
        producer.append(1, 100);
      }
      producer.append(1, recordBytes);
      load.runForSeconds(2);
    }

    assertThat(transmittedBytes).isLessThan(3L * (recordBytes + 1000));
    assertThat(producer.getWrites()).allMatch(Write::isCommitted);
    assertThat(WriteStatistics.of(load.producers).unknownCount()).isZero();
  }

  @Test
  void leavesABrokerThatTheBatchWouldReachTooLate() {
    load.cluster
        .getNetwork()
        .limitBandwidth(
            (source, destination) -> source.startsWith("client") && destination.equals("broker-a1"),
            100_000);

    Write write = producer.append(1, 1 << 20);
    load.runForSeconds(2);

    assertThat(transmittedBytes).isGreaterThan(2 << 20);
    assertThat(write.isCommitted()).isTrue();
    assertThat(WriteStatistics.of(load.producers).unknownCount()).isZero();
  }
}
