package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.broker.offline.ClusterRestorer.GapPolicy;
import io.orderbus.client.Admin;
import io.orderbus.client.ClusterStatus;
import io.orderbus.client.OrderbusException.Code;
import io.orderbus.client.Producer;
import io.orderbus.client.ReaderOptions;
import io.orderbus.client.StreamReader;
import io.orderbus.protocol.log.TimestampResets;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.scenario.Operator;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A stream has a future timestamp, as after a wrong clock under 0.1.0, or on all controllers. */
final class FutureTimestampTest {
  private final ArchiveCluster venue = new ArchiveCluster();
  private final SimulatedCluster cluster = venue.cluster;
  private final Operator operator = new Operator(cluster, "a");
  private final Producer producer = venue.openProducer("gateway");

  @Test
  void isDegradedUntilTheTimestampsAreReset() {
    setFutureTimestamp();
    cluster.runFor(ofSeconds(30));

    ClusterStatus status = operator.execute(Admin::getClusterStatusAsync);
    assertThat(status.verdict()).isEqualTo(ClusterStatus.Verdict.DEGRADED);
    assertThat(status.problems())
        .singleElement()
        .satisfies(
            problem -> {
              assertThat(problem.kind()).isEqualTo("timestamps_ahead");
              assertThat(problem.subjects()).containsExactly(STREAM);
              assertThat(problem.action()).contains("reset-timestamps");
            });

    resetTimestamps();
    operator.waitUntilHealthy();
  }

  @Test
  void seeksAroundEachResetAfterFailoverAndRestore() {
    List<Instant> times = new ArrayList<>();
    for (int round = 0; round < 2; round++) {
      times.add(appendObject());
      setFutureTimestamp();
      times.add(appendObject());
      resetTimestamps();
      times.add(appendObject());
    }
    times.add(appendObject());
    verifySeeks(venue, times);

    cluster.getServers(Role.BROKER).forEach(Host::kill);
    cluster.getServers(Role.BROKER).forEach(Host::start);
    appendObject();
    verifySeeks(venue, times);
    assertThat(venue.verifyBucket().getFirst().problems()).isEmpty();

    ArchiveCluster restored = venue.restoreAs("new", GapPolicy.FAIL);
    verifySeeks(restored, times);
  }

  @Test
  void forgetsTheAnswerThatASeekGotBeforeTheReset() {
    setFutureTimestamp();
    appendObject();
    Instant time = getTime().plusSeconds(10);
    assertThat(findOffset(venue, time)).isZero();

    resetTimestamps();
    appendObject();
    cluster.runFor(ofSeconds(10));
    appendObject();

    assertThat(findOffset(venue, time)).isEqualTo(20);
  }

  @Test
  void seeksToTheFirstRecordAfterAResetOnceTheEarlierOnesHaveExpired() {
    setFutureTimestamp();
    appendObject();
    venue.expireAllRecords();
    resetTimestamps();

    assertThat(findOffset(venue, appendObject())).isEqualTo(10);
  }

  @Test
  void deliversTheRecordsAfterAResetToAReaderFromATime() {
    appendObject();
    setFutureTimestamp();
    appendObject();
    StreamReader reader = openReader(ReaderOptions.fromTime(getTime().plus(Duration.ofDays(1))));

    resetTimestamps();
    appendObject();

    assertThat(venue.readRecords(reader)).isEqualTo(ArchiveCluster.listRecords("old", 10, 30));
  }

  @Test
  void startsAReaderFromATimeAtARecordThatItsTagsOmit() {
    StreamReader reader =
        openReader(ReaderOptions.fromTime(getTime().plus(Duration.ofDays(1))).withTags(7));
    venue.clientHost.setPaused(true);
    cluster.getNetwork().closeSockets(venue.clientHost.getEventLoop());
    Producer other =
        venue.waitForResult(
            cluster.startClient("a").getClient().openProducerAsync(STREAM, "other"));
    setControllerClocks(Duration.ofDays(365));
    venue.waitForResult(other.appendRecordAsync(8, ByteBuffer.wrap(new byte[] {'a'})));
    setControllerClocks(Duration.ZERO);
    resetTimestamps();
    venue.waitForResult(other.appendRecordAsync(8, ByteBuffer.wrap(new byte[] {'b'})));
    venue.waitForResult(other.appendRecordAsync(7, ByteBuffer.wrap(new byte[] {'c'})));

    venue.clientHost.setPaused(false);

    assertThat(venue.readRecords(reader)).containsExactly("c");
  }

  @Test
  void limitsOnlyTheResetsThatHaveAnEffect() {
    for (int count = 0; count < TimestampResets.MAX_COUNT; count++) {
      setFutureTimestamp();
      resetTimestamps();
      resetTimestamps();
    }
    setFutureTimestamp();

    operator.verifyRefused(
        admin -> admin.resetTimestampsAsync(STREAM), Code.LIMIT_EXCEEDED, "reset 16 times");
  }

  private StreamReader openReader(ReaderOptions options) {
    return venue.waitForResult(venue.client.openReaderAsync(STREAM, options));
  }

  private void setFutureTimestamp() {
    setControllerClocks(Duration.ofDays(365));
    venue.waitForResult(venue.client.getEndOffsetAsync(STREAM)); // Commits a barrier.
    setControllerClocks(Duration.ZERO);
  }

  private void setControllerClocks(Duration offset) {
    cluster.getServers(Role.CONTROLLER).forEach(host -> host.setClockOffset(offset));
    cluster.runFor(ofSeconds(2));
  }

  private void resetTimestamps() {
    operator.execute(admin -> admin.resetTimestampsAsync(STREAM));
  }

  /** Appends and offloads 10 records, and returns a true time just before the first. */
  private Instant appendObject() {
    cluster.runFor(ofSeconds(1));
    Instant time = getTime();
    cluster.runFor(ofSeconds(1));
    venue.appendObjects(producer, 1);
    return time;
  }

  private Instant getTime() {
    return Instant.EPOCH.plusNanos(cluster.getTimeNanos());
  }

  /** Requires that each of {@code times} gives the first record of its {@link #appendObject}. */
  private static void verifySeeks(ArchiveCluster venue, List<Instant> times) {
    for (int index = 0; index < times.size(); index++) {
      assertThat(findOffset(venue, times.get(index))).isEqualTo(10L * index);
    }
  }

  private static long findOffset(ArchiveCluster venue, Instant time) {
    try (StreamReader reader =
        venue.waitForResult(venue.client.openReaderAsync(STREAM, ReaderOptions.fromTime(time)))) {
      return reader.getNextOffset();
    }
  }
}
