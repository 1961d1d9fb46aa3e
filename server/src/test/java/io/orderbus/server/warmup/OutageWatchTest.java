package io.orderbus.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.Address;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutageWatchTest {
  @ParameterizedTest
  @CsvSource({
    "b, DOWN, true, true",
    "b, DRAINING, true, true",
    "b, UP, true, false",
    "a, DOWN, true, false",
    "b, DOWN, false, false"
  })
  void needsNodeOfZoneAOnlyIfStreamsLackAnotherZone(
      String zone, NodeStatus status, boolean hasStream, boolean expected) {
    var info = new NodeInfo("broker", Role.BROKER, zone, new Address("127.0.0.1", 7000), 1, 0);
    var stream = new StreamMetadata(1, "orders", 0, "", 0, List.of(), 0, 0, 1);
    ClusterMetadata metadata = new ClusterMetadata();
    metadata.apply(
        new MetadataUpdate(
            0,
            1,
            List.of(new NodeMetadata(info, status, 1)),
            hasStream ? List.of(stream) : List.of()));

    assertThat(OutageWatch.hasOutageOutside("a", metadata)).isEqualTo(expected);
  }

  @Test
  void needsTheTargetThatATakeoverWaitsFor() {
    var info = new NodeInfo("storage-a", Role.STORAGE, "a", new Address("127.0.0.1", 7000), 1, 1);
    var stream = new StreamMetadata(1, "orders", 2, "broker-b", 1, List.of(), 0, 0, 1);
    ClusterMetadata metadata = new ClusterMetadata();
    metadata.apply(
        new MetadataUpdate(
            0, 1, List.of(new NodeMetadata(info, NodeStatus.DOWN, 1)), List.of(stream)));

    assertThat(OutageWatch.hasOutageOutside("a", metadata)).isTrue();
  }
}
