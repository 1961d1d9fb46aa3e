package io.orderbus.simulation.random;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.AppendResult;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.OrderbusException.Code;
import io.orderbus.client.Producer;
import io.orderbus.client.ProducerPosition;
import io.orderbus.client.WriteId;
import io.orderbus.protocol.metadata.Origin;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.standby.Regions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Appends to both clusters of a {@link RecoveryRun}, and checks every acknowledged write. */
final class RecoveryCheck {
  static final String STREAM = "orders";

  private static final String PRODUCER = "gateway";

  private record AcknowledgedWrite(WriteId writeId, long offset) {}

  private record RecordAddress(int generationId, long offset) {}

  private final Regions regions;
  private final List<SimulatedCluster> clusters;
  private final List<AcknowledgedWrite> writes = new ArrayList<>();
  private final Set<RecordAddress> usedAddresses = new HashSet<>();
  private int lastGenerationId;

  RecoveryCheck(Regions regions) {
    this.regions = regions;
    this.clusters = List.of(regions.primary, regions.standby);
    ClientHost client = regions.primary.startClient("a");
    waitForEnd(client.getClient().getAdmin().createStreamAsync(STREAM)).join();
    client.kill();
    regions.waitForMirror(STREAM);
  }

  int getWriteCount() {
    return writes.size();
  }

  /** Requires that exactly one cluster takes appends, and answers truly. Returns that cluster. */
  SimulatedCluster verifySinglePrimary() {
    List<SimulatedCluster> writable = clusters.stream().filter(this::tryAppend).toList();
    assertThat(writable.size()).as("the number of clusters that acknowledge a write").isOne();
    SimulatedCluster primary = writable.getFirst();
    assertThat(tryAppend(primary, clusters)).as("a client of both clusters can append").isTrue();
    assertThat(getGenerationId(primary))
        .as("the primary's generation id")
        .isGreaterThanOrEqualTo(lastGenerationId);
    lastGenerationId = getGenerationId(primary);
    ClientHost client = primary.startClient("a", List.of(primary));
    writes.forEach(write -> verifyOutcome(client.getClient(), write));
    client.kill();
    return primary;
  }

  /** Returns whether {@code cluster} acknowledges a write of a client that lists no other. */
  boolean tryAppend(SimulatedCluster cluster) {
    return tryAppend(cluster, List.of(cluster));
  }

  private boolean tryAppend(SimulatedCluster cluster, List<SimulatedCluster> bootstrap) {
    ClientHost client = cluster.startClient("b", bootstrap);
    CompletableFuture<Producer> open =
        waitForEnd(client.getClient().openProducerAsync(STREAM, PRODUCER));
    boolean isCommitted = false;
    if (!open.isCompletedExceptionally()
        && waitForEnd(open.join().appendRecordAsync(new byte[1])).join()
            instanceof AppendResult.Committed(long offset)) {
      isCommitted = true;
      ProducerPosition position = open.join().getInitialPosition();
      var writeId =
          new WriteId(
              STREAM,
              open.join().getStreamId(),
              PRODUCER,
              position.producerEpoch(),
              position.lastSequence() + 1);
      writes.add(new AcknowledgedWrite(writeId, offset));
      var address = new RecordAddress(getGenerationId(cluster), offset);
      assertThat(usedAddresses.add(address)).as("only one write has %s", address).isTrue();
    }
    client.kill();
    return isCommitted;
  }

  private void verifyOutcome(OrderbusClient client, AcknowledgedWrite write) {
    CompletableFuture<AppendResult.Outcome> query =
        waitForEnd(client.getAppendOutcomeAsync(write.writeId));
    Object answer =
        query.isCompletedExceptionally()
            ? ((OrderbusException) query.exceptionNow()).getCode()
            : query.resultNow();
    assertThat(answer)
        .as("the outcome of %s is %s", write, answer)
        .isIn(new AppendResult.Committed(write.offset), Code.DATA_LOST);
  }

  private static int getGenerationId(SimulatedCluster cluster) {
    return Origin.countSkips(cluster.getMetadata().findStream(STREAM).orElseThrow().getOrigins());
  }

  private <T> CompletableFuture<T> waitForEnd(CompletableFuture<T> request) {
    regions.primary.waitUntil("a request", Regions.TIMEOUT, request::isDone);
    return request;
  }
}
