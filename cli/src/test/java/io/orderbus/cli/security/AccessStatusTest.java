package io.orderbus.cli.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.orderbus.client.ClusterStatus;
import io.orderbus.client.OrderbusClient;
import io.orderbus.transport.tls.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The status while a change of the rights or credentials is not in force on every node. */
class AccessStatusTest {
  @TempDir Path directory;
  private TestDeployment deployment;
  private TlsCluster cluster;
  private OrderbusClient client;

  @BeforeEach
  void startCluster() throws IOException {
    deployment = TestDeployment.create(directory.resolve("venue"), "venue");
    cluster = new TlsCluster(deployment);
    client = cluster.createClient("admin");
    waitUntilHealthy();
  }

  @AfterEach
  void stopCluster() {
    client.close();
    cluster.close();
  }

  @Test
  void reportsInvalidRightsUntilTheEditIsReverted() throws IOException {
    String rights = Files.readString(deployment.getRightsFile());

    Files.writeString(deployment.getRightsFile(), rights + "matcher:\n  raed: [orders]\n");
    assertThat(waitForProblem("rights_invalid", 9).description()).contains("raed");

    Files.writeString(deployment.getRightsFile(), rights);
    waitUntilHealthy();
  }

  @Test
  void namesANodeThatMissesAChangeOfTheRights() {
    cluster.getSecurity("broker-b").close(); // Stops its reloads.

    deployment.runSuccessfully("certificate issue gateway --append orders/gateway");

    await()
        .atMost(TlsCluster.TIMEOUT)
        .until(() -> waitForProblem("rights_differ", 1).subjects().equals(List.of("broker-b")));
  }

  @Test
  void namesANodeWithOtherOrInvalidAuthorities() throws IOException {
    Path file = deployment.getCredentials("storage-c").resolve(Credentials.AUTHORITIES_FILE);
    String authority = Files.readString(file);
    String otherAuthority =
        Files.readString(
            TestDeployment.create(directory.resolve("other"), "venue")
                .getCredentials("admin")
                .resolve(Credentials.AUTHORITIES_FILE));

    Files.writeString(file, otherAuthority, StandardOpenOption.APPEND);
    assertThat(waitForProblem("rights_differ", 1).subjects()).containsExactly("storage-c");

    Files.writeString(file, otherAuthority);
    assertThat(waitForProblem("reload_failed", 1).subjects()).containsExactly("storage-c");

    Files.writeString(file, authority);
    waitUntilHealthy();
  }

  private void waitUntilHealthy() {
    await()
        .atMost(TlsCluster.TIMEOUT)
        .until(
            () -> client.getAdmin().getClusterStatus().verdict() == ClusterStatus.Verdict.HEALTHY);
  }

  /** Returns such a problem of a status that is not healthy, once there is one. */
  private ClusterStatus.Problem waitForProblem(String kind, int subjectCount) {
    return await()
        .atMost(TlsCluster.TIMEOUT)
        .until(
            () -> {
              ClusterStatus status = client.getAdmin().getClusterStatus();
              return status.problems().stream()
                  .filter(
                      problem ->
                          problem.kind().equals(kind) && problem.subjects().size() == subjectCount)
                  .filter(_ -> status.verdict() != ClusterStatus.Verdict.HEALTHY)
                  .findFirst();
            },
            problem -> problem.isPresent())
        .orElseThrow();
  }
}
