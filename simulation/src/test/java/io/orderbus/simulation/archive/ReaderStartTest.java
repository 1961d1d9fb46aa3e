package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static io.orderbus.simulation.archive.ArchiveCluster.TIMEOUT;
import static io.orderbus.simulation.archive.ArchiveCluster.listRecords;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.Producer;
import io.orderbus.client.ReaderOptions;
import io.orderbus.client.ReaderPosition;
import io.orderbus.client.StreamReader;
import io.orderbus.protocol.metadata.Role;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts that are no fixed offset: a time that has yet to come, and the first retained record. */
final class ReaderStartTest {
  private final ArchiveCluster venue = new ArchiveCluster();
  private final Producer gateway = venue.openProducer("gateway");

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void resumesTheWaitForItsStartTime(boolean isNamed) {
    StreamReader first = openReaderFromTime(ofSeconds(30), isNamed);
    venue.appendObjects(gateway, 1);
    assertThat(venue.readRecords(first)).isEmpty();
    ReaderOptions saved = savePosition(first, isNamed);
    venue.appendObjects(gateway, 1);
    venue.restartBrokers();

    StreamReader second = openReader(saved);

    venue.cluster.runFor(ofSeconds(30));
    venue.appendRecords(gateway, 1);
    assertThat(venue.readRecords(second)).containsExactly("old 20");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void dropsItsStartTimeAfterItsFirstRecord(boolean isNamed) {
    StreamReader first = openReaderFromTime(Duration.ofDays(1), isNamed);
    setControllerClocks(Duration.ofDays(2));
    venue.appendRecords(gateway, 1);
    assertThat(venue.readRecords(first)).containsExactly("old 0");
    ReaderOptions saved = savePosition(first, isNamed);

    setControllerClocks(Duration.ZERO);
    venue.waitForResult(venue.client.getAdmin().resetTimestampsAsync(STREAM));
    venue.appendRecords(gateway, 1);

    assertThat(venue.readRecords(openReader(saved))).containsExactly("old 1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void followsTheRetainedStartUntilItsFirstRecord(boolean hasEvents) {
    venue.appendObjects(gateway, 2);
    var other = new ArchiveCluster(venue.cluster);
    ReaderOptions options =
        hasEvents ? ReaderOptions.fromStart().withProducerEvents() : ReaderOptions.fromStart();
    StreamReader reader = other.waitForResult(other.client.openReaderAsync(STREAM, options));
    other.clientHost.setPaused(true);
    venue.cluster.getNetwork().closeSockets(other.clientHost.getEventLoop());
    venue.expireAllRecords();
    other.clientHost.setPaused(false);

    venue.cluster.waitUntil(
        "the end of the empty stream",
        TIMEOUT,
        () ->
            reader.pollRecords((_, _, _) -> {}, 1) == 0
                && reader.getState() == StreamReader.State.CAUGHT_UP
                && reader.getNextOffset() == 20);
    venue.appendRecords(gateway, 3);

    assertThat(other.readRecords(reader)).isEqualTo(listRecords("old", 20, 23));
  }

  private StreamReader openReaderFromTime(Duration delay, boolean isNamed) {
    Instant time = Instant.EPOCH.plusNanos(venue.cluster.getTimeNanos()).plus(delay);
    ReaderOptions options = ReaderOptions.fromTime(time);
    return openReader(isNamed ? options.withName("copy") : options);
  }

  /** Returns the options with which the next instance resumes. */
  private ReaderOptions savePosition(StreamReader reader, boolean isNamed) {
    if (isNamed) {
      venue.waitForResult(reader.commitPositionAsync());
      return ReaderOptions.fromEnd().withName("copy");
    }
    return ReaderOptions.fromPosition(ReaderPosition.parse(reader.getPosition().toString()));
  }

  private void setControllerClocks(Duration offset) {
    venue.cluster.getServers(Role.CONTROLLER).forEach(host -> host.setClockOffset(offset));
    venue.cluster.runFor(ofSeconds(2));
  }

  private StreamReader openReader(ReaderOptions options) {
    return venue.waitForResult(venue.client.openReaderAsync(STREAM, options));
  }
}
