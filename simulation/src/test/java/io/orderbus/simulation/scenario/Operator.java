package io.orderbus.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.client.Admin;
import io.orderbus.client.ClusterStatus;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.OrderbusException.Code;
import io.orderbus.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/** Runs admin requests on a simulated cluster from a client of its own, and waits for them. */
public final class Operator {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final SimulatedCluster cluster;
  private final Admin admin;

  public Operator(SimulatedCluster cluster, String zone) {
    this.cluster = cluster;
    this.admin = cluster.startClient(zone).getClient().getAdmin();
  }

  public <T> T execute(Function<Admin, CompletableFuture<T>> request) {
    return cluster.waitForResult("an admin request", TIMEOUT, request.apply(admin));
  }

  public void verifyRefused(
      Function<Admin, CompletableFuture<Void>> request, Code expectedCode, String expectedMessage) {
    assertThatThrownBy(() -> execute(request))
        .hasMessageContaining(expectedMessage)
        .cause()
        .isInstanceOfSatisfying(
            OrderbusException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(expectedCode));
  }

  public ClusterStatus waitForStatus(String description, Predicate<ClusterStatus> condition) {
    long deadlineNanos = cluster.getTimeNanos() + TIMEOUT.toNanos();
    ClusterStatus status = execute(Admin::getClusterStatusAsync);
    while (!condition.test(status)) {
      assertThat(cluster.getTimeNanos())
          .as("%s in %s", description, status.problems())
          .isLessThan(deadlineNanos);
      cluster.runFor(Duration.ofMillis(100));
      status = execute(Admin::getClusterStatusAsync);
    }
    return status;
  }

  public ClusterStatus waitUntilHealthy() {
    return waitForStatus(
        "a healthy cluster", status -> status.verdict() == ClusterStatus.Verdict.HEALTHY);
  }

  /** Returns the first problem of {@code kind}, once there is one. */
  public ClusterStatus.Problem waitForProblem(String kind) {
    Predicate<ClusterStatus.Problem> hasKind = problem -> problem.kind().equals(kind);
    return waitForStatus(kind, status -> status.problems().stream().anyMatch(hasKind))
        .problems()
        .stream()
        .filter(hasKind)
        .findFirst()
        .orElseThrow();
  }

  public void waitForState(String nodeId, ClusterStatus.State expected) {
    waitForStatus(
        nodeId + " " + expected,
        status -> status.findNode(nodeId).filter(node -> node.state() == expected).isPresent());
  }
}
