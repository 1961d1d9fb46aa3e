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
import java.util.stream.IntStream;

/**
 * The traffic of {@code workloads/venue-peak.yaml}, without its bursts. Each of 12 gateways sends
 * orders to all streams. A stream's matcher answers each order, and its standby only reads.
 */
final class PeakLoad {
  private static final int STREAM_COUNT = 48;
  private static final double HOT_ORDERS_PER_SECOND = 200_000;
  private static final double OTHER_ORDERS_PER_SECOND = 550_000;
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

  PeakLoad(SteppedCluster cluster) throws InterruptedException {
    Admin admin = cluster.getClients(ZONES.getFirst()).getFirst().getAdmin();
    double weightSum = IntStream.range(1, STREAM_COUNT).mapToDouble(rank -> 1.0 / rank).sum();
    for (int index = 0; index < STREAM_COUNT; index++) {
      String name = "orders-" + index;
      cluster.awaitResults(List.of(admin.createStreamAsync(name)));
      List<CompletableFuture<Producer>> gateways = new ArrayList<>();
      for (String zone : ZONES) {
        List<OrderbusClient> clients = cluster.getClients(zone);
        for (OrderbusClient client : clients.subList(1, clients.size())) {
          gateways.add(client.openProducerAsync(name, "gateway-" + gateways.size(), LISTENER));
        }
      }
      OrderbusClient matcher = cluster.getClients(ZONES.get(index % ZONES.size())).getFirst();
      OrderbusClient standby = cluster.getClients(ZONES.get((index + 1) % ZONES.size())).getFirst();
      List<StreamReader> readers =
          cluster.awaitResults(
              List.of(matcher.openReaderAsync(name, 0), standby.openReaderAsync(name, 0)));
      streams.add(
          new StreamLoad(
              index == 0 ? HOT_ORDERS_PER_SECOND : OTHER_ORDERS_PER_SECOND / weightSum / index,
              cluster.awaitResults(gateways),
              cluster
                  .awaitResults(List.of(matcher.openProducerAsync(name, "matcher", LISTENER)))
                  .getFirst(),
              readers.getFirst(),
              readers.getLast()));
    }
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
