package io.orderbus.server.benchmark;

import static io.orderbus.server.benchmark.SteppedCluster.ZONES;

import io.orderbus.client.Admin;
import io.orderbus.client.AppendListener;
import io.orderbus.client.AppendStatus;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.Producer;
import io.orderbus.client.RecordBatch;
import io.orderbus.client.RejectReason;
import io.orderbus.client.StreamReader;
import io.orderbus.client.WriteId;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The traffic of a workload, without its bursts. Each of 12 gateways sends orders to all streams. A
 * stream's matcher answers each order, and its standby only reads.
 */
final class PeakLoad {
  /** The order rates of the streams. */
  enum Mix {
    /** The 48 streams of {@code workloads/venue-peak.yaml}. */
    VENUE,
    /** The 512 busy streams of {@code workloads/instruments.yaml}. */
    INSTRUMENTS;

    double[] computeOrderRates() {
      return switch (this) {
        case VENUE ->
            DoubleStream.concat(DoubleStream.of(200_000), splitRate(550_000, 47, 1)).toArray();
        case INSTRUMENTS -> splitRate(365_000, 512, 0.8).toArray();
      };
    }

    private static DoubleStream splitRate(double rate, int streamCount, double zipfExponent) {
      double[] weights =
          IntStream.rangeClosed(1, streamCount)
              .mapToDouble(rank -> Math.pow(rank, -zipfExponent))
              .toArray();
      double weightSum = DoubleStream.of(weights).sum();
      return DoubleStream.of(weights).map(weight -> rate * weight / weightSum);
    }
  }

  private static final int RECORD_BYTES = 200;
  private static final byte ORDER = 0;
  private static final byte OUTPUT = 1;

  private static final AppendListener LISTENER =
      new AppendListener() {
        @Override
        public void handleCommitted(long correlationId, long offset) {}

        @Override
        public void handleRejected(long correlationId, RejectReason reason) {
          throw new IllegalStateException("a write was rejected: reason=" + reason);
        }

        @Override
        public void handleUnknown(long correlationId, WriteId writeId) {
          throw new IllegalStateException("a write timed out: " + writeId);
        }
      };

  private final SplittableRandom random = new SplittableRandom(1);
  private final ByteBuffer payload = ByteBuffer.allocate(RECORD_BYTES);
  private final RecordBatch outputs = new RecordBatch();
  private final List<StreamLoad> streams = new ArrayList<>();
  private long readRecordCount;
  private long refusedWriteCount;

  PeakLoad(SteppedCluster cluster, Mix mix) throws InterruptedException {
    Admin admin = cluster.getClients(ZONES.getFirst()).getFirst().getAdmin();
    double[] orderRates = mix.computeOrderRates();
    // A larger mix opens several streams at a time, to start within a minute.
    int groupSize = Math.ceilDiv(orderRates.length, 16);
    for (int start = 0; start < orderRates.length; start += groupSize) {
      List<Integer> indexes =
          IntStream.range(start, Math.min(start + groupSize, orderRates.length)).boxed().toList();
      cluster.awaitResults(
          indexes.stream().map(index -> admin.createStreamAsync("orders-" + index)).toList());
      streams.addAll(
          cluster.awaitResults(
              indexes.stream()
                  .map(index -> openStream(cluster, index, orderRates[index]))
                  .toList()));
    }
  }

  private static CompletableFuture<StreamLoad> openStream(
      SteppedCluster cluster, int index, double ordersPerSecond) {
    String name = "orders-" + index;
    List<CompletableFuture<Producer>> gateways = new ArrayList<>();
    for (String zone : ZONES) {
      List<OrderbusClient> clients = cluster.getClients(zone);
      for (OrderbusClient client : clients.subList(1, clients.size())) {
        gateways.add(client.openProducerAsync(name, "gateway-" + gateways.size(), LISTENER));
      }
    }
    OrderbusClient matcher = cluster.getClients(ZONES.get(index % ZONES.size())).getFirst();
    OrderbusClient standby = cluster.getClients(ZONES.get((index + 1) % ZONES.size())).getFirst();
    var producer = matcher.openProducerAsync(name, "matcher", LISTENER);
    var matcherReader = matcher.openReaderAsync(name, 0);
    var standbyReader = standby.openReaderAsync(name, 0);
    return CompletableFuture.allOf(
            Stream.concat(gateways.stream(), Stream.of(producer, matcherReader, standbyReader))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ ->
                new StreamLoad(
                    ordersPerSecond,
                    gateways.stream().map(CompletableFuture::join).toList(),
                    producer.join(),
                    matcherReader.join(),
                    standbyReader.join()));
  }

  /** Sends the orders of {@code period}, and handles what the readers have received. */
  void runRound(Duration period, double rateFactor) {
    for (StreamLoad stream : streams) {
      double meanCount = stream.ordersPerSecond * rateFactor * (double) period.toNanos() / 1e9;
      payload.put(0, ORDER);
      // A Poisson process, in units of the mean interval.
      for (double time = random.nextExponential();
          time < meanCount;
          time += random.nextExponential()) {
        Producer gateway = stream.gateways.get(random.nextInt(stream.gateways.size()));
        countWrite(gateway.tryAppendRecord(payload.clear(), 0));
      }
      payload.put(0, OUTPUT);
      outputs.clear();
      readRecordCount += stream.matcherReader.pollRecords(this::answerOrder, 2000);
      if (outputs.getRecordCount() > 0) {
        outputs.setCursor(stream.matcherReader.getNextOffset());
        countWrite(stream.matcher.tryAppendBatch(outputs, 0));
      }
      stream.standbyReader.pollRecords((_, _, _) -> {}, Integer.MAX_VALUE);
    }
  }

  /** Returns the count of committed records that the matchers have read. */
  long getReadRecordCount() {
    return readRecordCount;
  }

  long getRefusedWriteCount() {
    return refusedWriteCount;
  }

  @SuppressWarnings("UnusedVariable") // The signature is that of RecordHandler.
  private void answerOrder(long offset, long timestampMicros, ByteBuffer record) {
    if (record.get(record.position()) == ORDER) {
      outputs.addRecord(payload.clear());
    }
  }

  private void countWrite(AppendStatus status) {
    if (status != AppendStatus.ACCEPTED) {
      refusedWriteCount++;
    }
  }

  private record StreamLoad(
      double ordersPerSecond,
      List<Producer> gateways,
      Producer matcher,
      StreamReader matcherReader,
      StreamReader standbyReader) {}
}
