package io.orderbus.protocol.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.orderbus.protocol.Address;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MetadataTest {
  private static final List<Member> ENSEMBLE = List.of(createMember("a"), createMember("b"));

  private final ClusterMetadata metadata = new ClusterMetadata();

  @Test
  void ignoresOutdatedUpdateAndUpdateAfterGap() {
    assertThat(metadata.apply(new MetadataUpdate(0, 2, List.of(), List.of(createStream(2)))))
        .isTrue();

    assertThat(metadata.apply(new MetadataUpdate(0, 1, List.of(), List.of(createStream(1)))))
        .isFalse();
    assertThat(metadata.apply(new MetadataUpdate(3, 4, List.of(), List.of(createStream(4)))))
        .isFalse();

    assertThat(metadata.getVersion()).isEqualTo(2);
    assertThat(metadata.findStream("orders")).contains(createStream(2));
  }

  @Test
  void createsUpdateOfLaterChangesOnly() {
    NodeMetadata broker = createBroker("a1", NodeStatus.UP);
    metadata.apply(new MetadataUpdate(0, 2, List.of(broker), List.of(createStream(2))));

    assertThat(metadata.createUpdate(1))
        .isEqualTo(new MetadataUpdate(1, 2, List.of(), List.of(createStream(2))));
  }

  @Test
  void servesZoneFromBrokerOfOwnerRankUnlessItIsDown() {
    List<NodeMetadata> brokers =
        Stream.of("a1", "a2", "b1", "b2", "c1", "c2")
            .map(id -> createBroker(id, id.equals("c2") ? NodeStatus.DOWN : NodeStatus.UP))
            .toList();
    metadata.apply(new MetadataUpdate(0, 1, brokers, List.of()));

    assertThat(Placement.getZones(metadata, Role.BROKER))
        .flatMap(
            zone ->
                Placement.findServingBroker(metadata, createStream(1), zone).stream()
                    .map(NodeInfo::nodeId)
                    .toList())
        .containsExactly("a2", "b2");
  }

  @Test
  void servesZoneFromSpareBrokerWhileBrokerOfOwnerRankIsDown() {
    List<NodeMetadata> brokers =
        Stream.of("a1", "a2", "b1", "b2", "c1", "c2", "c3")
            .map(id -> createBroker(id, id.equals("c2") ? NodeStatus.DOWN : NodeStatus.UP))
            .toList();
    metadata.apply(new MetadataUpdate(0, 1, brokers, List.of()));

    assertThat(Placement.findServingBroker(metadata, createStream(1), "c").map(NodeInfo::nodeId))
        .contains("c3");
  }

  @ParameterizedTest
  @CsvSource({
    "1, 0, false",
    "1, 9, true",
    "2, 0, true",
    "2, 1, false",
    "2, 2, false",
    "3, 0, false"
  })
  void marksSegmentObsoleteOnlyIfItCannotJoinChain(int epoch, int ordinal, boolean expected) {
    assertThat(createStream(1).isObsolete(Segment.createId(epoch, ordinal))).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "a a", "a b b", "a b c d"})
  void rejectsEnsembleWithoutTwoOrThreeDistinctZones(String zones) {
    List<Member> ensemble = Stream.of(zones.split(" ")).map(MetadataTest::createMember).toList();

    assertThatIllegalArgumentException().isThrownBy(() -> new Segment(1, 1, 0, ensemble));
  }

  /** Returns a stream that a2 owns in epoch 2, with the chain 1.0, 2.1. */
  private static StreamMetadata createStream(long version) {
    List<Segment> chain =
        List.of(
            new Segment(Segment.createId(1, 0), 1, 0, ENSEMBLE),
            new Segment(Segment.createId(2, 1), 10, 50, ENSEMBLE));
    return new StreamMetadata(1, "orders", 2, "a2", 1, chain, 0, 0, version);
  }

  private static NodeMetadata createBroker(String nodeId, NodeStatus status) {
    String zone = nodeId.substring(0, 1);
    return new NodeMetadata(
        new NodeInfo(nodeId, Role.BROKER, zone, new Address("127.0.0.1", 7000), 1, 0), status, 1);
  }

  private static Member createMember(String zone) {
    return new Member("target-" + zone, zone, 1, 1);
  }
}
