package io.orderbus.simulation.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.Limits;
import io.orderbus.protocol.message.ClientCommands;
import io.orderbus.protocol.message.ClientMessage;
import io.orderbus.protocol.message.ClientMessage.Subscribe;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.ReaderCaller;
import io.orderbus.protocol.message.ReaderCommands;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.RightsCommands;
import io.orderbus.protocol.message.SessionStart;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.transport.Identity;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client of the wire protocol, which has none of the library's checks. */
final class ClientLimitsTest {
  private final Set<Integer> servedSubscriptionIds = new HashSet<>();
  private final Queue<Result> results = new ArrayDeque<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void boundsMemoryOfManySubscriptionsBehindTheCache(boolean readsObjects) {
    ClusterConfig config = LoadedCluster.FULL_SIZE_WAL.withCacheBytes(1);
    var loaded =
        new LoadedCluster(
            readsObjects ? config.withTuning(config.tuning().withoutTrimmedReads()) : config);
    long bulkOffset = loaded.stream.getKnownEndOffset();
    loaded.commitBulkData(2);
    loaded.waitForOffload();
    RawConnection connection = connectToOwner(loaded);
    int subscriptionCount = 600;

    for (int id = 0; id < subscriptionCount; id++) {
      connection.send(new Subscribe(id, 1, bulkOffset, /* creditBytes= */ 1));
    }

    loaded.cluster.waitUntil(
        "a delivery for each subscription",
        ofSeconds(60),
        () -> {
          assertThat(loaded.getOwner().getEventLoop().getAllocatedBytes()).isLessThan(48 << 20);
          return servedSubscriptionIds.size() == subscriptionCount;
        });
  }

  @Test
  void servesSubscriptionThatPrecedesItsStream() {
    var loaded = new LoadedCluster();
    RawConnection connection = connectToOwner(loaded);
    connection.send(new Subscribe(1, 2, 0, /* creditBytes= */ 0));
    connection.send(new ClientMessage.GrantCredit(1, 1));
    connection.send(new Subscribe(2, 2, 0, /* creditBytes= */ 1));
    connection.send(new ClientMessage.Unsubscribe(2));
    loaded.runFor(ofSeconds(1));

    loaded.addStream("trades");
    loaded.runFor(ofSeconds(1));

    assertThat(servedSubscriptionIds).containsExactly(1);
  }

  @Test
  void refusesCommandsPastTheirLimits() {
    var loaded = new LoadedCluster();
    RawConnection connection = connectToOwner(loaded);
    long version = loaded.cluster.getMetadata().getVersion();
    String longName = "n".repeat(Limits.MAX_NAME_LENGTH + 1);

    for (Command command :
        List.of(
            new Command.SetRetention(version, 1, Long.MAX_VALUE),
            new Command.OpenProducer(
                1, "gateway", 0, 1, Integer.MAX_VALUE, SessionStart.SINGLE_EPOCH),
            new Command.LookupStream("orders", longName, /* allowsStale= */ true),
            new Command.LookupStream("orders", "zone a", /* allowsStale= */ true),
            Command.DescribeCluster.ofStream(longName),
            new ClientCommands.ListQuotas(longName),
            new ClientCommands.ListClients(longName, "", ""),
            new ClientCommands.ListClients("broker", "", longName),
            new ClientCommands.DisconnectClient("broker", "gateway", "10.0.0.1\nforged line"),
            new RightsCommands.ConfirmRights(longName, 1),
            new ReaderCommands.DeleteReader(1, "reader", 1, new ReaderCaller(longName, false, "")),
            new Command.MoveStream(version, 1, longName),
            new Command.SetPreferredZone(version, 1, longName))) {
      connection.callCommand(command, results::add);
      loaded.cluster.waitUntil("a response", ofSeconds(5), () -> !results.isEmpty());

      assertThat(results.remove())
          .isInstanceOfSatisfying(
              Result.Failure.class,
              failure -> assertThat(failure.code()).isEqualTo(ErrorCode.INVALID_ARGUMENT));
    }
  }

  private RawConnection connectToOwner(LoadedCluster loaded) {
    SimulatedCluster cluster = loaded.cluster;
    var identity = new Identity(cluster.getClusterId(), Role.CLIENT, "raw");
    var connection = new RawConnection(cluster, loaded.getClient("a"), identity, loaded.getOwner());
    connection.setMessageHandler(
        message -> {
          if (message instanceof ClientMessage.Deliver deliver) {
            servedSubscriptionIds.add(deliver.subscriptionId());
          }
        });
    return connection;
  }
}
