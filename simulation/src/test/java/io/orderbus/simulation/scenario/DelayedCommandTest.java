package io.orderbus.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.Admin;
import io.orderbus.client.ClusterStatus;
import io.orderbus.client.OrderbusException.Code;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.metadata.NodeMode;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.CommandSender;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A command whose client has given up reaches the controllers after a later one was answered. */
final class DelayedCommandTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, ClusterConfig.DEFAULT);
  private final StreamHistory stream = cluster.createStream("orders");
  private final int streamId = cluster.getMetadata(stream).streamId();
  private final Operator operator = new Operator(cluster, "a");
  private final CommandSender sender =
      new CommandSender(cluster.startClient("a"), cluster.getServer("broker-a1"));
  private final long baseVersion = cluster.getMetadata().getVersion();

  @Test
  void refusesRetentionAfterConfirmedDefault() {
    operator.execute(admin -> admin.clearRetentionAsync("orders"));

    verifyRefused(new Command.SetRetention(baseVersion, streamId, 15_000));
    assertThat(cluster.getMetadata(stream).getRetention().maxAgeMillis()).isZero();
  }

  @Test
  void refusesMoveAfterUnpinWithoutPin() {
    operator.execute(admin -> admin.unpinStreamAsync("orders"));

    verifyRefused(new Command.MoveStream(baseVersion, streamId, "broker-b1"));
  }

  @Test
  void refusesPreferenceAndDeletionAfterConfirmedDefault() {
    operator.execute(admin -> admin.setPreferredZoneAsync("orders", ""));

    verifyRefused(new Command.SetPreferredZone(baseVersion, streamId, "b"));
    verifyRefused(new Command.DeleteStream(baseVersion, streamId, true));
  }

  @Test
  void refusesDrainAfterUndrainOfActiveNode() {
    operator.execute(admin -> admin.undrainNodeAsync("target-b1"));

    verifyRefused(new Command.SetNodeMode(baseVersion, "target-b1", NodeMode.DRAINED));
  }

  @Test
  void refusesCopyOfRefusedCommandOnceItsConditionHolds() {
    operator.verifyRefused(
        admin -> admin.declareTargetLostAsync("target-b1"), Code.PRECONDITION_FAILED, "is running");
    cluster.getServer("target-b1").kill();
    operator.waitForState("target-b1", ClusterStatus.State.DOWN);

    verifyRefused(new Command.SetNodeMode(baseVersion, "target-b1", NodeMode.LOST));
  }

  @Test
  void refusesCreationAfterDeletion() {
    operator.execute(admin -> admin.createStreamAsync("trades"));
    operator.execute(admin -> admin.deleteStreamAsync("trades"));

    verifyFailure(
        new Command.CreateStreamInOrder(baseVersion, new Command.CreateStream("trades", 1)),
        ErrorCode.STREAM_EXISTS);
    assertThat(cluster.getMetadata().findStream("trades")).isEmpty();
    operator.execute(admin -> admin.createStreamAsync("trades"));
  }

  @Test
  void dropsUnversionedCreationThatAPausedBrokerHeldUntilAfterDeletion() {
    // With this failure timeout, the broker's connections outlast the pause.
    var tolerant =
        new SimulatedCluster(
            1, ClusterConfig.DEFAULT, created -> created.setFailureTimeout(Duration.ofSeconds(5)));
    tolerant.createStream("orders");
    ServerHost broker = tolerant.getServer("broker-a1");
    var rawClient = new CommandSender(tolerant.startClient("a"), broker);
    Operator remoteOperator = new Operator(tolerant, "b");
    tolerant.runFor(Duration.ofMillis(100));
    broker.setPaused(true);
    var _ = rawClient.sendCommand(new Command.CreateStream("trades", 1));
    remoteOperator.execute(admin -> admin.createStreamAsync("trades"));
    remoteOperator.execute(admin -> admin.deleteStreamAsync("trades"));

    broker.setPaused(false);
    tolerant.runFor(Duration.ofSeconds(3));

    assertThat(tolerant.getMetadata().findStream("trades")).isEmpty();
  }

  /** The request is indistinguishable from one that the network has delayed. */
  @Test
  void refusesUnversionedCreationAfterDeletion() {
    operator.execute(admin -> admin.createStreamAsync("trades"));
    operator.execute(admin -> admin.deleteStreamAsync("trades"));

    verifyFailure(new Command.CreateStream("trades", 1), ErrorCode.STREAM_EXISTS);

    assertThat(cluster.getMetadata().findStream("trades")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void confirmsAppliedAndSupersededCommand(boolean changesNode) {
    List.of("target-a1", "target-b1").forEach(id -> cluster.getServer(id).getDisk().setHung(true));
    cluster.addServer(Role.BROKER, "c");
    Admin admin = cluster.startClient("b").getClient().getAdmin();
    cluster.runFor(Duration.ofMillis(300));
    CompletableFuture<Void> first =
        changesNode
            ? admin.drainNodeAsync("broker-c1")
            : admin.setRetentionAsync("orders", Duration.ofSeconds(1));
    cluster.runFor(Duration.ofSeconds(2));

    var _ = changesNode ? admin.undrainNodeAsync("broker-c1") : admin.clearRetentionAsync("orders");

    cluster.runFor(Duration.ofSeconds(3));
    assertThat(first).isNotDone();
    List.of("target-a1", "target-b1").forEach(id -> cluster.getServer(id).getDisk().setHung(false));
    cluster.waitForResult("the result", Duration.ofSeconds(3), first);
    assertThat(cluster.getMetadata().findNode("broker-c1").orElseThrow().mode())
        .isEqualTo(NodeMode.ACTIVE);
    assertThat(cluster.getMetadata(stream).getRetention().maxAgeMillis()).isZero();
  }

  /** The sender has no logic of its own. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void confirmsRetryOfAppliedCommandAfterLaterOne(boolean deletesStream) {
    var command = new Command.SetRetention(baseVersion, streamId, 15_000);
    cluster.runFor(Duration.ofMillis(100));
    assertThat(executeCommand(command)).isEqualTo(new Result.Done());
    operator.execute(
        admin ->
            deletesStream
                ? admin.deleteStreamAsync("orders")
                : admin.clearRetentionAsync("orders"));

    assertThat(executeCommand(command)).isEqualTo(new Result.Done());
    assertThat(cluster.getMetadata().getStreams())
        .allMatch(metadata -> metadata.getRetention().maxAgeMillis() == 0);
  }

  @Test
  void refusesCopyOfRefusedCommandOnceItsNodeHasRegistered() {
    var drain = new Command.SetNodeMode(baseVersion, "broker-c2", NodeMode.DRAINED);
    cluster.runFor(Duration.ofMillis(100));
    verifyFailure(drain, ErrorCode.NODE_NOT_FOUND);
    cluster.addServer(Role.BROKER, "c").start();
    cluster.runFor(Duration.ofSeconds(1));

    verifyFailure(drain, ErrorCode.NODE_NOT_FOUND);
    assertThat(cluster.getMetadata().findNode("broker-c2").orElseThrow().mode())
        .isEqualTo(NodeMode.ACTIVE);
  }

  private Result executeCommand(Command command) {
    return cluster.waitForResult(
        "the delayed command", Duration.ofSeconds(5), sender.sendCommand(command));
  }

  private void verifyRefused(Command command) {
    verifyFailure(command, ErrorCode.PRECONDITION_FAILED);
  }

  private void verifyFailure(Command command, ErrorCode expectedCode) {
    assertThat(executeCommand(command))
        .isInstanceOfSatisfying(
            Result.Failure.class, failure -> assertThat(failure.code()).isEqualTo(expectedCode));
  }
}
