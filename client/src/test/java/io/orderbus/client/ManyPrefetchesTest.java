package io.orderbus.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A client with many more readers than most. */
class ManyPrefetchesTest extends SimulatedClientTestBase {
  @Test
  void prefetchesLittleForEachFurtherReaderUntilItIsPolled() {
    Producer producer = openProducer();
    for (int index = 0; index < 300; index++) {
      producer.tryAppendRecord(ByteBuffer.allocate(10_000), index);
      runForMillis(2);
    }
    IntStream.range(0, 64)
        .forEach(index -> await(client.openReaderAsync(ScriptedStream.NAME, 300)));

    List<StreamReader> readers =
        IntStream.range(0, 20)
            .mapToObj(index -> await(client.openReaderAsync(ScriptedStream.NAME, 0)))
            .toList();
    runForMillis(500);

    assertThat(brokers.get(0).deliveredBytes).isLessThan(readers.size() * 80_000L);
    StreamReader polled = readers.get(0);
    runUntil(
        () -> {
          polled.pollRecords((offset, timestampMicros, payload) -> {}, 1000);
          return polled.getNextOffset() == 300;
        });
  }
}
