package io.orderbus.simulation.overload;

import static io.orderbus.simulation.overload.OverloadCluster.RECORD_BYTES;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.orderbus.client.ClientAdmin;
import io.orderbus.client.Quota;
import io.orderbus.client.ReaderOptions;
import io.orderbus.client.StreamReader;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.RecordingReader;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rates are in bytes per second of simulated time. */
final class QuotaTest {
  private static final String NAME = "gateway-7";
  private static final long QUOTA = 400_000;
  private static final long PROMPT_LATENCY_MILLIS = 20;

  private final SimulatedCluster cluster =
      new SimulatedCluster(1, OverloadCluster.CONFIG.withNodesPerZone(2, 1));
  private final List<StreamHistory> streams =
      List.of(cluster.createStream("orders-0"), cluster.createStream("orders-1"));
  private final ClientAdmin admin = cluster.startClient("a").getClient().getClientAdmin();

  @AfterEach
  void verifyHistories() {
    cluster.verifyHistories();
  }

  @Test
  void refusesTheExcessAtOnceAndDelaysNobody() {
    List<RecordingProducer> flood = startProducers(startClient("a"), 10 * QUOTA);
    List<RecordingProducer> others = startProducers(cluster.startClient("a"), 2 * QUOTA);
    cluster.runFor(ofSeconds(1));

    setAppendQuota(QUOTA);

    assertThat(measureRate(flood)).isCloseTo(QUOTA, withinPercentage(3));
    assertAcceptedWritesCommitted(flood);
    assertThat(WriteStatistics.of(flood).maxLatencyMillis()).isLessThan(PROMPT_LATENCY_MILLIS);
    assertThat(WriteStatistics.of(others).backpressureCount()).isZero();
    assertThat(WriteStatistics.of(others).maxLatencyMillis()).isLessThan(PROMPT_LATENCY_MILLIS);

    assertThat(waitFor(admin.removeQuotaAsync(NAME))).isTrue();
    assertThat(measureRate(flood)).isCloseTo(10 * QUOTA, withinPercentage(3));
  }

  @Test
  void sharesOneQuotaAmongProcessesInAllZones() {
    setAppendQuota(QUOTA);
    List<List<RecordingProducer>> processes =
        SimulatedCluster.ZONES.stream()
            .map(zone -> startProducers(startClient(zone), 5 * QUOTA))
            .toList();
    List<RecordingProducer> all = processes.stream().flatMap(List::stream).toList();

    assertThat(measureRate(all)).isCloseTo(QUOTA, withinPercentage(10));
    assertAcceptedWritesCommitted(all);
    processes.forEach(process -> assertThat(measureRate(process)).isGreaterThan(QUOTA / 6));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void grantsNoNewBurstAfterFailoverOrRestart(int wireVersion) {
    setAppendQuota(QUOTA);
    ClientHost host = startClient("a", wireVersion);
    List<RecordingProducer> before = startProducers(host, 3 * QUOTA);
    cluster.runFor(ofSeconds(4));
    long failoverNanos = cluster.getTimeNanos();

    cluster.getServers(Role.BROKER).stream()
        .filter(broker -> broker.getZone().equals("a"))
        .forEach(ServerHost::kill);
    cluster.runFor(ofSeconds(3));
    long endNanos = cluster.getTimeNanos();
    cluster.runFor(ofSeconds(2));
    assertThat(WriteStatistics.of(before).unknownCount()).isZero();
    host.kill();
    List<RecordingProducer> after = startProducers(startClient("b", wireVersion), 3 * QUOTA);
    long restartNanos = cluster.getTimeNanos();
    cluster.runFor(ofSeconds(3));

    assertThat(countBytes(before, failoverNanos, endNanos)).isBetween(2 * QUOTA, 4 * QUOTA);
    assertThat(countBytes(after, restartNanos, Long.MAX_VALUE)).isBetween(2 * QUOTA, 4 * QUOTA);
  }

  @Test
  void refusesNoClientBelowItsQuotaInAStall() {
    setAppendQuota(QUOTA);
    List<RecordingProducer> producers = startProducers(startClient("a"), QUOTA * 95 / 100);
    cluster.runFor(ofSeconds(2));

    cluster.getOwner(streams.getFirst()).powerOff();
    cluster.runFor(ofSeconds(3));
    cluster.getServers(Role.STORAGE).forEach(target -> target.setPaused(true));
    cluster.runFor(ofSeconds(1));
    cluster.getServers(Role.STORAGE).forEach(target -> target.setPaused(false));
    cluster.runFor(ofSeconds(3));

    assertAcceptedWritesCommitted(producers);
    assertThat(WriteStatistics.of(producers).backpressureCount()).isZero();
  }

  /** The client never learns its quota. It lacks the admission rules of the real 0.3.0 client. */
  @ParameterizedTest
  @ValueSource(ints = {2, 10, 50})
  void limitsOlderClientWithoutUnknownWrites(int loadFactor) {
    List<RecordingProducer> flood = startProducers(startClient("a", 3), loadFactor * QUOTA);
    List<RecordingProducer> others = startProducers(cluster.startClient("a"), QUOTA);
    cluster.runFor(ofSeconds(1));

    setAppendQuota(QUOTA);

    long rate = measureRate(flood);
    assertThat(rate).isBetween(QUOTA * 8 / 10, QUOTA * 11 / 10);
    assertThat(WriteStatistics.of(flood).unknownCount()).isZero();
    // At twice the quota, its admission takes the suspensions for stalls, and sets no limit.
    if (loadFactor > 2) {
      WriteStatistics writes = WriteStatistics.of(flood);
      assertThat(writes.backpressureCount()).isGreaterThan(writes.rejectedCount());
    }
    assertThat(WriteStatistics.of(others).maxLatencyMillis()).isLessThan(PROMPT_LATENCY_MILLIS);
  }

  /** About 6 MB are on their way to the broker when it suspends the producer. */
  @Test
  void admitsTheWholeWindowOfAFastProducer() {
    ClientHost client = startClient("a", 3);
    RecordingProducer producer = client.openProducer(streams.getFirst(), "matcher");
    cluster.waitUntil("the producer opens", ofSeconds(5), producer::isOpen);
    OverloadCluster.setRate(producer, 130_000_000);
    cluster.runFor(ofMillis(700));
    cluster.getNetworkFaults().addDelay(client::equals, _ -> true, () -> 50_000_000);
    cluster.runFor(ofMillis(100));

    setAppendQuota(QUOTA);
    cluster.runFor(ofMillis(100));
    producer.stopLoad();
    cluster.runFor(ofSeconds(2));

    assertThat(WriteStatistics.of(List.of(producer)).unknownCount()).isZero();
  }

  @Test
  void limitsReplaysThroughAllBrokersButNoTailReader() {
    List<RecordingProducer> producers = startProducers(cluster.startClient("a"), 8 * QUOTA);
    cluster.runFor(ofSeconds(16));
    waitFor(admin.setQuotaAsync(NAME, OptionalLong.empty(), OptionalLong.of(QUOTA)));
    StreamHistory stream = producers.getFirst().getStream();
    ClientHost host = startClient("a");
    RecordingReader tailReader = host.openReader(stream, stream.getKnownEndOffset());
    List<RecordingReader> replays =
        List.of(host.openReader(stream, 0), startClient("b").openReader(streams.getLast(), 0));
    cluster.runFor(ofSeconds(2));
    long startCount = replays.stream().mapToLong(RecordingReader::getNextOffset).sum();

    cluster.runFor(ofSeconds(5));

    long recordCount =
        replays.stream().mapToLong(RecordingReader::getNextOffset).sum() - startCount;
    assertThat(recordCount * RECORD_BYTES / 5).isCloseTo(QUOTA, withinPercentage(10));
    assertThat(stream.getKnownEndOffset() - tailReader.getNextOffset()).isLessThan(20);

    waitFor(admin.removeQuotaAsync(NAME));
    cluster.waitUntil(
        "the replays reach the tail",
        ofSeconds(5),
        () ->
            replays.stream()
                .allMatch(
                    each -> each.getStream().getKnownEndOffset() - each.getNextOffset() < 20));
  }

  /** The client has accepted about 3 MB, which the quota would allow in minutes. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsNoWriteThatPrecedesALowerQuota(boolean hadQuota) {
    long lowQuota = 20_000;
    if (hadQuota) {
      setAppendQuota(100 * QUOTA);
    }
    ClientHost client = startClient("a");
    List<RecordingProducer> producers = startProducers(client, 75 * QUOTA);
    cluster.runFor(ofMillis(500));
    cluster.getNetworkFaults().addDelay(client::equals, _ -> true, () -> 100_000_000);
    cluster.runFor(ofMillis(200));

    setAppendQuota(lowQuota);
    cluster.runFor(ofMillis(200));
    producers.forEach(each -> OverloadCluster.setRate(each, 5 * lowQuota));

    assertThat(measureRate(producers)).isCloseTo(lowQuota, withinPercentage(10));
    assertAcceptedWritesCommitted(producers);
  }

  @Test
  void limitsAClientThatOpensAReaderForEachPage() {
    prepareReplay(/* recordCount= */ 10);
    ClientHost host = startClient("a");
    long endNanos = cluster.getTimeNanos() + ofSeconds(4).toNanos();
    long nextOffset = 0;

    while (cluster.getTimeNanos() < endNanos && nextOffset < 10) {
      long pageOffset = nextOffset;
      RecordingReader page = host.openReader(streams.getFirst(), pageOffset);
      cluster.waitUntil("a page", ofSeconds(10), () -> page.getNextOffset() > pageOffset);
      nextOffset = page.getNextOffset();
      page.close();
    }

    // The burst is one record, and the next overdraws it. Each further one takes 2 s.
    assertThat(nextOffset).isBetween(3L, 5L);
    removeQuota();
  }

  @Test
  void letsOneEntryOfManyReadersOverdrawTheQuotaAndDelaysNoTailReader() {
    RecordingProducer producer = prepareReplay(/* recordCount= */ 4);
    StreamHistory stream = streams.getFirst();
    ClientHost host = startClient("a");
    List<RecordingReader> replays =
        IntStream.range(0, 10).mapToObj(_ -> host.openReader(stream, 0)).toList();
    cluster.runFor(ofSeconds(1));
    StreamReader tail =
        waitFor(
            host.getClient()
                .openReaderAsync("orders-0", ReaderOptions.fromOffset(4).withProducerEvents()));
    cluster.runFor(ofMillis(500));
    producer.append(1, 100);
    cluster.runFor(ofMillis(200));
    tail.pollRecords((_, _, _) -> {}, Integer.MAX_VALUE);
    assertThat(tail.getNextOffset()).isEqualTo(5);
    tail.close();

    cluster.runFor(ofMillis(3300));

    assertThat(replays.stream().mapToLong(RecordingReader::getNextOffset).sum()).isBetween(3L, 4L);
    removeQuota();
  }

  @Test
  void tellsAReaderThatItWaitsForTheQuota() {
    prepareReplay(/* recordCount= */ 4);
    StreamReader reader = waitFor(startClient("a").getClient().openReaderAsync("orders-0", 0));
    cluster.runFor(ofSeconds(1));
    reader.pollRecords((_, _, _) -> {}, Integer.MAX_VALUE);

    assertThat(reader.getState()).isEqualTo(StreamReader.State.BEHIND);
    assertThat(reader.isWaitingForQuota()).isTrue();

    cluster.getServers(Role.BROKER).forEach(broker -> broker.setPaused(true));
    cluster.runFor(ofSeconds(2));
    assertThat(reader.isWaitingForQuota()).isFalse();

    cluster.getServers(Role.BROKER).forEach(broker -> broker.setPaused(false));
    removeQuota();
    cluster.runFor(ofSeconds(3));
    reader.pollRecords((_, _, _) -> {}, Integer.MAX_VALUE);
    assertThat(reader.getState()).isEqualTo(StreamReader.State.CAUGHT_UP);
    assertThat(reader.isWaitingForQuota()).isFalse();
    reader.close();
  }

  @Test
  void keepsQuotasThroughPowerLossOfAllServers() {
    setAppendQuota(QUOTA);
    waitFor(admin.setQuotaAsync(NAME, OptionalLong.empty(), OptionalLong.of(2 * QUOTA)));
    waitFor(admin.setQuotaAsync("removed", OptionalLong.of(QUOTA), OptionalLong.empty()));
    assertThat(waitFor(admin.removeQuotaAsync("removed"))).isTrue();

    cluster.getServers().forEach(ServerHost::powerOff);
    cluster.getServers().forEach(ServerHost::start);

    assertThat(waitFor(admin.listQuotasAsync())).containsExactly(new Quota(NAME, QUOTA, 2 * QUOTA));
    assertThat(waitFor(admin.removeQuotaAsync("removed"))).isFalse();
    assertThat(measureRate(startProducers(startClient("c"), 3 * QUOTA)))
        .isCloseTo(QUOTA, withinPercentage(3));
  }

  private ClientHost startClient(String zone) {
    return cluster.startClient(zone).restartWithName(NAME);
  }

  private ClientHost startClient(String zone, int wireVersion) {
    ClientHost host = cluster.startClient(zone);
    cluster.getNetwork().setWireVersion(host.getName(), wireVersion);
    return host.restartWithName(NAME);
  }

  /** Starts a producer on each stream, which have {@code bytesPerSecond} together. */
  private List<RecordingProducer> startProducers(ClientHost host, long bytesPerSecond) {
    List<RecordingProducer> producers =
        streams.stream().map(stream -> host.openProducer(stream, host.getName())).toList();
    cluster.waitUntil(
        "the producers open",
        ofSeconds(10),
        () -> producers.stream().allMatch(RecordingProducer::isOpen));
    producers.forEach(each -> OverloadCluster.setRate(each, bytesPerSecond / producers.size()));
    return producers;
  }

  /** Gives the first stream old entries, each of which takes 2 s under the new replay quota. */
  private RecordingProducer prepareReplay(int recordCount) {
    RecordingProducer producer =
        cluster.startClient("a").openProducer(streams.getFirst(), "writer");
    cluster.waitUntil("the producer opens", ofSeconds(5), producer::isOpen);
    for (int count = 0; count < recordCount; count++) {
      producer.append(1, 19_000);
      cluster.runFor(ofMillis(100));
    }
    cluster.runFor(ofSeconds(11));
    waitFor(admin.setQuotaAsync(NAME, OptionalLong.empty(), OptionalLong.of(10_000)));
    return producer;
  }

  private void removeQuota() {
    assertThat(waitFor(admin.removeQuotaAsync(NAME))).isTrue();
  }

  private void setAppendQuota(long bytesPerSecond) {
    waitFor(admin.setQuotaAsync(NAME, OptionalLong.of(bytesPerSecond), OptionalLong.empty()));
  }

  /** Returns the committed rate of 5 s, after the burst. */
  private long measureRate(List<RecordingProducer> producers) {
    cluster.runFor(ofSeconds(5));
    long startNanos = cluster.getTimeNanos();
    cluster.runFor(ofSeconds(5));
    long endNanos = cluster.getTimeNanos();
    cluster.runFor(ofSeconds(2));
    return countBytes(producers, startNanos, endNanos) / 5;
  }

  private <T> T waitFor(CompletableFuture<T> future) {
    return cluster.waitForResult("the command", ofSeconds(10), future);
  }

  private static long countBytes(
      List<RecordingProducer> producers, long startNanos, long endNanos) {
    return WriteStatistics.of(producers, startNanos, endNanos).committedCount() * RECORD_BYTES;
  }

  private static void assertAcceptedWritesCommitted(List<RecordingProducer> producers) {
    WriteStatistics writes = WriteStatistics.of(producers);
    assertThat(writes.rejectedCount() + writes.unknownCount()).as("%s", writes).isZero();
  }
}
