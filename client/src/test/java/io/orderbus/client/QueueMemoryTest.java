package io.orderbus.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.internal.PlatformDependent;
import io.orderbus.client.internal.write.MemoryBudget;
import io.orderbus.protocol.message.SuspendReason;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The memory of the producers' queues while no broker is ready. */
class QueueMemoryTest extends SimulatedClientTestBase {
  @ParameterizedTest
  @CsvSource({"32768, 32768", "1, 66000"})
  void allocatesLittleMoreThanTheQueuedBytes(int firstLength, int secondLength) {
    Producer producer = openProducer();
    suspendBrokers(SuspendReason.UNAVAILABLE);
    runForMillis(50);
    int pairCount = 100;
    for (int id = 0; id < 2 * pairCount; id++) {
      producer.tryAppendRecord(ByteBuffer.allocate(id % 2 == 0 ? firstLength : secondLength), id);
    }
    runForMillis(1);

    assertThat(getClientAllocatedBytes())
        .isLessThan(pairCount * 9L / 8 * (firstLength + secondLength));
    resumeBrokers();
    runForMillis(200);
    assertThat(listener.results).isEqualTo(formatCommits(2 * pairCount));
  }

  @Test
  void answersFullMemoryWithBackpressureAndLeavesSomeForOtherProducers() {
    long maxDirectBytes = 48 << 20;
    FieldSupport.extraction()
        .fieldValue("context.memoryBudget", MemoryBudget.class, client)
        .addFixedBytes(PlatformDependent.maxDirectMemory() - maxDirectBytes);
    Producer idle = openProducer();
    List<Producer> producers =
        IntStream.range(0, 4)
            .mapToObj(
                index ->
                    await(client.openProducerAsync(ScriptedStream.NAME, "bulk-" + index, listener)))
            .toList();
    stream.holdBatches();

    long acceptedBytes = fillQueues(producers);
    runForMillis(5);

    assertThat(getClientAllocatedBytes()).isBetween(8L << 20, maxDirectBytes / 2);
    appendRecords(idle, 0, 10);
    runForMillis(3000);
    assertThat(fillQueues(producers)).as("after the rejections").isEqualTo(acceptedBytes);
  }

  @Test
  void furtherClientOfAProcessHasSmallBuffersAndTakesTheLargestRecord() {
    MemoryBudget budget =
        FieldSupport.extraction().fieldValue("context.memoryBudget", MemoryBudget.class, client);
    List<MemoryBudget.ClientBuffers> others = Stream.generate(budget::addClient).limit(32).toList();

    Producer producer = openProducer();
    producer.tryAppendRecord(ByteBuffer.allocate(100), 0);
    producer.tryAppendRecord(ByteBuffer.allocate(1 << 20), 1);
    producer.tryAppendRecord(ByteBuffer.allocate(100), 2);
    runForMillis(20);

    assertThat(listener.results).isEqualTo(formatCommits(3));
    assertThat(
            FieldSupport.extraction()
                .fieldValue("context.writeRing.capacityBytes", Integer.class, client))
        .isEqualTo(128 << 10);
    budget.removeClient(others.get(0));
    assertThat(budget.addClient()).isEqualTo(others.get(0));
  }

  /** Returns the accepted bytes. */
  private static long fillQueues(List<Producer> producers) {
    ByteBuffer payload = ByteBuffer.allocate(4000);
    long acceptedBytes = 0;
    for (int index = 0;
        producers.get(index % producers.size()).tryAppendRecord(payload, index)
            == AppendStatus.ACCEPTED;
        index++) {
      acceptedBytes += payload.remaining();
    }
    return acceptedBytes;
  }
}
