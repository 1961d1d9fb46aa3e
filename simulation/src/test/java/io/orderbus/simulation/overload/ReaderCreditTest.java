package io.orderbus.simulation.overload;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.RecordingReader;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.transport.simulated.CpuCost;
import org.junit.jupiter.api.Test;

/** Flow control keeps a tail reader at the tail while the event loops are slow. */
final class ReaderCreditTest {
  private static final long ONE_WAY_NANOS = ofMillis(80).toNanos();
  private static final long STREAM_BYTES_PER_SECOND = 20_000_000;

  private final OverloadCluster load = new OverloadCluster(OverloadCluster.CONFIG, 1, 1);
  private final StreamHistory stream = load.producers.getFirst().getStream();
  private final ClientHost host = load.cluster.startClient("b");
  private final RecordingReader reader = host.openReader(stream, 0);

  /** The least window carries 13 MB/s at this round trip. */
  @Test
  void keepsAReaderAtTheTailWhenCreditReturnsAfter160Milliseconds() {
    load.runForSeconds(1);
    load.cluster
        .getNetwork()
        .setDelayFunction(
            (source, destination) ->
                source.equals(host.getName()) || destination.equals(host.getName())
                    ? ONE_WAY_NANOS
                    : 300_000);

    verifyReaderKeepsUp();
  }

  /** The default read limit carries at most 13 MB/s in iterations of 5 ms. */
  @Test
  void keepsAReaderAtTheTailWhenItsClientHasLongIterations() {
    load.runForSeconds(1);
    host.setCpuCost(new CpuCost(0, 0, ofMillis(5).toNanos(), /* maxReadBytes= */ 64 << 10));

    verifyReaderKeepsUp();
  }

  private void verifyReaderKeepsUp() {
    load.setTotalRate(STREAM_BYTES_PER_SECOND);
    load.runForSeconds(2);
    long endOffset = stream.getKnownEndOffset();

    load.cluster.runFor(ofMillis(200));

    assertThat(endOffset * OverloadCluster.RECORD_BYTES).isGreaterThan(STREAM_BYTES_PER_SECOND);
    assertThat(reader.getNextOffset()).isGreaterThanOrEqualTo(endOffset);
  }
}
