package io.orderbus.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.client.OrderbusException.Code;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.SuspendReason;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RequestTest extends SimulatedClientTestBase {
  @Test
  void retriesAcrossSilentAndCutOffBrokers() {
    appendRecords(openProducer(), 0, 3);
    runForMillis(5);
    brokers.get(0).dropsResponses = true;
    brokers.get(1).suspend(SuspendReason.UNAVAILABLE);
    CompletableFuture<Long> endOffset = client.getEndOffsetAsync(ScriptedStream.NAME);
    runForMillis(300);

    assertThat(endOffset).isCompletedWithValue(3L);
  }

  @Test
  void namesEachBrokersCauseAtTheDeadline() {
    brokers.get(0).dropsResponses = true;
    stopBroker(2);
    CompletableFuture<?> streams = client.getAdmin().listStreamsAsync();
    runForMillis(9990);
    assertThat(streams).isNotDone();
    runForMillis(20);
    assertThat(streams).isDone();

    OrderbusException error = awaitFailure(streams);
    assertThat(error.getCode()).isEqualTo(Code.UNAVAILABLE);
    assertThat(error)
        .hasMessageContainingAll(
            "DescribeCluster timed out",
            brokers.get(0).info.address() + ": request timed out",
            brokers.get(1).info.address() + ": no leader",
            "refused");
  }

  @Test
  void reportsUnknownStream() {
    OrderbusException error = awaitFailure(client.openProducerAsync("missing", "gateway"));

    assertThat(error.getCode()).isEqualTo(Code.STREAM_NOT_FOUND);
    assertThat(error).hasMessage("no stream missing");
  }

  @Test
  void retriesCreateStreamWithTheSameNonce() {
    List<Command> commands = new ArrayList<>();
    for (ScriptedBroker broker : brokers) {
      broker.adminHandler =
          command -> {
            if (command instanceof Command.DescribeCluster) {
              return new Result.ClusterDescribed(
                  "a", new MetadataUpdate(9, 9, List.of(), List.of()));
            }
            commands.add(command);
            return commands.size() < 3
                ? Result.Failure.createUnavailable("no leader")
                : new Result.StreamCreated(1);
          };
    }
    await(client.getAdmin().createStreamAsync("trades"));

    assertThat(commands).hasSize(3).containsOnly(commands.get(0));
  }

  @Test
  void describesClusterAndStreams() {
    List<Member> ensemble = List.of(new Member("t1", "a", 1, 1), new Member("t2", "b", 1, 1));
    List<Segment> chain = List.of(new Segment(Segment.createId(3, 0), 1, 0, ensemble));
    NodeInfo node = brokers.get(0).info;
    MetadataUpdate update =
        new MetadataUpdate(
            0,
            9,
            List.of(new NodeMetadata(node, NodeStatus.DRAINING, 1)),
            List.of(
                new StreamMetadata(1, "trades", 3, "broker-0", 1, chain, 20, 500, 9),
                new StreamMetadata(2, "orders", 0, "", 0, List.of(), 0, 0, 8)));
    brokers.get(0).adminHandler = command -> new Result.ClusterDescribed("c2", update);
    var trades =
        new StreamDescription(
            "trades",
            1,
            "broker-0",
            "",
            "",
            3,
            true,
            List.of("t1", "t2"),
            500,
            Optional.empty(),
            0,
            List.of(),
            false);
    var orders =
        new StreamDescription(
            "orders", 2, "", "", "", 0, false, List.of(), 0, Optional.empty(), 0, List.of(), false);
    var broker =
        new NodeDescription(
            "broker-0",
            NodeDescription.Role.BROKER,
            "a",
            node.address().toString(),
            NodeDescription.Status.DRAINING);

    assertThat(await(client.getAdmin().describeClusterAsync()))
        .isEqualTo(new ClusterDescription("c2", List.of(broker), List.of(orders, trades)));
    assertThat(await(client.getAdmin().describeStreamAsync("trades"))).isEqualTo(trades);
    assertThat(awaitFailure(client.getAdmin().describeStreamAsync("missing")).getCode())
        .isEqualTo(Code.STREAM_NOT_FOUND);
  }

  @Test
  void refusesToBlockTheEventLoop() {
    assertThatThrownBy(() -> client.getEndOffset(ScriptedStream.NAME))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("event loop");
  }

  @Test
  void refusesInvalidSettingsAndArguments() {
    assertThatThrownBy(() -> OrderbusClient.builder().build()).hasMessageContaining("bootstrap");
    assertThatThrownBy(() -> OrderbusClient.builder().bootstrap("127.0.0.1"))
        .hasMessageContaining("HOST:PORT");
    assertThatThrownBy(
            () ->
                OrderbusClient.builder()
                    .bootstrap("127.0.0.1:1")
                    .writeTimeout(Duration.ZERO)
                    .build())
        .hasMessageContaining("writeTimeout");
    assertThatThrownBy(() -> client.openProducerAsync("orders", "a b"))
        .hasMessageContaining("producer name");
    assertThatThrownBy(() -> client.openReaderAsync("orders", -1))
        .hasMessageContaining("fromOffset=-1");
  }
}
