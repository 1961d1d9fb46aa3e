package io.orderbus.simulation.scenario;

import static io.orderbus.simulation.scenario.LoadedCluster.RESUME_LIMIT;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.orderbus.archive.InMemoryObjectStore;
import io.orderbus.client.AppendListener;
import io.orderbus.client.AppendResult;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.Producer;
import io.orderbus.client.ProducerEvent;
import io.orderbus.client.ProducerOptions;
import io.orderbus.client.ReaderOptions;
import io.orderbus.client.RecordHandler;
import io.orderbus.client.RejectReason;
import io.orderbus.client.StreamReader;
import io.orderbus.client.WriteId;
import io.orderbus.examples.Gateway;
import io.orderbus.examples.Matcher;
import io.orderbus.examples.Message.ExecutionReport;
import io.orderbus.examples.Message.NewOrder;
import io.orderbus.examples.Message.ReportType;
import io.orderbus.examples.Message.Request;
import io.orderbus.examples.Message.Side;
import io.orderbus.examples.MessageCodec;
import io.orderbus.examples.OrderBook;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.Message;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.SimulatedCluster;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the example gateway and matcher in each zone, and checks their reports against a replay. */
final class ExampleVenueTest {
  private static final String STREAM = "orders";

  private SimulatedCluster cluster;
  private ClusterConfig config = ClusterConfig.DEFAULT;
  private long snapshotIntervalRecordCount = Matcher.Options.DEFAULT.snapshotIntervalRecordCount();
  private final Map<ClientHost, Matcher> matchers = new LinkedHashMap<>();
  private final List<Matcher> hungMatchers = new ArrayList<>();
  private final List<Trader> traders = new ArrayList<>();

  @Test
  void standbyTakesOverWithinTheSessionTimeoutAndWithoutAReplay() {
    startVenue(1);
    cluster.runFor(ofSeconds(12));
    ClientHost active = getActiveHosts().getFirst();
    cluster.getObjectStore().setFault(InMemoryObjectStore.Fault.HANG, 1);
    active.powerOff();
    cluster.runFor(ofMillis(100));
    int reportCount = traders.getFirst().reports.size();

    cluster.waitUntil(
        "new reports",
        Matcher.SESSION_TIMEOUT,
        () -> traders.getFirst().reports.size() > reportCount);
    cluster.getObjectStore().setFault(InMemoryObjectStore.Fault.NONE, 0);
    verifyReports();
  }

  @Test
  void gatewayIsNotConnectedWhileItWithholdsReportsForAnEpochCheck() {
    startVenue(1);
    Trader trader = traders.getFirst();
    cluster.runFor(ofSeconds(1));
    List<Boolean> states = new ArrayList<>();
    cluster
        .getNetwork()
        .addObserver(
            (source, _, message) -> {
              if (source.equals(trader.host.getName())
                  && message instanceof Message.Request request
                  && request.command() instanceof Command.CheckEpoch) {
                states.add(trader.gateway.isConnected());
              }
            });

    getActiveHosts().getFirst().powerOff();
    verifyReports();

    assertThat(states).containsOnly(false);
  }

  @Test
  void cancelledOpenOfAGatewayRepeatsNoRequestThatFences() {
    startVenue(1);
    ClientHost host = cluster.startClient("a");
    MessageMonitor messages = new MessageMonitor(cluster);
    Predicate<Message> isOpen =
        message -> message instanceof Message.Request(_, Command.OpenProducer _);
    var open =
        Gateway.openAsync(host.getClient(), STREAM, 9, ReaderOptions.fromEnd(), traders.getFirst());
    messages.waitForMessage(host::equals, isOpen);
    cluster.getNetworkFaults().resetConnections(host::equals, _ -> true);

    assertThat(open.cancel(false)).isTrue();
    AtomicInteger laterOpenCount = messages.countMessages(host::equals, isOpen);
    cluster.runFor(ofSeconds(2));

    assertThat(laterOpenCount).hasValue(0);
  }

  @Test
  void stoppedMatcherDoesNotCompleteItsTakeover() {
    cluster = new SimulatedCluster(1, config);
    ClientHost host = cluster.startClient("a");
    waitFor(host.getClient().getAdmin().createStreamAsync(STREAM));
    var options =
        new Matcher.Options(snapshotIntervalRecordCount, cluster::getTimeNanos, Runnable::run);
    Matcher stopped = waitFor(Matcher.openAsync(host.getClient(), STREAM, options));
    var polling = host.getEventLoop().scheduleRepeating(ofMillis(2).toNanos(), stopped::pollStream);
    new MessageMonitor(cluster)
        .waitForMessage(
            host::equals,
            message -> message instanceof Message.Request(_, Command.DescribeProducer _));
    cluster.getNetworkFaults().cutOneWay(host::equals, _ -> true);
    cluster.getNetworkFaults().resetConnections(host::equals, _ -> true);
    polling.cancel();
    stopped.requestStop();
    stopped.run();
    Producer successor =
        waitFor(
            cluster.startClient("b").getClient().openProducerAsync(STREAM, Matcher.PRODUCER_NAME));

    cluster.getNetworkFaults().healAll();
    cluster.runFor(ofSeconds(5));

    assertThat(successor.getState()).isNotEqualTo(Producer.State.FENCED);
  }

  @Test
  void onlyMatcherContinuesAtItsCursorAfterEachRestart() {
    ClientHost active = startVenueWithOneMatcher();

    for (int restartCount = 0; restartCount < 3; restartCount++) {
      active.powerOff();
      restoreHost(active);
      cluster.waitUntil("the takeover", RESUME_LIMIT, matchers.get(active)::isActive);
      cluster.runFor(ofSeconds(1));
    }

    verifyReports();
  }

  @Test
  void onlyMatcherAppendsEachReportOnceDespiteRejectedBatches() {
    ClientHost active = startVenueWithOneMatcher();

    // It gets orders until its connection times out, and the cut outlasts its write timeout.
    for (int cutCount = 0; cutCount < 3; cutCount++) {
      cluster.getNetworkFaults().cutOneWay(active::equals, _ -> true);
      cluster.runFor(ofSeconds(2));
      cluster.getNetworkFaults().healAll();
      cluster.runFor(ofSeconds(2));
    }

    verifyReports();
  }

  @Test
  void matcherRestartsFromItsSnapshotAfterTheEarlierRecordsHaveExpired() {
    snapshotIntervalRecordCount = 100;
    ClientHost active = startVenueWithOneMatcher();
    waitFor(active.getClient().getAdmin().setRetentionAsync(STREAM, ofSeconds(1)));
    Replay replay = openReplay(cluster.startClient("a"));
    for (int restartCount = 0; restartCount < 3; restartCount++) {
      long startOffset = getStartOffset();
      cluster.waitUntil(
          "an expiry", ofSeconds(30), () -> replay.pollToEnd() && getStartOffset() > startOffset);
      active.powerOff();
      restoreHost(active);
      cluster.waitUntil("the takeover", RESUME_LIMIT, matchers.get(active)::isActive);
    }
    traders.forEach(trader -> trader.isSending = false);
    cluster.runFor(ofSeconds(1));
    cluster.waitUntil("the replay", ofSeconds(20), replay::pollToEnd);

    assertThat(replay.found).hasSizeGreaterThan(500).isEqualTo(replay.expected);
  }

  @Test
  void standbyDoesNotTakeOverWhileWritesAreRefused() {
    config = ClusterConfig.DEFAULT.withStorage(256 << 10, 1 << 20);
    startVenue(1);
    cluster.runFor(ofSeconds(1));
    ClientHost active = getActiveHosts().getFirst();
    cluster.getObjectStore().setFault(InMemoryObjectStore.Fault.FAIL, 1);
    Producer other =
        waitFor(cluster.startClient("a").getClient().openProducerAsync(STREAM, "other"));
    AppendResult result;
    do {
      result = waitFor(other.appendRecordAsync(new byte[16 << 10]));
    } while (result instanceof AppendResult.Committed);
    // The cancels of this gateway's orders are reports that the matcher cannot append.
    traders.getFirst().host.powerOff();

    boolean hasChanged =
        cluster.runUntil(() -> !getActiveHosts().equals(List.of(active)), ofSeconds(34));

    assertThat(hasChanged).as("the active matcher changed").isFalse();
    cluster.getObjectStore().setFault(InMemoryObjectStore.Fault.NONE, 0);
    traders.getFirst().start();
    verifyReports();
    assertThat(replayStream().matcherWriteTimeoutCount).isGreaterThan(10);
  }

  @Test
  void standbyTakesOverIfTheMatcherDiesBeforeItReopens() {
    startVenue(1);
    cluster.runFor(ofSeconds(1));
    long matcherEpoch = replayStream().matcherEpoch;
    getActiveHosts().getFirst().powerOff();

    // The query ends the epoch, so no session timeout follows.
    waitFor(
        traders
            .getFirst()
            .host
            .getClient()
            .getAppendOutcomeAsync(
                new WriteId(STREAM, 1, Matcher.PRODUCER_NAME, matcherEpoch, Integer.MAX_VALUE)));

    cluster.waitUntil(
        "the takeover", Matcher.SESSION_TIMEOUT.plusMillis(100), () -> !getActiveHosts().isEmpty());
    verifyReports();
  }

  @Test
  void standbyReplacesAMatcherWhoseThreadHangs() {
    startVenue(1);
    cluster.runFor(ofSeconds(1));
    Matcher hung = matchers.get(getActiveHosts().getFirst());
    hungMatchers.add(hung);

    cluster.waitUntil("the takeover", ofMillis(1700), () -> getActiveHosts().size() == 2);
    cluster.runFor(ofSeconds(3));
    hungMatchers.clear();

    cluster.waitUntil("the fencing", ofSeconds(1), () -> !hung.isActive());
    verifyReports();
  }

  @Test
  void stallOfTheClusterCancelsNoOrder() {
    startVenue(1);
    cluster.runFor(ofSeconds(1));
    cluster.getNetworkFaults().isolateHosts(host -> host.getName().matches("target-[ac]1"));
    cluster.runFor(ofSeconds(9));
    cluster.getNetworkFaults().healAll();
    cluster.runFor(ofSeconds(5));

    Replay replay = replayStream();
    assertThat(replay.interruptionCount).isGreaterThanOrEqualTo(traders.size());
    assertThat(replay.found).isNotEmpty().noneMatch(report -> report.type() == ReportType.CANCELED);
    verifyReports();
  }

  @Test
  void cancelsTheOrdersOfASilentGatewayAndTellsItsSuccessor() {
    startVenue(1);
    cluster.runFor(ofSeconds(1));
    Trader trader = traders.getFirst();
    trader.host.powerOff();
    cluster.runFor(Gateway.SESSION_TIMEOUT.plusMillis(200));
    assertThat(trader.reports).noneMatch(report -> report.type() == ReportType.CANCELED);

    assertThat(replayStream().found)
        .anyMatch(
            report ->
                report.type() == ReportType.CANCELED && report.gatewayId() == trader.gatewayId);
    trader.start();
    verifyReports();
    assertThat(trader.reports).anyMatch(report -> report.type() == ReportType.CANCELED);
  }

  @Test
  void ignoresMalformedRecordsAndThoseOfOtherProducers() {
    startVenue(1);
    Producer other =
        waitFor(cluster.startClient("a").getClient().openProducerAsync(STREAM, "other"));
    ByteBuffer buffer = ByteBuffer.allocate(MessageCodec.MAX_MESSAGE_BYTES);
    other.appendRecordAsync(1, ByteBuffer.wrap(new byte[] {1, 'N'}));
    other.appendRecordAsync(
        1, MessageCodec.encodeMessage(new NewOrder(1, -1, Side.BUY, 1000, 5), buffer));
    waitFor(
        other.appendRecordAsync(
            1,
            MessageCodec.encodeMessage(
                new ExecutionReport(1, -1, ReportType.TRADED, 0, 1, 1, 0), buffer)));

    verifyReports();
    assertThat(traders.getFirst().reports).noneMatch(report -> report.orderId() == -1);
  }

  @Test
  void repeatsTheReportForWhichTheHandlerHasThrown() {
    startVenue(1);
    Gateway gateway =
        waitFor(
            Gateway.openAsync(
                cluster.startClient("a").getClient(),
                STREAM,
                9,
                ReaderOptions.fromEnd(),
                traders.getFirst()));
    gateway.trySubmitRequest(new NewOrder(9, 1, Side.BUY, 1, 5), 0);
    List<ExecutionReport> reports = new ArrayList<>();
    cluster.waitUntil(
        "a report",
        RESUME_LIMIT,
        () ->
            catchThrowable(
                    () ->
                        gateway.pollReports(
                            _ -> {
                              throw new ArithmeticException();
                            }))
                instanceof ArithmeticException);

    gateway.pollReports(reports::add);

    assertThat(reports).extracting(ExecutionReport::orderId).containsExactly(1L);
  }

  @Test
  void evictedMatcherBecomesAStandby() {
    config = config.withTuning(config.tuning().withProducerLimits(10, Duration.ZERO));
    startVenue(1);
    cluster.runFor(ofSeconds(1));
    traders.forEach(trader -> trader.isSending = false);
    cluster.runFor(ofSeconds(1));
    long matcherEpoch = replayStream().matcherEpoch;
    OrderbusClient client = cluster.startClient("a").getClient();

    for (int index = 0; index < 20; index++) {
      waitFor(
          client.openProducerAsync(
              STREAM,
              "session-" + index,
              ProducerOptions.DEFAULT.withSessionTimeout(ofSeconds(30))));
    }
    cluster.runFor(ofSeconds(2));

    assertThat(replayStream().matcherEpoch).isGreaterThan(matcherEpoch);
    assertThat(getActiveHosts()).hasSize(1);
    traders.forEach(trader -> trader.isSending = true);
    verifyReports();
  }

  @Test
  void decodesASnapshotOnItsExecutor() {
    cluster = new SimulatedCluster(1, config);
    OrderbusClient client = cluster.startClient("a").getClient();
    waitFor(client.getAdmin().createStreamAsync(STREAM));
    Producer producer = waitFor(client.openProducerAsync(STREAM, Matcher.PRODUCER_NAME));
    waitFor(client.getSnapshotStore().storeSnapshotAsync(producer, 0, ByteBuffer.allocate(64)));
    List<Runnable> tasks = new ArrayList<>();

    CompletableFuture<Matcher> matcher =
        Matcher.openAsync(
            client, STREAM, new Matcher.Options(1, cluster::getTimeNanos, tasks::add));
    while (!matcher.isDone()) {
      cluster.runFor(ofSeconds(2));
      assertThat(matcher).as("the open, outside the executor").isNotDone();
      tasks.removeFirst().run();
    }

    assertThat(matcher.exceptionNow()).hasMessage("the snapshot is not that of this matcher");
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void appendsEachReportOnceWithSnapshotsUnderRandomFaults(long seed) {
    snapshotIntervalRecordCount = 1;
    appendsEachReportOnceUnderRandomFaults(seed);

    assertThat(cluster.getMetadata().findStream(STREAM).orElseThrow().getSnapshots().committed())
        .hasSize(1);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void appendsEachReportOnceUnderRandomFaults(long seed) {
    startVenue(seed);
    SplittableRandom random = new SplittableRandom(seed);
    for (int count = 0; count < 8; count++) {
      List<ClientHost> activeHosts = getActiveHosts();
      List<Host> hosts = cluster.getHosts().stream().filter(Host::isRunning).toList();
      Host host =
          random.nextBoolean() && !activeHosts.isEmpty()
              ? activeHosts.getFirst()
              : hosts.get(random.nextInt(hosts.size()));
      switch (random.nextInt(4)) {
        case 0 -> host.powerOff();
        case 1 -> host.setPaused(true);
        case 2 -> cluster.getNetworkFaults().isolateZone(host.getZone());
        default -> cluster.getNetworkFaults().cutOneWay(_ -> true, host::equals);
      }
      cluster.runFor(ofMillis(random.nextInt(200, 3000)));
      cluster.getNetworkFaults().healAll();
      restoreHost(host);
      cluster.runFor(ofMillis(random.nextInt(1000)));
    }
    verifyReports();
  }

  static LongStream getSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("seedCount", 2));
  }

  private void startVenue(long seed) {
    cluster = new SimulatedCluster(seed, config);
    waitFor(cluster.startClient("a").getClient().getAdmin().createStreamAsync(STREAM));
    for (String zone : SimulatedCluster.ZONES) {
      startMatcher(cluster.startClient(zone));
      traders.add(new Trader(cluster.startClient(zone), traders.size() + 1));
      traders.getLast().start();
    }
  }

  /** Returns the matcher's host. With no standby, it alone must continue after each fault. */
  private ClientHost startVenueWithOneMatcher() {
    startVenue(1);
    cluster.runFor(ofSeconds(1));
    ClientHost active = getActiveHosts().getFirst();
    matchers.keySet().stream().filter(host -> host != active).forEach(Host::powerOff);
    return active;
  }

  private void startMatcher(ClientHost host) {
    var options =
        new Matcher.Options(snapshotIntervalRecordCount, cluster::getTimeNanos, Runnable::run);
    Matcher matcher = waitFor(Matcher.openAsync(host.getClient(), STREAM, options));
    matchers.put(host, matcher);
    host.getEventLoop()
        .scheduleRepeating(
            ofMillis(2).toNanos(),
            () -> {
              if (!hungMatchers.contains(matcher)) {
                matcher.pollStream();
              }
            });
  }

  private void restoreHost(Host host) {
    if (host.isRunning()) {
      host.setPaused(false);
      return;
    }
    host.start();
    if (host instanceof ClientHost client && matchers.containsKey(client)) {
      startMatcher(client);
    }
    traders.stream().filter(trader -> trader.host == host).forEach(Trader::start);
  }

  private List<ClientHost> getActiveHosts() {
    return matchers.keySet().stream()
        .filter(host -> host.isRunning() && matchers.get(host).isActive())
        .toList();
  }

  private void verifyReports() {
    cluster.runFor(RESUME_LIMIT);
    traders.forEach(trader -> trader.isSending = false);
    cluster.runFor(ofSeconds(1));
    Replay replay = replayStream();

    assertThat(getActiveHosts()).hasSize(1);
    assertThat(replay.found).hasSizeGreaterThan(500).isEqualTo(replay.expected);
    for (Trader trader : traders) {
      assertThat(trader.gateway.isConnected()).isTrue();
      assertThat(trader.reports)
          .isEqualTo(
              replay.found.stream()
                  .filter(report -> report.gatewayId() == trader.gatewayId)
                  .toList());
    }
  }

  private Replay replayStream() {
    ClientHost host = cluster.startClient("a");
    Replay replay = openReplay(host);
    cluster.waitUntil("the replay", ofSeconds(20), replay::pollToEnd);
    host.kill();
    return replay;
  }

  private Replay openReplay(ClientHost host) {
    return new Replay(
        waitFor(
            host.getClient()
                .openReaderAsync(STREAM, ReaderOptions.fromOffset(0).withProducerEvents())));
  }

  private long getStartOffset() {
    return cluster.getMetadata().findStream(STREAM).orElseThrow().getRetainedStart().offset();
  }

  private <T> T waitFor(CompletableFuture<T> request) {
    return cluster.waitForResult("a request", ofSeconds(11), request);
  }

  /** Computes the reports that a stream's inputs imply, and collects those that it has. */
  private static final class Replay implements RecordHandler {
    final StreamReader reader;
    final List<ExecutionReport> expected = new ArrayList<>();
    final List<ExecutionReport> found = new ArrayList<>();
    private final OrderBook book = new OrderBook();
    long matcherEpoch;
    int matcherWriteTimeoutCount;
    int interruptionCount;
    private long otherEpoch;

    Replay(StreamReader reader) {
      this.reader = reader;
    }

    /** Returns whether the reader has caught up. */
    boolean pollToEnd() {
      return reader.pollRecords(this, Integer.MAX_VALUE) == 0
          && reader.getState() == StreamReader.State.CAUGHT_UP;
    }

    @Override
    public void handleRecord(long offset, long timestampMicros, ByteBuffer payload) {
      if (reader.getCurrentProducerEpoch() != otherEpoch) {
        switch (MessageCodec.decodeMessage(payload).orElseThrow()) {
          case Request request -> book.applyRequest(offset, request, expected::add);
          case ExecutionReport report -> found.add(report);
        }
      }
    }

    @Override
    public void handleProducerEvent(ProducerEvent event) {
      if (event.sessionContinues()) {
        interruptionCount++;
      } else if (event.isSessionEnd()) {
        Gateway.parseGatewayId(event.producerName())
            .ifPresent(id -> book.cancelGatewayOrders(event.offset(), id, expected::add));
      } else if (event.producerName().equals("other")) {
        otherEpoch = event.producerEpoch();
      } else if (event.producerName().equals(Matcher.PRODUCER_NAME)) {
        matcherEpoch = event.producerEpoch();
      }
      if (event.type() == ProducerEvent.Type.WRITE_TIMEOUT
          && event.producerEpoch() == matcherEpoch) {
        matcherWriteTimeoutCount++;
      }
    }
  }

  /** Sends random orders through a gateway. A new instance continues the reports of the last. */
  private final class Trader implements AppendListener {
    final ClientHost host;
    final int gatewayId;
    final List<ExecutionReport> reports = new ArrayList<>();
    Gateway gateway;
    boolean isSending = true;
    private long orderCount;

    Trader(ClientHost host, int gatewayId) {
      this.host = host;
      this.gatewayId = gatewayId;
    }

    void start() {
      host.start();
      ReaderOptions start =
          gateway == null
              ? ReaderOptions.fromEnd()
              : ReaderOptions.fromPosition(gateway.getPosition());
      gateway = waitFor(Gateway.openAsync(host.getClient(), STREAM, gatewayId, start, this));
      host.getEventLoop().scheduleRepeating(ofMillis(20).toNanos(), this::sendAndPoll);
    }

    private void sendAndPoll() {
      SplittableRandom random = cluster.getRandom();
      if (isSending) {
        Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
        gateway.trySubmitRequest(
            new NewOrder(
                gatewayId, orderCount++, side, random.nextInt(95, 105), random.nextInt(1, 50)),
            0);
      }
      gateway.pollReports(reports::add);
    }

    @Override
    public void handleCommitted(long correlationId, long offset) {}

    @Override
    public void handleRejected(long correlationId, RejectReason reason) {}

    @Override
    public void handleUnknown(long correlationId, WriteId writeId) {}
  }
}
