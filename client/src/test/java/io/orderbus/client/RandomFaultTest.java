package io.orderbus.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.AppendResult.Committed;
import io.orderbus.client.AppendResult.Rejected;
import io.orderbus.protocol.message.SuspendReason;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs a gateway, a matcher and a reader through seeded faults, and checks the whole history. */
class RandomFaultTest extends SimulatedClientTestBase {
  private static final long WRITE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  private final List<Long> sendTimesNanos = new ArrayList<>();
  private final Map<Long, AppendResult.Outcome> outcomes = new TreeMap<>();
  private final List<String> readRecords = new ArrayList<>();
  private final List<String> violations = new ArrayList<>();
  private long answeredCount;
  private long unknownCount;
  private long nextOutput;

  private final AppendListener checker =
      new AppendListener() {
        @Override
        public void handleCommitted(long correlationId, long offset) {
          recordOutcome(correlationId, new Committed(offset));
        }

        @Override
        public void handleRejected(long correlationId, RejectReason reason) {
          recordOutcome(correlationId, new Rejected(reason));
        }

        @Override
        public void handleUnknown(long correlationId, WriteId writeId) {
          unknownCount++;
          checkFirstResult(correlationId);
        }
      };

  static LongStream getSeeds() {
    return LongStream.range(0, Long.getLong("orderbus.seedCount", 30));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void keepsEveryPromiseThroughRandomFaults(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    runAndVerify(random, () -> injectFault(random));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void keepsEveryPromiseWhileOldBatchesAreUnreadable(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    runAndVerify(
        random,
        () -> {
          boolean isReadable = random.nextInt(8) == 0;
          stream.setFirstReadableOffset(isReadable ? 0 : stream.getEndOffset() + random.nextInt(2));
          injectFault(random);
        });
  }

  private void runAndVerify(SplittableRandom random, Runnable faultInjector) {
    Producer gateway = await(client.openProducerAsync(ScriptedStream.NAME, "gateway", checker));
    Producer matcher = await(client.openProducerAsync(ScriptedStream.NAME, "matcher", listener));
    StreamReader reader = await(client.openReaderAsync(ScriptedStream.NAME, 0));
    // An initial stall outlasts the write timeout, so that every run has unknown writes.
    stream.holdBatches();
    runLoad(gateway, matcher, reader, 160);
    for (int phase = 0; phase < 60; phase++) {
      faultInjector.run();
      runLoad(gateway, matcher, reader, random.nextInt(1, random.nextBoolean() ? 10 : 150));
    }
    healFaults();
    stream.setFirstReadableOffset(0);
    runLoad(gateway, matcher, reader, 500);
    runForMillis(100);
    readAvailableRecords(reader);

    List<String> log = stream.getRecords();
    assertThat(violations).isEmpty();
    assertThat(unknownCount).isPositive();
    assertThat(readRecords).isEqualTo(log);
    assertThat(outcomes).hasSameSizeAs(sendTimesNanos);
    assertThat(outcomes.get(answeredCount - 1)).isInstanceOf(Committed.class);
    List<String> committed = new ArrayList<>();
    outcomes.forEach(
        (correlationId, outcome) -> {
          if (outcome instanceof Committed commit) {
            committed.add("order-" + correlationId);
            assertThat(log.get((int) commit.offset())).isEqualTo("order-" + correlationId);
          }
        });
    assertThat(log.stream().filter(text -> text.startsWith("order-")).toList())
        .isEqualTo(committed);
    assertThat(log.stream().filter(text -> text.startsWith("output-")).toList())
        .isEqualTo(LongStream.range(0, nextOutput).mapToObj(index -> "output-" + index).toList());
  }

  private void injectFault(SplittableRandom random) {
    int index = random.nextInt(brokers.size());
    switch (random.nextInt(11)) {
      case 0 -> stream.holdBatches();
      case 1 -> stream.releaseBatches(random.nextInt(20));
      case 2 -> brokers.get(index).suspend(SuspendReason.values()[random.nextInt(3)]);
      case 3 -> suspendBrokers(SuspendReason.UNAVAILABLE);
      case 4 -> brokers.get(index).closeConnections();
      case 5 -> cutClientFromBroker(index);
      case 6 -> brokers.get(index).dropsBatches = true;
      case 7 -> brokers.get(index).dropsResponses = true;
      case 8 -> stream.route = List.of(index, (index + 1) % brokers.size());
      default -> healFaults();
    }
  }

  private void healFaults() {
    healNetwork();
    resumeBrokers();
    stream.releaseBatches(Integer.MAX_VALUE);
    for (ScriptedBroker broker : brokers) {
      broker.dropsBatches = false;
      broker.dropsResponses = false;
    }
  }

  private void runLoad(Producer gateway, Producer matcher, StreamReader reader, int stepCount) {
    for (int step = 0; step < stepCount; step++) {
      int correlationId = sendTimesNanos.size();
      sendTimesNanos.add(getTimeNanos());
      gateway.tryAppendRecord(toBuffer("order-" + correlationId), correlationId);
      matcher.tryResume().ifPresent(position -> nextOutput = position.cursor().orElse(0));
      RecordBatch output = createBatch("output-" + nextOutput);
      matcher.tryAppendBatch(output.setCursor(++nextOutput), 0);
      readAvailableRecords(reader);
      runForMillis(10);
    }
  }

  private void readAvailableRecords(StreamReader reader) {
    reader.pollRecords(
        (offset, timestampMicros, payload) -> readRecords.add(UTF_8.decode(payload).toString()),
        Integer.MAX_VALUE);
  }

  private void recordOutcome(long correlationId, AppendResult.Outcome outcome) {
    if (correlationId >= answeredCount) {
      checkFirstResult(correlationId);
    }
    if (outcomes.put(correlationId, outcome) != null) {
      violations.add("second outcome: correlationId=" + correlationId);
    }
  }

  // The client contains a listener's exceptions, so violations are collected instead of thrown.
  private void checkFirstResult(long correlationId) {
    if (correlationId != answeredCount++) {
      violations.add("result out of order: correlationId=" + correlationId);
    }
    if (getTimeNanos() - sendTimesNanos.get((int) correlationId) > WRITE_TIMEOUT_NANOS) {
      violations.add("late result: correlationId=" + correlationId);
    }
  }
}
