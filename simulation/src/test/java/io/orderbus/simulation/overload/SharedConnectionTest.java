package io.orderbus.simulation.overload;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.message.ClientMessage.Deliver;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.RecordingReader;
import io.orderbus.simulation.history.Write;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A producer and a tail reader share a client, whose connections have 100 Mbit/s, with 48 readers
 * that replay another stream.
 */
final class SharedConnectionTest {
  private static final long BYTES_PER_SECOND = 12_500_000;

  private final OverloadCluster load =
      new OverloadCluster(OverloadCluster.CONFIG.withCacheBytes(4 << 20), 2, 1);
  private final RecordingProducer gateway = load.producers.getLast();
  private final Map<String, Long> transferEndNanos = new HashMap<>();
  private long maxQueueNanos;
  private long maxTailLagRecordCount;
  private List<RecordingReader> readers = List.of();

  @BeforeEach
  void appendDuringReplay() {
    RecordingProducer bulk = load.producers.getFirst();
    bulk.startLoad(Duration.ofMillis(20), 1, 1_000_000);
    load.runForSeconds(2);
    bulk.stopLoad();
    load.runForSeconds(7);
    load.cluster.getNetwork().setConnectionThroughput(BYTES_PER_SECOND);
    load.cluster
        .getNetwork()
        .addObserver(
            (source, _, message) -> {
              if (message instanceof Deliver deliver) {
                long nowNanos = load.cluster.getTimeNanos();
                long endNanos =
                    Math.max(nowNanos, transferEndNanos.getOrDefault(source, 0L))
                        + deliver.entry().getLength() * 1_000_000_000L / BYTES_PER_SECOND;
                transferEndNanos.put(source, endNanos);
                maxQueueNanos = Math.max(maxQueueNanos, endNanos - nowNanos);
              }
            });

    RecordingReader tailReader = gateway.getHost().openReader(gateway.getStream(), 0);
    load.cluster.runFor(Duration.ofMillis(100));
    readers =
        IntStream.range(0, 48)
            .mapToObj(_ -> gateway.getHost().openReader(bulk.getStream(), 0))
            .toList();
    gateway.startLoad(Duration.ofMillis(50), 1, 200);
    for (int step = 0; step < 800; step++) {
      load.cluster.runFor(Duration.ofMillis(10));
      maxTailLagRecordCount =
          Math.max(maxTailLagRecordCount, gateway.getWrites().size() - tailReader.getNextOffset());
    }
    gateway.stopLoad();
    load.runForSeconds(2);
  }

  @Test
  void delaysAcknowledgementsByOneSendQueueAndServesEachReader() {
    // The watermark and one entry take 416 ms.
    assertThat(Duration.ofNanos(maxQueueNanos)).isLessThan(Duration.ofMillis(420));
    assertThat(gateway.getWrites()).isNotEmpty().allMatch(Write::isCommitted);
    assertThat(WriteStatistics.of(List.of(gateway)).maxLatencyMillis()).isLessThan(600);
    assertThat(readers).allMatch(reader -> reader.getNextOffset() > 0);
  }

  @Test
  void delaysNoAcknowledgement() {
    assertThat(WriteStatistics.of(List.of(gateway)).maxLatencyMillis()).isLessThan(200);
  }

  @Test
  void delaysNoTailReader() {
    assertThat(maxTailLagRecordCount).isLessThan(4);
  }
}
