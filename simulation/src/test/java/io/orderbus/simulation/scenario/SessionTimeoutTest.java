package io.orderbus.simulation.scenario;

import static io.orderbus.client.ProducerEvent.Type.OPENED;
import static io.orderbus.client.ProducerEvent.Type.SESSION_TIMEOUT;
import static io.orderbus.simulation.scenario.LoadedCluster.RESUME_LIMIT;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.InMemoryObjectStore;
import io.orderbus.client.ProducerEvent;
import io.orderbus.client.ProducerOptions;
import io.orderbus.client.ReaderOptions;
import io.orderbus.protocol.message.ClientMessage.ProducerReady;
import io.orderbus.protocol.message.ClientMessage.ProducerSuspended;
import io.orderbus.protocol.message.SuspendReason;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.cluster.TracingReader;
import io.orderbus.simulation.history.StreamHistory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The session timeouts of a live and a silent producer, while their stream refuses appends. */
final class SessionTimeoutTest {
  private static final Duration TIMEOUT = ofSeconds(1);

  private final SimulatedCluster cluster =
      new SimulatedCluster(1, ClusterConfig.DEFAULT.withStorage(64 << 10, 64 << 10));
  private final StreamHistory stream = cluster.createStream("orders");
  private final ClientHost liveHost = cluster.startClient("b");
  private final ClientHost silentHost = cluster.startClient("c");
  private final TracingReader reader =
      liveHost.openReader(stream, ReaderOptions.fromOffset(0).withProducerEvents());

  /** What the producers of {@link #liveHost} were last told; null means ready. */
  private SuspendReason suspendReason;

  @AfterEach
  void verifyHistories() {
    cluster.getObjectStore().setFault(InMemoryObjectStore.Fault.NONE, 0);
    cluster.verifyHistories();
  }

  @Test
  void endsOnlyTheSilentProducerWhileTheStreamHasNoSpace() {
    openProducers();
    cluster.getObjectStore().setFault(InMemoryObjectStore.Fault.FAIL, 1);
    RecordingProducer load = liveHost.openProducer(stream, "load").startLoad(ofMillis(20), 1, 200);
    cluster.waitUntil("NO_SPACE", ofSeconds(60), () -> suspendReason == SuspendReason.NO_SPACE);
    load.stopLoad();

    silentHost.powerOff();
    cluster.runFor(TIMEOUT.plusMillis(100));
    assertThat(getEventTypes("silent")).containsExactly(OPENED, SESSION_TIMEOUT);

    cluster.runFor(TIMEOUT.multipliedBy(2));
    assertThat(suspendReason).isEqualTo(SuspendReason.NO_SPACE);
    assertThat(getEventTypes("live")).containsExactly(OPENED);
  }

  @Test
  void keepsEpochWhileWritesAreRejectedForLackOfSpace() {
    openProducers();
    RecordingProducer load = fillTargets();
    cluster.runFor(ofSeconds(3));
    int eventCount = getEventTypes("load").size();

    cluster.runFor(ofSeconds(10));

    assertThat(getEventTypes("load")).hasSize(eventCount);
    cluster.getObjectStore().setFault(InMemoryObjectStore.Fault.NONE, 0);
    long healNanos = cluster.getTimeNanos();
    cluster.waitUntil("writes resume", ofSeconds(20), () -> load.hasAckSince(healNanos));
  }

  @Test
  void endsOnlyTheSilentProducerAfterCommandsHaveUsedUpTheSpace() {
    openProducers();
    exhaustTargets();

    silentHost.powerOff();
    cluster.runFor(TIMEOUT.plusMillis(100));

    assertThat(getEventTypes("silent")).containsExactly(OPENED, SESSION_TIMEOUT);
    assertThat(getEventTypes("live")).containsExactly(OPENED);
  }

  @Test
  void endsOnlyTheSilentProducerWhileQuorumLossesRecurWithinItsTimeout() {
    openProducers();
    List<ServerHost> targets =
        List.of(cluster.getServer("target-a1"), cluster.getServer("target-c1"));

    silentHost.powerOff();
    for (int outageCount = 0; outageCount < 4; outageCount++) {
      targets.forEach(ServerHost::kill);
      cluster.waitUntil(
          "UNAVAILABLE", RESUME_LIMIT, () -> suspendReason == SuspendReason.UNAVAILABLE);
      cluster.runFor(ofMillis(100));
      targets.forEach(ServerHost::start);
      cluster.waitUntil("a ready session", RESUME_LIMIT, () -> suspendReason == null);
      cluster.runFor(TIMEOUT.dividedBy(3));
    }

    assertThat(cluster.getMetadata(stream).epoch()).isEqualTo(1);
    assertThat(getEventTypes("silent")).containsExactly(OPENED, SESSION_TIMEOUT);
    assertThat(getEventTypes("live")).containsExactly(OPENED);
  }

  /** Each end at another time takes two blocks, and a WAL file of this cluster has 16. */
  @Test
  void endsMoreSessionsThanOneWalFileHoldsAfterTheSpaceIsUsedUp() {
    verifySessionsEndOnExhaustedTargets(/* sessionCount= */ 20);
  }

  /** The WAL and spill have 1 MiB, of which sessions can reserve 32 times two blocks. */
  @Test
  @ExpectedToFail("Sessions reserve at most a quarter of a target")
  void endsMoreSessionsThanAQuarterOfTheTargetHolds() {
    verifySessionsEndOnExhaustedTargets(/* sessionCount= */ 70);
  }

  private void verifySessionsEndOnExhaustedTargets(int sessionCount) {
    openProducers();
    for (int index = 1; index <= sessionCount; index++) {
      ProducerOptions options =
          ProducerOptions.DEFAULT.withSessionTimeout(TIMEOUT.plusMillis(100L * index));
      silentHost.openProducer(stream, "silent-" + index, /* usesCursor= */ false, options);
    }
    exhaustTargets();

    silentHost.powerOff();
    cluster.runFor(ofSeconds(2).plusMillis(100L * sessionCount));

    assertThat(getEventTypes("silent-" + sessionCount)).containsExactly(OPENED, SESSION_TIMEOUT);
  }

  private void exhaustTargets() {
    fillTargets().stopLoad();
    CompletableFuture<Long> endOffset;
    do {
      endOffset = liveHost.queryEndOffset(stream);
    } while (cluster.runUntil(endOffset::isDone, ofSeconds(3)));
    assertThat(suspendReason).isEqualTo(SuspendReason.NO_SPACE);
  }

  private RecordingProducer fillTargets() {
    cluster.getObjectStore().setFault(InMemoryObjectStore.Fault.FAIL, 1);
    RecordingProducer load = liveHost.openProducer(stream, "load").startLoad(ofMillis(20), 1, 200);
    cluster.waitUntil("NO_SPACE", ofSeconds(60), () -> suspendReason == SuspendReason.NO_SPACE);
    return load;
  }

  private void openProducers() {
    ProducerOptions options = ProducerOptions.DEFAULT.withSessionTimeout(TIMEOUT);
    RecordingProducer live =
        liveHost.openProducer(stream, "live", /* usesCursor= */ false, options);
    RecordingProducer silent =
        silentHost.openProducer(stream, "silent", /* usesCursor= */ false, options);
    cluster.waitUntil("both producers open", RESUME_LIMIT, () -> live.isOpen() && silent.isOpen());
    cluster.runFor(ofSeconds(1));
    cluster
        .getNetwork()
        .addObserver(
            (_, destination, message) -> {
              if (destination.equals(liveHost.getName())) {
                if (message instanceof ProducerSuspended suspended) {
                  suspendReason = suspended.reason();
                } else if (message instanceof ProducerReady) {
                  suspendReason = null;
                }
              }
            });
  }

  private List<ProducerEvent.Type> getEventTypes(String producerName) {
    return reader.getTrace().getEvents().stream()
        .filter(event -> event.producerName().equals(producerName))
        .map(ProducerEvent::type)
        .toList();
  }
}
