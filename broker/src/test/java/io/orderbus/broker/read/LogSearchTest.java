package io.orderbus.broker.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.broker.log.TailCache;
import io.orderbus.broker.log.TestLog;
import io.orderbus.broker.role.BrokerTuning;
import io.orderbus.node.background.BackgroundScheduler;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.log.EpochSummary;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.simulated.SimulatedEventLoop;
import io.orderbus.transport.simulated.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches a log that is wholly in memory. The simulation covers the other tiers. */
class LogSearchTest {
  private final Simulator simulator = new Simulator(1);
  private final EventLoop eventLoop =
      new SimulatedEventLoop(
          simulator,
          error -> {
            throw new AssertionError(error);
          });
  private final TestLog source = new TestLog(new TailCache(Long.MAX_VALUE));
  private final StreamMetadata metadata = new StreamMetadata(1, "s", 1, "", 0, List.of(), 0, 0, 1);
  private final LogReader reader =
      new LogReader(
          source.log,
          () -> metadata,
          eventLoop,
          null,
          null,
          null,
          null,
          new BackgroundScheduler(eventLoop, () -> 0, () -> 0),
          new FetchBudget(),
          BrokerTuning.DEFAULT.fetchBytes(),
          BrokerTuning.DEFAULT.readsTrimmedEntries());

  @ParameterizedTest
  @ValueSource(doubles = {0.002, 0.1, 0.9})
  void findsOffsetOfEverySequence(double share) {
    SplittableRandom random = new SplittableRandom(1);
    long epoch = source.openProducer("searched");
    long otherEpoch = source.openProducer("other");
    List<Long> expectedOffsets = new ArrayList<>();
    long offset = 0;
    while (offset < 20_000) {
      ByteBuf body = Unpooled.buffer();
      for (int remaining = random.nextInt(1, 20); remaining > 0; remaining--) {
        int recordCount = random.nextInt(1, 5);
        if (random.nextDouble() < share) {
          TestLog.writeBatch(body, epoch, expectedOffsets.size() + 1, recordCount);
          LongStream.range(offset, offset + recordCount).forEach(expectedOffsets::add);
        } else {
          TestLog.writeBatch(body, otherEpoch, offset - expectedOffsets.size() + 1, recordCount);
        }
        offset += recordCount;
      }
      source.appendEntry(EntryType.DATA, (int) (offset - source.log.getEndOffset()), body);
      source.appendEntry(EntryType.BARRIER, 0, Unpooled.EMPTY_BUFFER);
    }
    source.commitAll();
    EpochSummary summary = findEpoch("searched", epoch).orElseThrow();

    List<Long> offsets = new ArrayList<>();
    for (int sequence = 1; sequence <= expectedOffsets.size(); sequence++) {
      new OffsetSearch(reader, summary, sequence, offsets::add, () -> fail("expired")).start();
      simulator.runFor(Duration.ofMillis(10));
    }

    assertThat(offsets).isNotEmpty().isEqualTo(expectedOffsets);
  }

  @Test
  void findsEpochsThatTheTableNoLongerLists() {
    List<EpochSummary> expected = new ArrayList<>();
    for (int sequence = 1; sequence <= 30; sequence++) {
      long epoch = source.openProducer("gateway");
      source.appendBatch(epoch, sequence, 1);
      source.commitAll();
      expected.add(new EpochSummary(epoch, sequence - 1, sequence, sequence, sequence));
    }

    for (EpochSummary epoch : expected) {
      assertThat(findEpoch("gateway", epoch.producerEpoch())).contains(epoch);
      assertThat(findEpoch("gateway", epoch.producerEpoch() - 1)).isEmpty();
      assertThat(findEpoch("stranger", epoch.producerEpoch())).isEmpty();
    }
  }

  private Optional<EpochSummary> findEpoch(String name, long producerEpoch) {
    List<Optional<EpochSummary>> results = new ArrayList<>();
    new EpochSearch(reader, producerEpoch, results::add, () -> fail("expired"))
        .start(source.log.getProducers().findByName(name));
    simulator.runFor(Duration.ofSeconds(1));
    assertThat(results).hasSize(1);
    return results.getFirst();
  }
}
