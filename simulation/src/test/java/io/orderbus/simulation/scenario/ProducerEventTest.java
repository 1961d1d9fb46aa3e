package io.orderbus.simulation.scenario;

import static io.orderbus.client.ProducerEvent.Type.CLOSED;
import static io.orderbus.client.ProducerEvent.Type.FENCED;
import static io.orderbus.client.ProducerEvent.Type.OPENED;
import static io.orderbus.client.ProducerEvent.Type.OUTCOME_QUERY;
import static io.orderbus.client.ProducerEvent.Type.SESSION_TIMEOUT;
import static io.orderbus.client.ProducerEvent.Type.WRITE_TIMEOUT;
import static io.orderbus.protocol.metadata.Role.BROKER;
import static io.orderbus.protocol.metadata.Role.STORAGE;
import static io.orderbus.simulation.scenario.LoadedCluster.RECORD_BYTES;
import static io.orderbus.simulation.scenario.LoadedCluster.RESUME_LIMIT;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.Producer;
import io.orderbus.client.ProducerEvent;
import io.orderbus.client.ProducerOptions;
import io.orderbus.client.ReaderOptions;
import io.orderbus.client.WriteId;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.cluster.TracingReader;
import io.orderbus.simulation.history.StreamHistory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Events of a producer with the shortest session timeout. The final check replays them. */
final class ProducerEventTest {
  private static final Duration TIMEOUT = ofSeconds(1);
  private static final ProducerOptions OPTIONS =
      ProducerOptions.DEFAULT.withSessionTimeout(TIMEOUT);

  private final SimulatedCluster cluster = new SimulatedCluster(1, ClusterConfig.DEFAULT);
  private final StreamHistory stream = cluster.createStream("orders");
  private final ClientHost gateway = cluster.startClient("b");
  private final ClientHost observer = cluster.startClient("c");
  private final TracingReader reader =
      observer.openReader(stream, ReaderOptions.fromOffset(0).withProducerEvents());
  private final RecordingProducer producer = openProducer(gateway);

  @AfterEach
  void verifyHistories() {
    cluster.getNetworkFaults().healAll();
    cluster.verifyHistories();
  }

  @Test
  void endsASilentProducerAtItsTimeout() {
    producer.startLoad(ofMillis(10), 1, RECORD_BYTES);
    cluster.runFor(ofSeconds(1));
    gateway.powerOff();

    assertThat(waitForEvents(OPENED, SESSION_TIMEOUT))
        .isBetween(TIMEOUT.minusMillis(50), TIMEOUT.plusMillis(100));
    assertThat(reader.getTrace().getEvents().getLast().offset())
        .isEqualTo(stream.getKnownEndOffset());
  }

  @Test
  void endsASilentProducerAfterEveryBrokerHasRestarted() {
    cluster.runFor(ofSeconds(12));
    gateway.powerOff();
    cluster.runFor(ofMillis(500));
    cluster.getServers(BROKER).forEach(LoadedCluster::restartHost);

    waitForEvents(OPENED, SESSION_TIMEOUT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"broker-a1", "broker-b1", "broker-c1"})
  void keepsAnIdleProducerOpenThroughTheLossOfABroker(String broker) {
    cluster.runFor(ofSeconds(3));
    cluster.getServer(broker).powerOff();
    cluster.runFor(ofSeconds(5));

    assertThat(getEventTypes()).containsExactly(OPENED);
  }

  @Test
  void keepsAnIdleProducerOpenWhileTheStreamHasNoQuorum() {
    cluster.getNetworkFaults().isolateHosts(host -> host.getName().matches("target-[ac]1"));
    cluster.runFor(ofSeconds(5));
    cluster.getNetworkFaults().healAll();
    cluster.runFor(ofSeconds(5));

    assertThat(getEventTypes()).containsExactly(OPENED);
  }

  @ParameterizedTest
  @CsvSource({"a, false", "b, true"})
  void endsOnlyTheProducersOfAnIsolatedZone(String zone, boolean isGatewayIsolated) {
    cluster.getNetworkFaults().isolateZone(zone);
    cluster.runFor(ofSeconds(4));
    assertThat(getEventTypes())
        .isEqualTo(isGatewayIsolated ? List.of(OPENED, SESSION_TIMEOUT) : List.of(OPENED));

    cluster.getNetworkFaults().healAll();
    cluster.runFor(ofSeconds(4));
    assertThat(getEventTypes())
        .isEqualTo(isGatewayIsolated ? List.of(OPENED, SESSION_TIMEOUT, OPENED) : List.of(OPENED));
  }

  @Test
  void reopensAfterAPauseWithTheSameTimeout() {
    gateway.setPaused(true);
    waitForEvents(OPENED, SESSION_TIMEOUT);
    gateway.setPaused(false);
    waitForEvents(OPENED, SESSION_TIMEOUT, OPENED);
    cluster.waitUntil("a write", RESUME_LIMIT, producer.append(1, RECORD_BYTES)::isCommitted);

    gateway.kill();
    waitForEvents(OPENED, SESSION_TIMEOUT, OPENED, SESSION_TIMEOUT);
  }

  @Test
  void namesEachOtherReason() {
    queryUnsentWrite(producer);
    waitForEvents(OPENED, OUTCOME_QUERY, OPENED);

    RecordingProducer successor = observer.openProducer(stream, "gateway");
    waitForEvents(OPENED, OUTCOME_QUERY, OPENED, FENCED, OPENED);

    cluster.getNetworkFaults().isolateHosts(observer::equals);
    successor.append(1, RECORD_BYTES);
    cluster.runFor(ofSeconds(2));
    cluster.getNetworkFaults().healAll();
    waitForEvents(OPENED, OUTCOME_QUERY, OPENED, FENCED, OPENED, WRITE_TIMEOUT, OPENED);

    successor.close();
    waitForEvents(OPENED, OUTCOME_QUERY, OPENED, FENCED, OPENED, WRITE_TIMEOUT, OPENED, CLOSED);
  }

  @Test
  void continuousSessionOutlastsAnEpochThatEndsToDecideAWrite() {
    RecordingProducer continuous = openProducer(gateway, OPTIONS.withContinuousSession());
    queryUnsentWrite(continuous);
    waitForEvents(OPENED, FENCED, OPENED, OUTCOME_QUERY, OPENED);
    cluster.runFor(ofSeconds(3));

    assertThat(reader.getTrace().getEvents())
        .hasSize(5)
        .filteredOn(ProducerEvent::isSessionEnd)
        .extracting(ProducerEvent::type)
        .containsExactly(FENCED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void interruptedSessionTimesOut(boolean restartsBrokers) {
    RecordingProducer continuous = openProducer(gateway, OPTIONS.withContinuousSession());
    gateway.powerOff();
    queryUnsentWrite(continuous);
    waitForEvents(OPENED, FENCED, OPENED, OUTCOME_QUERY);
    if (restartsBrokers) {
      cluster.getServers(BROKER).forEach(LoadedCluster::restartHost);
    }

    assertThat(waitForEvents(OPENED, FENCED, OPENED, OUTCOME_QUERY, SESSION_TIMEOUT))
        .isGreaterThan(TIMEOUT.minusMillis(100));
  }

  @Test
  void newInstanceEndsAnInterruptedSession() {
    RecordingProducer continuous = openProducer(gateway, OPTIONS.withContinuousSession());
    gateway.powerOff();
    queryUnsentWrite(continuous);
    waitForEvents(OPENED, FENCED, OPENED, OUTCOME_QUERY);
    openProducer(observer, OPTIONS.withContinuousSession());
    cluster.runFor(ofSeconds(3));

    waitForEvents(OPENED, FENCED, OPENED, OUTCOME_QUERY, FENCED, OPENED);
  }

  @Test
  void sessionWithApplicationHeartbeatsLastsWhileTheApplicationCalls() {
    Producer watched = openProducer(gateway, OPTIONS.withApplicationHeartbeats()).getProducer();
    for (int count = 0; count < 10; count++) {
      watched.confirmLiveness();
      cluster.runFor(ofMillis(450));
    }
    watched.confirmLiveness();
    assertThat(waitForEvents(OPENED, FENCED, OPENED, SESSION_TIMEOUT))
        .isBetween(TIMEOUT, ofMillis(1600));
    cluster.runFor(ofSeconds(3));
    assertThat(getEventTypes()).hasSize(4);

    watched.confirmLiveness();
    waitForEvents(OPENED, FENCED, OPENED, SESSION_TIMEOUT, OPENED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hungApplicationReopensAfterAWriteTimeoutOnlyAtItsNextCall(boolean isContinuous) {
    ProducerOptions options =
        OPTIONS.withSessionTimeout(ofMillis(1600)).withApplicationHeartbeats();
    RecordingProducer hung =
        openProducer(gateway, isContinuous ? options.withContinuousSession() : options);
    setTargetsPaused(true);
    hung.append(1, RECORD_BYTES);
    cluster.runFor(ofSeconds(3));
    setTargetsPaused(false);
    cluster.runFor(ofSeconds(6));

    List<ProducerEvent> events = reader.getTrace().getEvents();
    assertThat(getEventTypes().subList(3, events.size()))
        .isEqualTo(isContinuous ? List.of(WRITE_TIMEOUT, SESSION_TIMEOUT) : List.of(WRITE_TIMEOUT));
    assertThat(events.getLast().isSessionEnd()).isTrue();

    cluster.waitUntil("a write", RESUME_LIMIT, hung.append(1, RECORD_BYTES)::isCommitted);
  }

  @Test
  void applicationThatOnlyTriesToResumeGetsANewEpoch() {
    RecordingProducer halting = openProducer(gateway, OPTIONS.withApplicationHeartbeats());
    halting.getProducer().enableHalting();
    setTargetsPaused(true);
    halting.append(1, RECORD_BYTES);
    cluster.runFor(ofSeconds(3));
    setTargetsPaused(false);
    cluster.runFor(ofSeconds(3));

    var isResumed = new AtomicBoolean();
    cluster.waitUntil(
        "the position",
        RESUME_LIMIT,
        () -> {
          halting.getProducer().tryResume().ifPresent(_ -> isResumed.set(true));
          return isResumed.get();
        });
  }

  private void setTargetsPaused(boolean isPaused) {
    cluster.getServers(STORAGE).stream().limit(2).forEach(target -> target.setPaused(isPaused));
  }

  @Test
  void tellsWhoseEpochItIs() {
    long epoch = producer.getProducer().getInitialPosition().producerEpoch();
    for (int count = 0; count < 6; count++) {
      openProducer(gateway);
    }

    assertThat(checkEpoch("gateway", epoch)).isCompletedWithValue(true);
    assertThat(checkEpoch("matcher", epoch)).isCompletedWithValue(false);
    assertThat(checkEpoch("gateway", epoch - 1)).isCompletedWithValue(false);
    assertThat(checkEpoch("gateway", Long.MAX_VALUE).exceptionNow())
        .hasMessageContaining("does not exist yet");
  }

  private CompletableFuture<Boolean> checkEpoch(String producerName, long epoch) {
    CompletableFuture<Boolean> answer =
        observer.getClient().isEpochOfProducerAsync("orders", producerName, epoch);
    cluster.waitUntil("the answer", RESUME_LIMIT, answer::isDone);
    return answer;
  }

  private void queryUnsentWrite(RecordingProducer instance) {
    long epoch = instance.getProducer().getInitialPosition().producerEpoch();
    observer
        .getClient()
        .getAppendOutcomeAsync(
            new WriteId("orders", instance.getProducer().getStreamId(), "gateway", epoch, 1));
  }

  private RecordingProducer openProducer(ClientHost host) {
    return openProducer(host, OPTIONS);
  }

  private RecordingProducer openProducer(ClientHost host, ProducerOptions options) {
    RecordingProducer opened =
        host.openProducer(stream, "gateway", /* usesCursor= */ false, options);
    cluster.waitUntil("the producer opens", RESUME_LIMIT, opened::isOpen);
    cluster.runFor(ofMillis(50));
    return opened;
  }

  private Duration waitForEvents(ProducerEvent.Type... expected) {
    Duration duration =
        cluster.waitUntil(
            "events " + List.of(expected),
            RESUME_LIMIT,
            () -> getEventTypes().size() >= expected.length);
    cluster.runFor(ofMillis(50));
    assertThat(getEventTypes()).containsExactly(expected);
    return duration;
  }

  private List<ProducerEvent.Type> getEventTypes() {
    return reader.getTrace().getEvents().stream().map(ProducerEvent::type).toList();
  }
}
