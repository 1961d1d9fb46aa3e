package io.orderbus.simulation.access;

import static io.orderbus.simulation.access.RightsCluster.ADMIN;
import static io.orderbus.simulation.access.RightsCluster.STREAM;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.Command.CheckControllerLost;
import io.orderbus.protocol.message.Command.DeclareControllerLost;
import io.orderbus.protocol.message.Command.DeleteStream;
import io.orderbus.protocol.message.Message.Request;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.scenario.RawConnection;
import io.orderbus.transport.Identity;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Commands of a former administrator at nodes that have missed the change of the rights. */
final class RevokedCommandTest {
  private final RightsCluster rights = RightsCluster.start(_ -> {});
  private final SimulatedCluster cluster = rights.cluster();

  @ParameterizedTest
  @ValueSource(strings = {"a", "b", "c"})
  void pausedControllerExecutesNoCommandOfAFormerAdministrator(String zone) {
    ServerHost broker =
        cluster.getServers(Role.BROKER).stream()
            .filter(server -> server.getZone().equals(zone))
            .findFirst()
            .orElseThrow();
    var identity = new Identity(cluster.getClusterId(), Role.CLIENT, "gateway");
    var connection = new RawConnection(cluster, rights.startClient("gateway"), identity, broker);
    List<ServerHost> pausedControllers = new ArrayList<>();
    cluster
        .getNetwork()
        .addObserver(
            (source, destination, message) -> {
              if (source.equals(broker.getName())
                  && message instanceof Request(_, DeleteStream _)) {
                ServerHost controller = cluster.getServer(destination);
                controller.getEventLoop().setPaused(true);
                pausedControllers.add(controller);
              }
            });
    int streamId = cluster.getMetadata().findStream(STREAM).orElseThrow().streamId();
    connection.send(
        new Request(1, new DeleteStream(cluster.getMetadata().getVersion(), streamId, false)));
    cluster.runFor(ofMillis(100));
    assertThat(rights.applyRights(ADMIN).unconfirmedNodeIds()).isEmpty();
    assertThat(pausedControllers).hasSize(1);
    verifyStreamExists();

    pausedControllers.getFirst().getEventLoop().setPaused(false);
    cluster.runFor(ofSeconds(5));

    verifyStreamExists();
  }

  @Test
  @ExpectedToFail(
      value = "A declaration needs no lease, since it must work without a quorum",
      withExceptions = AssertionError.class)
  void isolatedBrokerForwardsNoDeclarationOfAFormerAdministrator() {
    ServerHost broker = cluster.getServer("broker-c1");
    ClientHost host = cluster.startClient("c").restartWithName("gateway");
    cluster.getNetworkFaults().isolateHosts(each -> each.getZone().equals("c"));
    rights.applyRights(ADMIN);
    var identity = new Identity(cluster.getClusterId(), Role.CLIENT, "gateway");
    var connection = new RawConnection(cluster, host, identity, broker);
    List<Command> forwardedCommands = new ArrayList<>();
    cluster
        .getNetwork()
        .addObserver(
            (source, _, message) -> {
              if (source.equals(broker.getName())
                  && message instanceof Request(_, Command command)
                  && (command instanceof DeclareControllerLost
                      || command instanceof CheckControllerLost)) {
                forwardedCommands.add(command);
              }
            });

    connection.send(new Request(1, new DeclareControllerLost("controller-a", true)));
    cluster.runFor(ofSeconds(3));

    assertThat(forwardedCommands).isEmpty();
  }

  private void verifyStreamExists() {
    assertThat(cluster.getMetadata().findStream(STREAM).filter(stream -> !stream.isDeleting()))
        .isPresent();
  }
}
