package io.orderbus.simulation.archive;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.InMemoryObjectStore.Fault;
import io.orderbus.client.Admin;
import io.orderbus.client.ClusterStatus;
import io.orderbus.client.StreamReader;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.scenario.Operator;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** The status shows the current state of the object store. */
class ObjectStoreStatusTest {
  private static final String PROBLEM_KIND = "object_store_failing";

  private final ArchiveCluster venue = new ArchiveCluster();
  private final SimulatedCluster cluster = venue.cluster;
  private final Operator operator = new Operator(cluster, "a");

  ObjectStoreStatusTest() {
    venue.appendObjects(venue.openProducer("gateway"), 2);
  }

  @Test
  void isHealthySoonAfterAnOutageDuringAColdRead() {
    cluster.getObjectStore().setFault(Fault.HANG, 1);
    StreamReader reader = venue.openReader(0);
    cluster.runFor(ofSeconds(9));
    operator.waitForProblem(PROBLEM_KIND);

    cluster.getObjectStore().setFault(Fault.NONE, 0);
    // A request that is in flight still takes its timeout of 4 s.
    cluster.runFor(ofSeconds(6));

    assertThat(operator.execute(Admin::getClusterStatusAsync).problems()).isEmpty();
    assertThat(venue.readRecords(reader)).hasSize(20);
  }

  @Test
  void showsTheLatestFailure() {
    cluster.getObjectStore().setFault(Fault.HANG, 1);
    venue.openReader(0);
    assertThat(operator.waitForProblem(PROBLEM_KIND).description()).contains("HANG");

    cluster.getObjectStore().setFault(Fault.FAIL, 1);
    cluster.runFor(ofSeconds(6));

    assertThat(operator.execute(Admin::getClusterStatusAsync).problems())
        .isNotEmpty()
        .allMatch(problem -> problem.description().contains("FAIL"));
  }

  @Test
  void reportsFailingCopiesUntilTheyWork() {
    AtomicBoolean isFailing = new AtomicBoolean(true);
    venue.failRequests((method, _) -> isFailing.get() && method.equals("copy"));
    venue.appendRecords(venue.openProducer("gateway"), 1);
    cluster.runFor(ofSeconds(7));
    assertThat(operator.waitForProblem(PROBLEM_KIND).description()).contains("cannot copy");

    isFailing.set(false);
    cluster.runFor(ofSeconds(6));

    assertThat(operator.execute(Admin::getClusterStatusAsync).problems()).isEmpty();
  }

  @Test
  void reportsAnOutageOfAnIdleCluster() {
    cluster.getObjectStore().setFault(Fault.FAIL, 1);
    cluster.runFor(ofSeconds(7));

    assertThat(operator.execute(Admin::getClusterStatusAsync).problems())
        .flatMap(ClusterStatus.Problem::subjects)
        .contains("broker-a1", "broker-b1", "broker-c1");
  }
}
