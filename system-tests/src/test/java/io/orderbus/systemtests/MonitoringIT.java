package io.orderbus.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import io.orderbus.cli.local.LocalNode;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.Producer;
import io.orderbus.client.ReaderOptions;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The HTTP ports of one local cluster, which loses a zone and then its controllers' quorum. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
final class MonitoringIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Path HOME = Path.of(System.getProperty("orderbus.home"));
  private static final String METRIC_NAME = "\\b(orderbus|process|jvm)_[a-z_]+[a-z]";
  private static final HttpClient HTTP = HttpClient.newHttpClient();

  private static LocalCluster cluster;
  private static OrderbusClient client;
  private static Browser browser;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    CompletableFuture<Browser> startingBrowser = CompletableFuture.supplyAsync(Browser::new);
    try {
      cluster = LocalCluster.start(directory);
    } finally {
      browser = startingBrowser.join();
    }
    client = cluster.createClientBuilder().build();
    client.getAdmin().createStream("orders");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    try (var _ = cluster;
        var _ = browser;
        var _ = client) {
      // Closes those that have started.
    }
  }

  @Test
  @Order(1)
  void serversExportExactlyTheMetricsThatTheRulesAndDocsName(@TempDir Path directory)
      throws Exception {
    String docs = Files.readString(HOME.resolve("docs/monitoring.md"));
    Set<String> documentedNames = findMetricNames(docs);
    // This one needs TLS, and MonitoringServerTest checks it.
    assertThat(documentedNames.remove("orderbus_certificate_expiry_timestamp_seconds")).isTrue();
    // These need a standby, and StandbyIT checks them.
    assertThat(documentedNames.remove("orderbus_standby_lag_records")).isTrue();
    assertThat(documentedNames.remove("orderbus_standby_lag_seconds")).isTrue();
    String rules = Files.readString(HOME.resolve("monitoring/alerts.yml"));
    assertThat(findMetricNames(docs)).containsAll(findMetricNames(rules));
    assertThat(findMatches("Orderbus[A-Z]\\w+", docs))
        .isEqualTo(findMatches("Orderbus[A-Z]\\w+", rules));

    try (Producer producer = client.openProducer("orders", "gateway");
        var _ = client.openReader("orders", ReaderOptions.fromOffset(0).withName("drop-copy"))) {
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () -> {
                producer.appendRecordAsync(new byte[1]).join();
                Set<String> exportedNames = new HashSet<>();
                for (String node : getServerNames()) {
                  exportedNames.addAll(
                      findMetricNames(sendGet(node, "/metrics").body().replaceAll("(?m)^#.*", "")));
                }
                assertThat(exportedNames).containsAll(documentedNames);
                assertThat(exportedNames)
                    .filteredOn(name -> name.startsWith("orderbus_"))
                    .isSubsetOf(documentedNames);
              });
      StringBuilder scrapes = new StringBuilder();
      for (String node : getServerNames()) {
        scrapes.append(sendGet(node, "/metrics").body());
      }
      DashboardQueries.assertQueriesHaveResults(
          HOME.resolve("monitoring/dashboard.json"), scrapes.toString(), directory);
      client.getNamedReaders().deleteReader("orders", "drop-copy");
    }
    for (String node : getServerNames()) {
      Path metrics = Files.writeString(directory.resolve(node), sendGet(node, "/metrics").body());
      Process lint =
          new ProcessBuilder("promtool", "check", "metrics")
              .redirectInput(metrics.toFile())
              .redirectErrorStream(true)
              .start();
      String output = new String(lint.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      assertThat(lint.waitFor()).as("promtool on %s: %s", node, output).isZero();
    }
  }

  @Test
  @Order(2)
  void localStartPrintsAPageThatShowsTheLiveCluster() throws Exception {
    URI page = getUri("controller-a", "/");
    assertThat(
            Launcher.runCommand("local", "start", "--directory", cluster.getDirectory().toString())
                .assertSuccess()
                .stdout())
        .contains("Status page: " + page);
    browser.openPage(page);

    try (Producer producer = client.openProducer("orders", "gateway")) {
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () -> {
                producer.appendRecordAsync(new byte[1]).join();
                assertThat(browser.getTexts("#verdict")).containsExactly("HEALTHY");
                assertThat(browser.getTexts(".zone.up h2"))
                    .containsExactly("Zone a", "Zone b", "Zone c");
                assertThat(browser.getTexts("#figures .card").get(2))
                    .matches("Ack p99\\s+[0-9.]+ m?s");
                assertThat(browser.getTexts("#streams tbody tr"))
                    .singleElement()
                    .asString()
                    .matches("orders\\s+healthy\\s+broker-.\\s+a b c\\s+\\d+\\s+[1-9].*");
              });
    }
    assertThat(browser.findElement("#latency-chart").getDomProperty("innerHTML"))
        .contains("<path d=\"M");
    assertThat(browser.takeConsoleMessages()).isEmpty();
    for (String node : getServerNames()) {
      waitForResponse(node, "/ready", 200, "ready");
    }
  }

  /**
   * Serves the page without its content security policy, so that only the page's code is tested.
   */
  @Test
  @Order(3)
  void pageShowsMarkupAsTextAndFindsOneOfManyStreams() throws Exception {
    String markup = "<img src=x onerror=document.body.remove()>";
    ObjectNode status =
        (ObjectNode)
            JsonMapper.shared()
                .readTree(
                    sendGet("controller-a", "/status.json")
                        .body()
                        .replaceAll(
                            "\"(orders|a|broker-.|controller-.|local-\\w+)\"", '"' + markup + '"'));
    status
        .withArray("problems")
        .addObject()
        .put("verdict", "degraded")
        .put("description", markup)
        .put("action", markup)
        .putArray("subjects")
        .add(markup);
    ArrayNode streams = status.withArray("streams");
    for (int index = 1; index < 2000; index++) {
      streams.add(
          ((ObjectNode) streams.get(0))
              .deepCopy()
              .put("name", "shard-" + index)
              .put("epoch", 1000 + index));
    }
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    for (String path : List.of("/", "/status.css", "/status.js", "/status.json")) {
      HttpResponse<String> original = sendGet("controller-a", path);
      server.createContext(
          path,
          HttpHandlers.of(
              200,
              Headers.of(
                  "Content-Type", original.headers().firstValue("Content-Type").orElseThrow()),
              path.equals("/status.json") ? status.toString() : original.body()));
    }
    server.start();
    try {
      browser.openPage(URI.create("http://127.0.0.1:%d/".formatted(server.getAddress().getPort())));
      waitForTexts("#stream-count", "100 of 2,000 shown");
      assertThat(browser.getTexts("img")).isEmpty();
      for (String selector :
          List.of(
              "#cluster",
              ".problem .action",
              ".problem strong",
              "#controllers h3",
              ".node h3",
              "#streams td")) {
        assertThat(browser.getTexts(selector)).as(selector).contains(markup);
      }

      browser.findElement("#streams th:nth-child(5) button").click();
      waitForTexts("#streams tr:first-child td:first-child", "shard-1999");
      browser.findElement("#filter").sendKeys("SHARD-1234");
      waitForTexts("#streams td:first-child", "shard-1234");
    } finally {
      server.stop(0);
    }
  }

  @Test
  @Order(4)
  void showsTheLossOfAZoneThenOfTheQuorumThenOfItsController() throws Exception {
    browser.openPage(getUri("controller-a", "/"));

    cluster.killNodes("controller-c", "broker-c", "storage-c");
    waitForTexts("#verdict", "DEGRADED");
    waitForTexts(".zone.down h2", "Zone c");
    waitForTexts("#streams td:nth-child(4)", "a b");
    // An election can briefly replace these problems.
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(String.join("\n", browser.getTexts("#problems strong")))
                    .contains("storage-c", "controller-c", "orders"));
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(
                        sendGet("controller-a", "/metrics").body()
                            + sendGet("controller-b", "/metrics").body())
                    .containsPattern("orderbus_stream_replicas\\{.*stream=\"orders\"} 2")
                    .containsPattern("orderbus_cluster_node_up\\{.*node=\"storage-c\".*} 0")
                    .containsPattern("orderbus_cluster_node_up\\{.*node=\"controller-c\".*} 0"));

    cluster.killNodes("controller-b", "storage-b");
    waitForTexts("#verdict", "UNAVAILABLE");
    waitForResponse("controller-a", "/ready", 503, "no leader");
    waitForResponse("broker-a", "/ready", 503, "fewer than two zones");
    waitForResponse("broker-a", "/health", 200, "alive");

    cluster.killNodes("controller-a");
    waitForTexts("#verdict", "NO CONNECTION");
    assertThat(browser.getTexts("#connection").getFirst())
        .contains("controller-a", "The figures are from");
  }

  private static void waitForTexts(String selector, String... expected) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> assertThat(browser.getTexts(selector)).containsExactly(expected));
  }

  private static void waitForResponse(
      String node, String path, int expectedStatus, String expectedText) {
    await()
        .atMost(TIMEOUT)
        .pollDelay(Duration.ZERO)
        .untilAsserted(
            () -> {
              HttpResponse<String> response = sendGet(node, path);
              assertThat(response.body()).contains(expectedText);
              assertThat(response.statusCode()).isEqualTo(expectedStatus);
            });
  }

  /** Returns a histogram's series under the histogram's name. */
  private static Set<String> findMetricNames(String text) {
    return findMatches(METRIC_NAME, text).stream()
        .map(name -> name.replaceFirst("_seconds_(bucket|sum|count)$", "_seconds"))
        .collect(Collectors.toCollection(HashSet::new));
  }

  private static Set<String> findMatches(String regex, String text) {
    return Pattern.compile(regex)
        .matcher(text)
        .results()
        .map(MatchResult::group)
        .collect(Collectors.toSet());
  }

  private static List<String> getServerNames() throws IOException {
    return cluster.getNodes().stream()
        .filter(node -> node.kind() != LocalNode.Kind.S3)
        .map(LocalNode::name)
        .toList();
  }

  private static HttpResponse<String> sendGet(String node, String path)
      throws IOException, InterruptedException {
    return HTTP.send(
        HttpRequest.newBuilder(getUri(node, path)).timeout(TIMEOUT).build(),
        HttpResponse.BodyHandlers.ofString());
  }

  private static URI getUri(String node, String path) throws IOException {
    return URI.create("http://" + cluster.getNode(node).findHttpAddress().orElseThrow() + path);
  }
}
