package io.orderbus.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.client.OrderbusException.Code;
import io.orderbus.protocol.Limits;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A faulty call fails, and the client's other calls do not. */
class FaultyCallTest extends SimulatedClientTestBase {
  /** Ten large writes fill the ring. */
  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void continuesAfterAnUnreadablePayload(int earlierCount) throws ReflectiveOperationException {
    Producer producer = openProducer();
    ByteBuffer unreadable = createFreedBuffer();
    for (int id = 0; id < earlierCount; id++) {
      producer.tryAppendRecord(ByteBuffer.allocate(1_000_000), id);
    }

    assertThatThrownBy(() -> producer.tryAppendRecord(unreadable, -1))
        .isInstanceOf(IllegalStateException.class);
    producer.tryAppendRecord(ByteBuffer.allocate(1_000_000), earlierCount);
    await(producer.closeAsync());

    assertThat(listener.results).isEqualTo(formatCommits(earlierCount + 1));
  }

  @Test
  void throwsForNullArgumentsOnTheCallersThread() {
    assertThatThrownBy(
            () -> client.openProducerAsync(ScriptedStream.NAME, "gateway", (ProducerOptions) null))
        .hasMessage("options is null");
    assertThatThrownBy(() -> client.openReaderAsync(ScriptedStream.NAME, null))
        .hasMessage("options is null");
    assertThatThrownBy(() -> client.getAdmin().declareControllerLostAsync(null, false))
        .isInstanceOf(NullPointerException.class);
  }

  @Test
  void refusesMoreReadersThanOneConnectionCarries() {
    List<CompletableFuture<StreamReader>> opens =
        IntStream.range(0, Limits.MAX_SUBSCRIPTIONS)
            .mapToObj(index -> client.openReaderAsync(ScriptedStream.NAME, 0))
            .toList();
    opens.forEach(this::await);

    assertThat(awaitFailure(client.openReaderAsync(ScriptedStream.NAME, 0)).getCode())
        .isEqualTo(Code.LIMIT_EXCEEDED);
    opens.get(0).join().close();
    assertThat(await(client.openReaderAsync(ScriptedStream.NAME, 0))).isNotNull();
  }

  /** This module compiles for Java 17, which has no {@code Arena}. */
  private static ByteBuffer createFreedBuffer() throws ReflectiveOperationException {
    Class<?> arenaType = Class.forName("java.lang.foreign.Arena");
    Object arena = arenaType.getMethod("ofConfined").invoke(null);
    Object segment = arenaType.getMethod("allocate", long.class).invoke(arena, 100L);
    Object buffer =
        Class.forName("java.lang.foreign.MemorySegment").getMethod("asByteBuffer").invoke(segment);
    arenaType.getMethod("close").invoke(arena);
    return (ByteBuffer) buffer;
  }
}
