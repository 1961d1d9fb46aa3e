package io.orderbus.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.cli.local.Ports;
import io.orderbus.node.ClusterClock;
import io.orderbus.node.Node;
import io.orderbus.node.NodeProblems;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.metadata.RightsTable;
import io.orderbus.transport.netty.NettyRuntime;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class ProbeServerTest {
  private static final class FakeNode implements Node {
    volatile Optional<String> readinessProblem = Optional.empty();
    volatile Optional<String> rejoinProblem = Optional.empty();

    @Override
    public Optional<String> findReadinessProblem() {
      return readinessProblem;
    }

    @Override
    public Optional<String> findRejoinProblem() {
      return rejoinProblem;
    }

    @Override
    public void drain(Runnable onDrained) {}

    @Override
    public NodeProblems getProblems() {
      throw new UnsupportedOperationException();
    }

    @Override
    public RightsTable getStoredRights() {
      return RightsTable.NONE;
    }

    @Override
    public ClusterClock getClock() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void setControllerAddresses(Map<String, Address> addressesById) {}
  }

  private final FakeNode node = new FakeNode();
  private final CompletableFuture<Void> warmUp = new CompletableFuture<>();
  private Address address;
  private ProbeServer server;
  private NettyRuntime runtime;

  @BeforeEach
  void startServer() throws Exception {
    address = new Address("127.0.0.1", Ports.findFreeRange(1));
    server = ProbeServer.start(address);
    runtime = NettyRuntime.start("loop", Throwable::printStackTrace);
  }

  @AfterEach
  void stopServer() {
    server.close();
    runtime.close();
  }

  @Test
  void reportsALiveNodeAsReadyOnlyOnceItHasWarmedUpAndRejoined() throws Exception {
    assertAliveAndNotReady();
    server.serveNode(runtime.getEventLoop(), node, warmUp);
    assertAliveAndNotReady();
    warmUp.complete(null);
    node.readinessProblem = Optional.of("the WAL and spill are full");
    assertAliveAndNotReady();
    node.readinessProblem = Optional.empty();
    node.rejoinProblem = Optional.of("stream orders has no running member in zone a yet");
    assertAliveAndNotReady();

    node.rejoinProblem = Optional.empty();

    assertThat(sendRequest("GET", "/ready")).isEqualTo(200);
  }

  @Test
  void reportsAStalledLoopAsNotAlive() throws Exception {
    server.serveNode(runtime.getEventLoop(), node, warmUp);
    CompletableFuture<Void> stallEnd = new CompletableFuture<>();
    runtime.getEventLoop().execute(stallEnd::join);
    try {
      assertThat(sendRequest("GET", "/health")).isEqualTo(503);
    } finally {
      stallEnd.complete(null);
    }
  }

  @Test
  void servesNoOtherPathOrMethod() throws Exception {
    server.serveNode(runtime.getEventLoop(), node, warmUp);

    for (String path : new String[] {"/", "/metrics", "/status.json", "/ready/../metrics"}) {
      assertThat(sendRequest("GET", path)).as(path).isEqualTo(404);
    }
    assertThat(sendRequest("POST", "/health")).isEqualTo(404);
  }

  @Test
  void namesAnAddressThatIsInUse() {
    assertThatThrownBy(() -> ProbeServer.start(address))
        .hasMessageContaining("cannot listen on --probe-listen=" + address);
  }

  private void assertAliveAndNotReady() throws Exception {
    assertThat(sendRequest("GET", "/health")).isEqualTo(200);
    assertThat(sendRequest("GET", "/ready")).isEqualTo(503);
  }

  /** Returns the status code, and asserts that the response has no body. */
  private int sendRequest(String method, String path) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://" + address + path))
            .method(method, HttpRequest.BodyPublishers.noBody())
            .build();
    try (HttpClient client = HttpClient.newHttpClient()) {
      HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
      assertThat(response.body()).isEmpty();
      return response.statusCode();
    }
  }
}
