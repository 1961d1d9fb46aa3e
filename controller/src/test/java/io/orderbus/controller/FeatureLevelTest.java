package io.orderbus.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.Address;
import io.orderbus.protocol.ReleaseTooOldError;
import io.orderbus.protocol.SchemaVersions;
import io.orderbus.protocol.WireVersions;
import io.orderbus.protocol.health.AccessDigests;
import io.orderbus.protocol.health.ControllerReport;
import io.orderbus.protocol.health.NodeCondition;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.ControllerMessage;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.Connection;
import io.orderbus.transport.ConnectionHandler;
import io.orderbus.transport.IncarnationCheckingNetwork;
import io.orderbus.transport.Link;
import io.orderbus.transport.Network;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** This release meets the next one. */
class FeatureLevelTest {
  private static final int NEXT_LEVEL = SchemaVersions.CURRENT + 1;
  private static final String PEER_ID = "controller-b";
  private static final Address PEER_ADDRESS = new Address(PEER_ID, 7000);

  private final TestCluster cluster = new TestCluster(1);
  private final List<Throwable> fatalErrors = new ArrayList<>();

  @Test
  void refusesFinalizationWhileANodeIsTooOld() {
    cluster.setWireVersions("broker-a1", new WireVersions(SchemaVersions.CURRENT, NEXT_LEVEL));
    cluster.startNodes(1);
    FakeNode broker = cluster.getNode("broker-a1");
    cluster.runMillis(1000);

    Result result =
        cluster.executeCommand(broker, new Command.FinalizeUpgrade(broker.metadata.getVersion()));

    assertThat(result)
        .isInstanceOfSatisfying(
            Result.Failure.class,
            failure -> {
              assertThat(failure.code()).isEqualTo(ErrorCode.PRECONDITION_FAILED);
              assertThat(failure.message())
                  .contains(
                      "cannot rise to " + NEXT_LEVEL,
                      "controller-b has release",
                      "target-c has release",
                      "up to " + SchemaVersions.CURRENT)
                  .doesNotContain("broker-a1");
            });
    cluster.runMillis(1000);
    assertThat(cluster.getMetadata().getFeatureLevel()).isEqualTo(SchemaVersions.CURRENT);
  }

  @Test
  void stopsAControllerThatAPeerTellsOfANewerLevel() {
    long runId = 7;
    Network network =
        replaceController(
            ControllerMessage.CountRun.class, createPayload(new PeerMessage.RunIdentified(runId)));
    var link =
        new Link(
            cluster.getEventLoop(PEER_ID), network, new Address("controller-a", 7000), _ -> {});
    cluster.runMillis(1000);
    var report =
        new PeerMessage.Report(
            ControllerReport.createUnreachable(PEER_ID, PEER_ADDRESS),
            NodeCondition.create(PEER_ID, /* full= */ false, List.of(), AccessDigests.NONE),
            NEXT_LEVEL);

    link.send(new ControllerMessage.CountRun(runId));
    link.send(createPayload(report));

    verifyExit();
  }

  @Test
  void stopsANodeThatGetsANewerLevel() {
    var update =
        new MetadataUpdate(Long.MAX_VALUE, Long.MAX_VALUE, List.of(), List.of(), NEXT_LEVEL);
    replaceController(
        ControllerMessage.Heartbeat.class,
        ControllerMessage.MetadataChanged.of(update, SchemaVersions.CURRENT));

    cluster.startNode("broker-a1");

    verifyExit();
  }

  /**
   * Replaces {@link #PEER_ID} with a process that answers each {@code trigger} with {@code reply}.
   */
  private Network replaceController(Class<? extends Message> trigger, Message reply) {
    cluster.setFatalErrorHandler(fatalErrors::add);
    cluster.killProcess(PEER_ID);
    Network network = cluster.startProcess(PEER_ID, Role.CONTROLLER);
    Network checked =
        new IncarnationCheckingNetwork(
            network, cluster.getEventLoop(PEER_ID), Role.CONTROLLER, _ -> {});
    checked.listen(
        PEER_ADDRESS,
        new ConnectionHandler() {
          @Override
          public void handleOpen(Connection connection) {}

          @Override
          public void handleMessage(Connection connection, Message message) {
            if (trigger.isInstance(message)) {
              connection.send(reply);
            }
          }

          @Override
          public void handleClose(Connection connection, String reason, boolean timedOut) {}
        });
    return checked;
  }

  private static Message createPayload(PeerMessage message) {
    return new ControllerMessage.ControllerPayload(PeerMessage.CODEC.encode(message));
  }

  private void verifyExit() {
    cluster.waitUntil(() -> !fatalErrors.isEmpty());
    assertThat(fatalErrors.getFirst())
        .isInstanceOf(ReleaseTooOldError.class)
        .hasMessageStartingWith(
            "the cluster has feature level=%d, and this release supports levels up to %d",
            NEXT_LEVEL, SchemaVersions.CURRENT);
  }
}
