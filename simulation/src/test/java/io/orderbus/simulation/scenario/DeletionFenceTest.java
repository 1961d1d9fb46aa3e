package io.orderbus.simulation.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.Admin;
import io.orderbus.client.AppendResult;
import io.orderbus.client.ClusterStatus;
import io.orderbus.client.OrderbusException.Code;
import io.orderbus.client.Producer;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.transport.Cancellable;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Deletes a stream while its owner, a producer and some targets are cut off from the rest. */
final class DeletionFenceTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, ClusterConfig.DEFAULT);
  private final Operator operator = new Operator(cluster, "b");
  private final ServerHost owner = createStream();
  private final ClientHost gateway = cluster.startClient(owner.getZone());
  private final Producer producer =
      waitForResult(gateway.getClient().openProducerAsync("orders", "gateway"));

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void completesOnlyOnceTheOwnerCannotCommit(int isolatedTargetCount) {
    Cancellable cut = isolateOwner(isolatedTargetCount);

    CompletableFuture<Void> deletion =
        cluster.startClient("c").getClient().getAdmin().deleteStreamAsync("orders");
    cluster.runFor(ofSeconds(3));

    assertThat(appendRecord()).isInstanceOf(AppendResult.Committed.class);
    assertThat(deletion).isNotDone();

    cut.cancel();
    isolateOwner(isolatedTargetCount, host -> host.getRole() == Role.CONTROLLER);
    waitForResult(deletion);
    assertThat(appendRecord()).isNotInstanceOf(AppendResult.Committed.class);
  }

  @Test
  void completesWithoutTheOwnersZone() {
    cluster
        .getNetworkFaults()
        .isolateHosts(
            host ->
                host.equals(gateway)
                    || (host instanceof ServerHost && host.getZone().equals(owner.getZone())));

    operator.execute(admin -> admin.deleteStreamAsync("orders"));

    assertThat(appendRecord()).isNotInstanceOf(AppendResult.Committed.class);
  }

  @Test
  void keepsTheNameAndReportsTheDeletionUntilItCompletes() {
    Cancellable cut = isolateOwner(2);

    for (int attempt = 0; attempt < 2; attempt++) {
      operator.verifyRefused(
          admin -> admin.deleteStreamAsync("orders"), Code.UNAVAILABLE, "target-a1");
    }
    operator.verifyRefused(
        admin -> admin.createStreamAsync("orders"), Code.STREAM_EXISTS, "orders");
    operator.verifyRefused(
        admin -> admin.acceptDataLossAsync("orders"), Code.PRECONDITION_FAILED, "being deleted");
    assertThat(operator.waitForProblem("stream_deleting").description()).contains("target-a1");

    cut.cancel();
    cluster.waitUntil(
        "the deletion", ofSeconds(5), () -> cluster.getMetadata().findStream("orders").isEmpty());
    operator.waitUntilHealthy();
  }

  @Test
  void completesOnceTheTargetsAreDeclaredLost() {
    for (String targetId : List.of("target-a1", "target-b1")) {
      cluster.getServer(targetId).kill();
      operator.waitForState(targetId, ClusterStatus.State.DOWN);
      operator.execute(admin -> admin.declareTargetLostAsync(targetId));
    }

    operator.execute(admin -> admin.deleteStreamAsync("orders"));

    assertThat(operator.execute(Admin::listStreamsAsync)).isEmpty();
  }

  /** Creates the stream, and returns its owner. */
  private ServerHost createStream() {
    operator.execute(admin -> admin.createStreamAsync("orders"));
    cluster.runFor(ofSeconds(3));
    return cluster.getServer(cluster.getMetadata().findStream("orders").orElseThrow().ownerId());
  }

  private Cancellable isolateOwner(int targetCount) {
    return isolateOwner(targetCount, _ -> true);
  }

  /** Cuts the owner, the gateway and {@code targetCount} targets from the other {@code peers}. */
  private Cancellable isolateOwner(int targetCount, Predicate<Host> peers) {
    List<Host> isolated = new ArrayList<>(List.of(owner, gateway));
    isolated.addAll(cluster.getServers(Role.STORAGE).subList(0, targetCount));
    return cluster
        .getNetworkFaults()
        .cutBothWays(isolated::contains, peers.and(host -> !isolated.contains(host)));
  }

  private AppendResult appendRecord() {
    return waitForResult(producer.appendRecordAsync(new byte[1]));
  }

  private <T> T waitForResult(CompletableFuture<T> future) {
    return cluster.waitForResult("a request", ofSeconds(30), future);
  }
}
