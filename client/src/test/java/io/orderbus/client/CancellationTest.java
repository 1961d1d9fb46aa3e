package io.orderbus.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.message.SuspendReason;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operation that the application has given up has no later effect. */
class CancellationTest extends SimulatedClientTestBase {
  @Test
  void cancelledOpenDoesNotFenceTheNextProducer() {
    suspendBrokers(SuspendReason.UNAVAILABLE);
    CompletableFuture<Producer> open = client.openProducerAsync(ScriptedStream.NAME, "gateway");
    runForMillis(1000);
    open.cancel(false);
    resumeBrokers();

    Producer producer = openProducer();
    runForMillis(1000);
    appendRecords(producer, 0, 1);
    runForMillis(10);

    assertThat(listener.results).isEqualTo(formatCommits(1));
  }

  @Test
  void cancelledQueryEndsNoEpoch() {
    long producerEpoch = openProducer().getInitialPosition().producerEpoch();

    client
        .getAppendOutcomeAsync(
            new WriteId(ScriptedStream.NAME, ScriptedStream.STREAM_ID, "gateway", producerEpoch, 1))
        .cancel(false);
    runForMillis(1000);

    assertThat(stream.getEpoch(producerEpoch).open).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsTheEpochOfAnOpenThatWasInFlight(boolean closesClient) {
    CompletableFuture<Producer> open = client.openProducerAsync(ScriptedStream.NAME, "gateway");
    runUntil(() -> stream.getEpoch(1) != null);

    if (closesClient) {
      await(client.closeAsync());
    } else {
      open.cancel(false);
      runForMillis(10);
    }

    assertThat(open).isCompletedExceptionally();
    assertThat(stream.getEpoch(1).open).isFalse();
  }

  @Test
  void closeEndsTheEpochThatItsProducerIsOpening() {
    Producer producer = openProducer();
    client.getAppendOutcomeAsync(
        new WriteId(ScriptedStream.NAME, ScriptedStream.STREAM_ID, "gateway", 1, 1));
    runUntil(() -> stream.getEpoch(2) != null);

    await(producer.closeAsync());

    assertThat(stream.getEpoch(2).open).isFalse();
  }
}
