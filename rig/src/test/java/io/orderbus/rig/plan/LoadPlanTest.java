package io.orderbus.rig.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.orderbus.rig.workload.WorkloadParser;
import io.orderbus.rig.workload.Zone;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.zip.Deflater;
import org.junit.jupiter.api.Test;

class LoadPlanTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long SECOND = 1_000 * MILLISECOND;

  @Test
  void plansVenuePeakOnOneWorkerPerZone() throws IOException {
    LoadPlan plan =
        LoadPlan.create(WorkloadParser.parseFile(Path.of("../workloads/venue-peak.yaml")), 0.5);

    assertThat(plan.workers()).extracting(WorkerPlan::zone).containsExactly(Zone.values());
    assertThat(plan.getRecordsPerSecond()).isEqualTo(750_000);
    assertThat(plan.streams().stream().flatMap(stream -> stream.producers().stream())).hasSize(576);
    assertThat(sumRates(plan.streams().get(1))).isCloseTo(62_000, within(100.0));
    assertThat(sumRates(plan.streams().get(47))).isCloseTo(1_318, within(1.0));
    assertThat(plan.streams().get(5).matchers())
        .extracting(matcher -> matcher.worker().zone())
        .containsExactly(Zone.C, Zone.A);
  }

  @Test
  void separatesClientsThatASelectorCanMatchAlone() {
    LoadPlan plan =
        createPlan(
            """
            streams: [{count: 4, rate: 1, matcher: {standby_timeout: 1s}, readers: [{zones: {a: 1}}]}]
            faults:
              - {at: 1s, action: kill, target: {role: producer, stream: 1}}
              - {at: 1s, action: cut, target: {zone: a}, peer: {role: matcher}}
            """);
    StreamPlan first = plan.streams().get(0);

    assertThat(first.producers().getFirst().worker())
        .isEqualTo(first.readers().getFirst().worker());
    assertThat(
            List.of(
                first.producers().getFirst().worker(),
                plan.streams().get(1).producers().getFirst().worker(),
                first.matchers().getFirst().worker(),
                plan.streams().get(2).matchers().getLast().worker()))
        .doesNotHaveDuplicates()
        .allMatch(worker -> worker.zone() == Zone.A);
  }

  @Test
  void sharesAStreamAmongProducersByZipf() {
    LoadPlan plan = createPlan("streams: [{rate: 11, producer_zipf: 1, producers: {a: 1, c: 2}}]");

    assertThat(plan.streams().getFirst().producers())
        .extracting(producer -> Math.round(producer.ordersPerSecond()))
        .containsExactlyInAnyOrder(6L, 3L, 2L);
  }

  @Test
  void drawsTheSamePoissonScheduleFromTheSameSeed() {
    String streams = "streams: [{rate: 10000, producers: {a: 1}}]";
    long[] times = drawSchedule(createPlan(streams), 0);

    assertThat(times).isSorted().isEqualTo(drawSchedule(createPlan(streams), 0));
    assertThat(times).isNotEqualTo(drawSchedule(createPlan("seed: 2\n" + streams), 0));
    assertThat(countBetween(times, -SECOND, 0)).isCloseTo(10_000, within(400L));
    assertThat(countBetween(times, 0, 10 * SECOND)).isCloseTo(100_000, within(1_300L));
    long longGapCount =
        LongStream.range(1, times.length)
            .filter(i -> times[(int) i] - times[(int) i - 1] > 100_000)
            .count();
    assertThat((double) longGapCount / times.length).isCloseTo(Math.exp(-1), within(0.01));
  }

  @Test
  void followsTheRamp() {
    long[] times =
        drawSchedule(
            createPlan(
                """
                streams:
                  - {rate: 1000, producers: {a: 1}, arrival: constant, ramp: {2s: 0, 6s: 2}}
                """),
            0);

    assertThat(countBetween(times, -SECOND, 2 * SECOND)).isZero();
    assertThat(countBetween(times, 2 * SECOND, 4 * SECOND)).isCloseTo(1_000, within(1L));
    assertThat(countBetween(times, 6 * SECOND, 11 * SECOND)).isCloseTo(8_000, within(1L));
  }

  @Test
  void precedesTheWarmUpOfAHighRateWithALeadIn() {
    long[] times =
        drawSchedule(
            createPlan("streams: [{rate: 100000, producers: {a: 1}, arrival: constant}]"), 0);

    assertThat(times[0]).isBetween(-4 * SECOND, -3 * SECOND);
    assertThat(countBetween(times, -4 * SECOND, -3 * SECOND)).isBetween(1_000L, 3_000L);
    assertThat(countBetween(times, -SECOND, 0)).isCloseTo(100_000, within(1L));
  }

  @Test
  void countsTheRampInThePayloadBytes() {
    LoadPlan plan = createPlan("streams: [{rate: 1000, size: 100, ramp: {0s: 0, 10s: 8}}]");

    assertThat(plan.workload().getPayloadBytes(1)).isCloseTo(4_000_000, within(10_000L));
  }

  @Test
  void startsBurstsOfOneIntervalTogetherAndKeepsTheMean() {
    LoadPlan plan =
        createPlan(
            """
            streams:
              - {rate: 10000, producers: {a: 1}, arrival: constant,
                 burst: {interval: 1s, duration: 10ms, factor: 100}}
              - {rate: 10000, producers: {b: 1}, arrival: constant,
                 burst: {interval: 1s, duration: 200ms, factor: 3}}
            """);
    long[] shortBursts = drawSchedule(plan, 0);
    long[] longBursts = drawSchedule(plan, 1);

    for (long from = 0; from < 10 * SECOND; from += SECOND) {
      long start = shortBursts[(int) countBetween(shortBursts, -SECOND, from)];
      assertThat(countBetween(shortBursts, start, start + 10 * MILLISECOND))
          .isCloseTo(10_000, within(1L));
      assertThat(countBetween(longBursts, start, start + 200 * MILLISECOND))
          .isCloseTo(6_000, within(2L));
      assertThat(countBetween(longBursts, from, from + SECOND)).isCloseTo(10_000, within(1L));
    }
  }

  @Test
  void detectsEveryChangedByteAndEveryTruncation() {
    LoadPlan plan = createPlan("streams: [{count: 2, rate: 1, size: 37}]");
    Payloads payloads = plan.streams().get(0).payloads();
    long id = RecordId.encodeOrder(3, 99);
    ByteBuffer payload = payloads.writePayload(id, ByteBuffer.allocate(64));

    assertThat(payloads.verifyPayload(payload)).isEqualTo(id);
    assertThat(plan.streams().get(1).payloads().verifyPayload(payload)).isEqualTo(RecordId.CORRUPT);
    for (int index = 0; index < 37; index++) {
      assertThat(payloads.verifyPayload(payload.slice(0, index))).isEqualTo(RecordId.CORRUPT);
      payload.put(index, (byte) (payload.get(index) ^ 1));
      assertThat(payloads.verifyPayload(payload)).isEqualTo(RecordId.CORRUPT);
      payload.put(index, (byte) (payload.get(index) ^ 1));
    }
  }

  @Test
  void drawsIncompressiblePayloadsWithWeightedSizesAndFractionalOutputs() {
    Payloads payloads =
        createPlan("streams: [{rate: 1, size: {32: 9, 1024: 1}, matcher: {outputs: 1.2}}]")
            .streams()
            .getFirst()
            .payloads();
    ByteBuffer concatenation = ByteBuffer.allocate(4 << 20);
    ByteBuffer payload = ByteBuffer.allocate(1024);
    for (long id = 0; id < 10_000; id++) {
      concatenation.put(payloads.writePayload(id, payload));
    }
    int byteCount = concatenation.position();

    assertThat(byteCount).isCloseTo(1_312_000, within(100_000));
    assertThat(LongStream.range(0, 10_000).map(payloads::getOutputCount).sum())
        .isCloseTo(12_000, within(150L));
    try (Deflater deflater = new Deflater()) {
      deflater.setInput(concatenation.flip());
      deflater.finish();
      assertThat(deflater.deflate(new byte[4 << 20])).isGreaterThan(byteCount * 99 / 100);
    }
  }

  private static LoadPlan createPlan(String yaml) {
    return LoadPlan.create(WorkloadParser.parseText("warmup: 1s\nduration: 10s\n" + yaml), 1);
  }

  private static double sumRates(StreamPlan stream) {
    return stream.producers().stream().mapToDouble(ProducerPlan::ordersPerSecond).sum();
  }

  private static long[] drawSchedule(LoadPlan plan, int streamIndex) {
    StreamPlan stream = plan.streams().get(streamIndex);
    Schedule schedule = new Schedule(plan.workload(), stream, stream.producers().getFirst());
    return LongStream.generate(schedule::drawSendNanos).takeWhile(t -> t != Schedule.END).toArray();
  }

  private static long countBetween(long[] times, long fromNanos, long toNanos) {
    return Arrays.stream(times).filter(time -> time >= fromNanos && time < toNanos).count();
  }
}
