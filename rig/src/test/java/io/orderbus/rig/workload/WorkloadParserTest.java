package io.orderbus.rig.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.rig.workload.Fault.Action;
import io.orderbus.rig.workload.Selector.Role;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadParserTest {
  private static final Path WORKLOADS = Path.of("../workloads");
  private static final long SECOND = 1_000_000_000L;

  @Test
  void parsesEveryExampleFile() throws IOException {
    try (Stream<Path> files = Files.list(WORKLOADS)) {
      List<Path> examples = files.filter(file -> file.toString().endsWith(".yaml")).toList();
      assertThat(examples).isNotEmpty();
      for (Path example : examples) {
        assertThat(WorkloadParser.parseFile(example).windows()).isNotEmpty();
      }
    }
  }

  @Test
  void countsTheOutagesOfTheObjectStoreAsSpill() throws IOException {
    Workload outage = WorkloadParser.parseFile(WORKLOADS.resolve("peak-long-outage.yaml"));
    Workload zoneLoss = WorkloadParser.parseFile(WORKLOADS.resolve("peak-zone-loss.yaml"));

    assertThat(outage.getSpillBytes(/* rateFactor= */ 1)).isEqualTo(40 * 300_000_000L);
    assertThat(zoneLoss.getSpillBytes(/* rateFactor= */ 1)).isZero();
  }

  @Test
  void parsesTheExampleOfTheFormatDocument() throws IOException {
    String example = Files.readString(WORKLOADS.resolve("FORMAT.md")).split("```(yaml)?", -1)[1];
    Workload workload = WorkloadParser.parseText(example);

    StreamGroup group = workload.streamGroups().getFirst();
    assertThat(group.size().getMeanBytes()).isEqualTo(160);
    assertThat(group.ramp()).isEqualTo(Map.of(0L, 0.2, 10 * SECOND, 1.0));
    assertThat(group.readerSets().getFirst().startNanos()).isEqualTo(-10 * SECOND);
    assertThat(group.readerSets().getLast().lagNanos()).isEqualTo(30 * SECOND);
    Fault fault = workload.faults().get(1);
    assertThat(fault.action()).isEqualTo(Action.PACKET_LOSS);
    assertThat(fault.oneWay()).isTrue();
    assertThat(fault.peer()).isEqualTo(new Selector(null, null, Zone.B, null, 15 * SECOND));
  }

  @Test
  void parsesRelativeZonesPercentilesAndWalCapacity() throws IOException {
    Workload workload = WorkloadParser.parseFile(WORKLOADS.resolve("storage-kill.yaml"));

    assertThat(workload.faults().getLast().target())
        .isEqualTo(new Selector(Role.STORAGE, 0, null, 1, 45 * SECOND));
    assertThat(workload.windows().get(1).ackLatencyNanos())
        .containsEntry(new BigDecimal("99.99"), 50_000_000L);
    assertThat(workload.topology().getRoundTripNanos(Zone.B, Zone.A)).isEqualTo(700_000);
    assertThat(workload.getWalCapacityBytes(0.5)).isEqualTo(4_500_000_000L);
  }

  @Test
  void acceptsByteOrderMarkAndCrlf() {
    Workload workload =
        WorkloadParser.parseText("\uFEFFduration: 2s\r\n\r\nstreams:\r\n  - rate: 5\r\n");

    assertThat(workload.durationNanos()).isEqualTo(2 * SECOND);
    assertThat(workload.streamGroups().getFirst().ordersPerSecond()).isEqualTo(5);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          speed: 1                                   | speed: unknown key
          duration: 3s                               | Duplicate
          warmup: 10                                 | warmup: expected a time with a unit
          topology: {rtt: {a-d: 1ms}}                | topology.rtt.a-d: unknown key
          topology: {brokers: 1.5}                   | topology.brokers: expected an integer
          topology: {object_store_latency: [2s, 1s]} | min <= max
          expected: [{ack_latency: {q99: 1ms}}]      | expected a percentile
          expected: [{from: 9s, to: 3s}]             | from before to
          faults: [{at: 1s, action: melt, target: {}}]            | faults[0].action: expected one of
          faults: [{at: 1s, action: slow_disk, target: {}}]       | faults[0].delay: required key
          faults: [{at: 1s, action: kill, target: {}, loss: 1}]   | faults[0].loss: applies only to
          faults: [{at: 1s, action: cut, target: {zone: owner}}]  | expected a stream
          faults: [{at: 1s, action: cut, target: {stream: 1}}]    | an integer from 0 to 0
          faults: [{at: 1s, action: cut, target: {as_of: 2s}}]    | expected as_of between
          faults: [{at: 1s, action: kill, target: {role: matcher}}] | a stream with a matcher
          faults: [                                  | invalid YAML
          """)
  void namesTheCauseOfAnInvalidKey(String line, String expectedMessage) {
    assertThatThrownBy(
            () -> WorkloadParser.parseText("duration: 10s\nstreams: [{rate: 1}]\n" + line))
        .isInstanceOf(InvalidWorkloadException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          count: 2                     | streams[0].rate: required key
          rate: -1                     | a number that is 0 or more
          rate: 1, size: {31: 1}       | an integer from 32 to
          rate: 1, arrival: uniform    | one of poisson, constant
          rate: 1, producers: {d: 1}   | producers.d: unknown key
          rate: 1, burst: {interval: 1s, duration: 500ms, factor: 3} | factor * duration <= interval
          """)
  void namesTheCauseOfAnInvalidStreamGroup(String keys, String expectedMessage) {
    assertThatThrownBy(() -> WorkloadParser.parseText("duration: 1s\nstreams: [{" + keys + "}]"))
        .isInstanceOf(InvalidWorkloadException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void rejectsAnEmptyFile() {
    assertThatThrownBy(() -> WorkloadParser.parseText(""))
        .hasMessageContaining("top level: expected a map");
  }
}
