package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static io.orderbus.simulation.archive.ArchiveCluster.listRecords;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.archive.InMemoryObjectStore.Fault;
import io.orderbus.broker.offline.ClusterRestorer.GapPolicy;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.OrderbusException.Code;
import io.orderbus.client.Producer;
import io.orderbus.client.ReaderOptions;
import io.orderbus.client.ReaderPosition;
import io.orderbus.client.StreamReader;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.ReaderCommands.CommitReader;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.CommandSender;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.standby.Regions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A stream continues at offset 10, after a loss of the entries that created a reader's name. */
final class LostReaderNameTest {
  enum Loss {
    RESTORE,
    ACCEPTED_LOSS,
    PROMOTION
  }

  private static final String NAME = "drop-copy";

  private final ArchiveCluster venue = new ArchiveCluster();
  private final Producer gateway = venue.openProducer("gateway");

  @ParameterizedTest
  @EnumSource(Loss.class)
  void failsAnOpenThatWouldSkipRecordsUntilThePositionIsSet(Loss loss) {
    ArchiveCluster survivor = loseName(loss);
    survivor.appendRecords(survivor.openProducer("gateway"), 5);
    Instant lateTime = getTime(survivor).minusMillis(1);

    for (ReaderOptions options :
        List.of(
            ReaderOptions.fromEnd(),
            ReaderOptions.fromOffset(12),
            ReaderOptions.fromTime(lateTime))) {
      assertThatThrownBy(() -> openReader(survivor, options, NAME))
          .hasMessageContaining("offset 10 skips nothing")
          .isInstanceOfSatisfying(
              OrderbusException.class,
              failure -> assertThat(failure.getCode()).isEqualTo(Code.DATA_LOST));
    }

    survivor.waitForResult(survivor.client.getNamedReaders().setPositionAsync(STREAM, NAME, 10));
    assertThat(survivor.readRecords(openReader(survivor, ReaderOptions.fromEnd(), NAME)))
        .isEqualTo(listRecords(survivor.cluster.getClusterId(), 10, 15));
  }

  @Test
  void createsANameWhoseStartSkipsNothing() {
    ArchiveCluster survivor = loseName(Loss.RESTORE);
    assertThat(openReader(survivor, ReaderOptions.fromEnd(), "idle").getNextOffset()).isEqualTo(10);
    survivor.appendObjects(survivor.openProducer("gateway"), 1);
    survivor.expireAllRecords();
    survivor.appendRecords(survivor.openProducer("gateway"), 5);
    ReaderPosition end = survivor.openReader(25).getPosition();
    ReaderOptions future = ReaderOptions.fromTime(getTime(survivor).plusSeconds(60));

    assertThat(
            List.of(
                openReader(survivor, ReaderOptions.fromStart(), "start"),
                openReader(survivor, ReaderOptions.fromPosition(end), "position"),
                openReader(survivor, future, "future")))
        .extracting(StreamReader::getNextOffset)
        .containsExactly(20L, 25L, 25L);
  }

  @Test
  @ExpectedToFail(
      value = "A re-created stream has no record of the deleted one's names",
      withExceptions = AssertionError.class)
  void failsAnOpenThatWouldSkipRecordsOfARecreatedStream() {
    commitLostRecords();
    venue.waitForResult(venue.client.getAdmin().deleteStreamAsync(STREAM));
    venue.createStream(STREAM);
    venue.appendRecords(venue.openProducer("gateway"), 5);

    assertThatThrownBy(() -> openReader(venue, ReaderOptions.fromEnd(), NAME))
        .isInstanceOf(OrderbusException.class);
  }

  /** The client of a running instance need not have learned of the loss. */
  @Test
  void reportsTheLossToACommitOfTheLostInstance() {
    List<Command> commits = new ArrayList<>();
    venue
        .cluster
        .getNetwork()
        .addObserver(
            (_, _, message) -> {
              if (message instanceof Message.Request(_, CommitReader commit)) {
                commits.add(commit);
              }
            });
    loseName(Loss.ACCEPTED_LOSS);
    var sender =
        new CommandSender(venue.cluster.startClient("a"), venue.cluster.getServer("broker-a1"));
    venue.appendRecords(venue.openProducer("gateway"), 1);

    assertThat(venue.waitForResult(sender.sendCommand(commits.getFirst())))
        .extracting("code")
        .isEqualTo(ErrorCode.DATA_LOST);
  }

  private ArchiveCluster loseName(Loss loss) {
    venue.appendObjects(gateway, 1);
    if (loss == Loss.PROMOTION) {
      var regions = new Regions(venue.cluster);
      regions.waitForMirror(STREAM);
      venue.cluster.runFor(ofSeconds(5));
      regions.cutLink();
      commitLostRecords();
      regions.promoteStandby();
      return new ArchiveCluster(regions.standby);
    }
    venue.cluster.getObjectStore().setFault(Fault.FAIL, 1);
    commitLostRecords();
    if (loss == Loss.RESTORE) {
      ArchiveCluster restored = venue.restoreAs("new", GapPolicy.FAIL);
      // Its clock starts again.
      restored.cluster.runFor(Duration.between(getTime(restored), getTime(venue)).abs());
      return restored;
    }
    venue.cluster.getServers().forEach(Host::kill);
    venue.cluster.getObjectStore().setFault(Fault.FAIL, 0);
    venue.cluster.getServers(Role.CONTROLLER).forEach(Host::start);
    venue.acceptLossOfAllDisks();
    return venue;
  }

  private void commitLostRecords() {
    StreamReader reader = openReader(venue, ReaderOptions.fromEnd(), NAME);
    venue.appendRecords(gateway, 5);
    venue.readRecords(reader);
    venue.waitForResult(reader.commitPositionAsync());
  }

  private static Instant getTime(ArchiveCluster cluster) {
    return Instant.EPOCH.plusNanos(cluster.cluster.getTimeNanos());
  }

  private static StreamReader openReader(
      ArchiveCluster cluster, ReaderOptions options, String readerName) {
    return cluster.waitForResult(
        cluster.client.openReaderAsync(STREAM, options.withName(readerName)));
  }
}
