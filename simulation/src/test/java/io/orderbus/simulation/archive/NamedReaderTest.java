package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static io.orderbus.simulation.archive.ArchiveCluster.TIMEOUT;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.broker.offline.ClusterRestorer.GapPolicy;
import io.orderbus.client.NamedReader;
import io.orderbus.client.NamedReaders;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.OrderbusException.Code;
import io.orderbus.client.Producer;
import io.orderbus.client.ReaderOptions;
import io.orderbus.client.StreamReader;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.ReaderCommands;
import io.orderbus.simulation.cluster.CommandSender;
import io.orderbus.transport.Cancellable;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The positions that readers store in their stream's log. */
final class NamedReaderTest {
  private static final String NAME = "drop-copy";

  private final ArchiveCluster venue = new ArchiveCluster();
  private final Producer gateway = venue.openProducer("gateway");

  @Test
  void resumesAtTheCommittedPositionAfterEveryBrokerHasRestarted() {
    venue.appendObjects(gateway, 2);
    commitAfterPoll(openReader(venue), 13);
    venue.appendObjects(gateway, 1);

    venue.restartBrokers();

    assertThat(venue.readRecords(openReader(venue)))
        .isEqualTo(ArchiveCluster.listRecords("old", 13, 30));
  }

  @Test
  void usesTheStartOfItsOptionsOnlyForANewName() {
    venue.appendRecords(gateway, 5);
    ReaderOptions options = ReaderOptions.fromEnd().withName(NAME);
    venue.waitForResult(venue.client.openReaderAsync(STREAM, options)).close();
    venue.appendRecords(gateway, 2);

    StreamReader reader = venue.waitForResult(venue.client.openReaderAsync(STREAM, options));

    assertThat(venue.readRecords(reader)).containsExactly("old 5", "old 6");
  }

  @Test
  void reportsTheLagOfADeadReaderWhoseRecordsHaveLeftTheMemory() {
    venue.appendRecords(gateway, 10);
    StreamReader reader = openReader(venue);
    commitAfterPoll(reader, 4);
    reader.close();
    long commitNanos = venue.cluster.getTimeNanos();
    venue.appendObjects(gateway, 1);
    venue.restartBrokers();

    NamedReader listed = listReaders(venue).getFirst();

    assertThat(listed.offset()).isEqualTo(4);
    assertThat(listed.lagRecordCount()).isEqualTo(16);
    long elapsedMillis = (venue.cluster.getTimeNanos() - commitNanos) / 1_000_000;
    assertThat(listed.lag().toMillis()).isBetween(elapsedMillis - 50, elapsedMillis + 500);
  }

  @Test
  void fencesTheCommitsOfThePreviousInstance() {
    venue.appendRecords(gateway, 10);
    StreamReader first = openReader(venue);
    commitAfterPoll(first, 3);

    openReader(venue);

    assertFailure(() -> commitAfterPoll(first, 9), Code.PRECONDITION_FAILED);
    assertThat(listReaders(venue).getFirst().offset()).isEqualTo(3);
  }

  /** A client repeats a request through several brokers, so a copy can arrive at any time. */
  @Test
  void ignoresLateCopiesOfAllEarlierRequests() {
    List<Command> commands = new ArrayList<>();
    observeCommands(commands::add);
    venue.appendRecords(gateway, 10);
    commitAfterPoll(openReader(venue), 9);
    venue.waitForResult(venue.client.getNamedReaders().deleteReaderAsync(STREAM, NAME));
    setPosition(venue, 7);
    setPosition(venue, 2);
    StreamReader reader = openReader(venue);
    commitAfterPoll(reader, 3);
    commitAfterPoll(reader, 5);

    var sender =
        new CommandSender(venue.cluster.startClient("a"), venue.cluster.getServer("broker-a1"));
    for (Command command : List.copyOf(commands).reversed()) {
      venue.waitForResult(sender.sendCommand(command));
      assertThat(listReaders(venue)).extracting(NamedReader::offset).containsExactly(5L);
    }
    commitAfterPoll(reader, 6);
  }

  @Test
  void ignoresALateCopyOfTheClaimThatCreatedADeletedName() {
    List<Command> commands = new ArrayList<>();
    observeCommands(commands::add);
    setPosition(venue, 7);
    venue.waitForResult(venue.client.getNamedReaders().deleteReaderAsync(STREAM, NAME));

    var sender =
        new CommandSender(venue.cluster.startClient("a"), venue.cluster.getServer("broker-a1"));
    for (Command command : List.copyOf(commands).reversed()) {
      venue.waitForResult(sender.sendCommand(command));
      assertThat(listReaders(venue)).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void appliesAChangeOnceIfItsAnswerIsLost(boolean isDeletion, boolean changesOwner) {
    venue.appendRecords(gateway, 10);
    setPosition(venue, 0);
    var other = new ArchiveCluster(venue.cluster);
    List<Cancellable> cuts = new ArrayList<>();
    String host = venue.clientHost.getName();
    observeCommands(
        command -> {
          if (cuts.isEmpty() && !(command instanceof ReaderCommands.ListReaders)) {
            cuts.add(venue.cluster.getNetwork().cutRoutes((_, target) -> target.equals(host)));
          }
        });
    NamedReaders readers = venue.client.getNamedReaders();
    CompletableFuture<?> change =
        isDeletion
            ? readers.deleteReaderAsync(STREAM, NAME)
            : readers.setPositionAsync(STREAM, NAME, 2);
    venue.cluster.runFor(ofMillis(50));
    StreamReader reader = openReader(other);
    commitAfterPoll(reader, 5);
    if (changesOwner) {
      venue.clientHost.setPaused(true);
      venue.restartBrokers();
      venue.clientHost.setPaused(false);
    }

    venue
        .cluster
        .getNetwork()
        .resetConnections((source, target) -> source.equals(host) || target.equals(host));
    cuts.getFirst().cancel();
    venue.cluster.waitUntil("the change", TIMEOUT, change::isDone);

    assertThat(listReaders(other)).extracting(NamedReader::offset).containsExactly(5L);
    if (changesOwner) {
      assertFailure(() -> venue.waitForResult(change), Code.UNAVAILABLE);
    } else {
      venue.waitForResult(change);
    }
    commitAfterPoll(reader, 6);
  }

  @Test
  void keepsTheRunningInstanceIfAnOpenExceedsTheClientsLimit() {
    venue.appendRecords(gateway, 1);
    StreamReader running = openReader(venue);
    var full = new ArchiveCluster(venue.cluster);
    for (int count = 1; count < Limits.MAX_SUBSCRIPTIONS; count++) {
      full.openReader(1);
    }

    var lastOpen = full.client.openReaderAsync(STREAM, 1);
    assertFailure(() -> openReader(full), Code.LIMIT_EXCEEDED);

    full.waitForResult(lastOpen);
    commitAfterPoll(running, 1);
  }

  @Test
  void failsAfterARestoreUntilItsPositionIsSet() {
    venue.appendRecords(gateway, 10);
    commitAfterPoll(openReader(venue), 8);
    venue.appendObjects(gateway, 1);

    ArchiveCluster restored = venue.restoreAs("new", GapPolicy.FAIL);

    assertFailure(() -> openReader(restored), Code.DATA_LOST);
    assertThat(listReaders(restored).getFirst().stale()).isTrue();
    setPosition(restored, 18);
    assertThat(restored.readRecords(openReader(restored))).containsExactly("old 18", "old 19");
  }

  @Test
  void refusesACommitOfAnEarlierGeneration() {
    venue.appendRecords(gateway, 10);
    StreamReader reader = openReader(venue);
    pollUntil(reader, 8);
    venue.appendObjects(gateway, 1);

    venue.acceptLossOfAllDisks();

    assertFailure(() -> venue.waitForResult(reader.commitPositionAsync()), Code.DATA_LOST);
  }

  @Test
  void keepsItsPositionWhenItsRecordsExpire() {
    venue.appendRecords(gateway, 10);
    commitAfterPoll(openReader(venue), 4);

    venue.expireAllRecords();
    venue.restartBrokers();

    assertThat(venue.getExpiryMessage(() -> venue.readRecords(openReader(venue))))
        .startsWith("offset 4 has expired");
  }

  @Test
  void refusesANameBeyondTheLimit() {
    CompletableFuture<?>[] requests =
        IntStream.range(0, Limits.MAX_NAMED_READERS_PER_STREAM)
            .mapToObj(
                index -> venue.client.getNamedReaders().setPositionAsync(STREAM, "r" + index, 0))
            .toArray(CompletableFuture<?>[]::new);
    venue.cluster.waitUntil("all names", ofSeconds(10), CompletableFuture.allOf(requests)::isDone);

    assertFailure(() -> openReader(venue), Code.LIMIT_EXCEEDED);
    assertThat(listReaders(venue)).hasSize(Limits.MAX_NAMED_READERS_PER_STREAM);
  }

  private void observeCommands(Consumer<Command> observer) {
    venue
        .cluster
        .getNetwork()
        .addObserver(
            (source, _, message) -> {
              if (source.equals(venue.clientHost.getName())
                  && message instanceof Message.Request(_, Command.ReaderCommand command)) {
                observer.accept(command);
              }
            });
  }

  private void commitAfterPoll(StreamReader reader, long offset) {
    pollUntil(reader, offset);
    venue.waitForResult(reader.commitPositionAsync());
  }

  private void pollUntil(StreamReader reader, long offset) {
    venue.cluster.waitUntil(
        "offset " + offset,
        TIMEOUT,
        () -> {
          reader.pollRecords((_, _, _) -> {}, 1);
          return reader.getNextOffset() == offset;
        });
  }

  private static StreamReader openReader(ArchiveCluster cluster) {
    return cluster.waitForResult(
        cluster.client.openReaderAsync(STREAM, ReaderOptions.fromOffset(0).withName(NAME)));
  }

  private static void setPosition(ArchiveCluster cluster, long offset) {
    cluster.waitForResult(cluster.client.getNamedReaders().setPositionAsync(STREAM, NAME, offset));
  }

  private static List<NamedReader> listReaders(ArchiveCluster cluster) {
    return cluster.waitForResult(cluster.client.getNamedReaders().listReadersAsync(STREAM));
  }

  private static void assertFailure(Runnable request, Code expectedCode) {
    assertThatThrownBy(request::run)
        .isInstanceOfSatisfying(
            OrderbusException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(expectedCode));
  }
}
