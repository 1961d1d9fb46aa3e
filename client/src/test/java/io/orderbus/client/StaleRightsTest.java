package io.orderbus.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.OrderbusException.Code;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.SuspendReason;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each broker has its own copy of the rights, so only a denial by all fails a request. */
class StaleRightsTest extends SimulatedClientTestBase {
  @BeforeEach
  void serveSnapshotLists() {
    brokers.forEach(
        broker -> broker.adminHandler = command -> new Result.SnapshotsListed(List.of()));
  }

  @Test
  void reopensAndClosesThroughAnotherBroker() {
    Producer producer = openProducer();
    revokeRights(0);
    runForMillis(1000);

    await(client.getAppendOutcomeAsync(createWriteId()));
    runForMillis(500);
    appendRecords(producer, 0, 1);
    runForMillis(500);
    await(producer.closeAsync());

    assertThat(listener.results).isEqualTo(formatCommits(1));
    assertThat(stream.getEpoch(2).open).isFalse();
  }

  @Test
  void rejectsWritesAsDeniedWhileEveryBrokerDeniesTheReopen() {
    Producer producer = openProducer();
    brokers.forEach(broker -> broker.deniedCommands = Command.OpenProducer.class::isInstance);
    await(client.getAppendOutcomeAsync(createWriteId()));
    runForMillis(100);
    appendRecords(producer, 0, 1);
    runForMillis(3000);

    brokers.forEach(broker -> broker.deniedCommands = command -> false);
    suspendBrokers(SuspendReason.UNAVAILABLE);
    appendRecords(producer, 1, 2);
    runForMillis(1500);

    assertThat(listener.results)
        .containsExactly("0 rejected PERMISSION_DENIED", "1 rejected UNAVAILABLE");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForTheOnlyPermittingBrokerToRegainItsQuorum(boolean usesSnapshotChannel) {
    revokeRights(0);
    revokeRights(2);
    brokers.get(1).suspend(SuspendReason.UNAVAILABLE);

    CompletableFuture<?> request = startRequest(usesSnapshotChannel);
    runForMillis(2000);
    brokers.get(1).resume();
    runForMillis(1000);

    assertThat(request).isCompleted();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsOnceEveryReachableBrokerHasDenied(boolean usesSnapshotChannel) {
    for (ScriptedBroker broker : brokers) {
      broker.deniedCommands = command -> !(command instanceof Command.LookupStream);
    }
    cutClientFromBroker(1);

    assertThat(awaitFailure(startRequest(usesSnapshotChannel)).getCode())
        .isEqualTo(Code.PERMISSION_DENIED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForThePermittingBrokersToReconnect(boolean usesSnapshotChannel) {
    await(startRequest(usesSnapshotChannel));
    revokeRights(0);
    cutClientFromBrokers(0, 1, 2);
    CompletableFuture<?> request = startRequest(usesSnapshotChannel);

    reconnectDenyingBrokerFirst();

    assertThat(request).isCompleted();
  }

  @Test
  void readerContinuesIfTheDenyingBrokerReconnectsFirst() {
    revokeRights(0);
    StreamReader reader = await(client.openReaderAsync(ScriptedStream.NAME, 0));
    runForMillis(500);
    cutClientFromBrokers(0, 1, 2);

    reconnectDenyingBrokerFirst();

    assertThat(reader.pollRecords((offset, timestampMicros, payload) -> {}, 1)).isZero();
    assertThat(reader.getState()).isEqualTo(StreamReader.State.CAUGHT_UP);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retriesAfterADenialAndAnOutageOfTheClient(boolean usesSnapshotChannel) {
    revokeRights(0);
    brokers.subList(1, 3).forEach(broker -> broker.suspend(SuspendReason.UNAVAILABLE));
    CompletableFuture<?> request = startRequest(usesSnapshotChannel);
    runForMillis(100);

    cutClientFromBrokers(0, 1, 2);
    runForMillis(3000);
    brokers.subList(1, 3).forEach(ScriptedBroker::resume);
    healNetwork();
    runForMillis(2000);

    assertThat(request).isCompleted();
  }

  private void cutClientFromBrokers(int... brokerIndexes) {
    IntStream.of(brokerIndexes).forEach(this::cutClientFromBroker);
  }

  private void reconnectDenyingBrokerFirst() {
    runForMillis(2500);
    healNetwork();
    cutClientFromBrokers(1, 2);
    runUntil(() -> brokers.get(0).getConnectionCount() > 0);
    runForMillis(50);
    healNetwork();
    runForMillis(2000);
  }

  private CompletableFuture<?> startRequest(boolean usesSnapshotChannel) {
    return usesSnapshotChannel
        ? client.getSnapshotStore().listSnapshotsAsync(ScriptedStream.NAME)
        : client.getEndOffsetAsync(ScriptedStream.NAME);
  }

  private void revokeRights(int brokerIndex) {
    brokers.get(brokerIndex).deniedCommands = command -> true;
    brokers.get(brokerIndex).suspend(SuspendReason.PERMISSION_DENIED);
  }

  private static WriteId createWriteId() {
    return new WriteId(ScriptedStream.NAME, ScriptedStream.STREAM_ID, "gateway", 1, 1);
  }
}
