package io.orderbus.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.controller.state.Change.ApplyCommandInOrder;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.Command.CreateStream;
import io.orderbus.protocol.message.Command.CreateStreamInOrder;
import io.orderbus.protocol.message.Command.OperatorCommand;
import io.orderbus.protocol.message.Command.PutMirror;
import io.orderbus.protocol.message.Command.RecordSnapshot;
import io.orderbus.protocol.message.Command.RecordSnapshotUpload;
import io.orderbus.protocol.message.Command.RemoveSnapshot;
import io.orderbus.protocol.message.Command.ReportPeerTerm;
import io.orderbus.protocol.message.Command.SetPreferredZone;
import io.orderbus.protocol.message.Command.StartHandover;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.protocol.metadata.ClusterTerm;
import io.orderbus.protocol.metadata.ClusterTerm.ClusterRole;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.Origin;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.Snapshot;
import io.orderbus.protocol.metadata.SnapshotUpload;
import io.orderbus.protocol.metadata.StreamAttribute.Retention;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The answers and settings of a primary with the zones a, b and c, across a change of its role. */
class RoleChangeTest {
  private static final long INCARNATION = 11;
  private static final long PEER_INCARNATION = 12;

  private final ClusterState state = new ClusterState();
  private CreateStreamInOrder creation;

  @BeforeEach
  void createNodesAndStream() {
    state.applyChange(new Change.Initialize(INCARNATION));
    for (String zone : List.of("a", "b", "c")) {
      for (Role role : List.of(Role.CONTROLLER, Role.BROKER)) {
        String nodeId = role + "-" + zone;
        state.applyChange(
            new Change.UpdateNode(
                new NodeInfo(nodeId, role, zone, new Address(nodeId, 1), 1, 0), NodeStatus.UP));
      }
    }
    creation = new CreateStreamInOrder(getVersion(), new CreateStream("orders", 7));
    applyCommand(creation);
  }

  @Test
  void confirmsRepeatedCreationAsAStandby() {
    var other = new CreateStreamInOrder(getVersion(), new CreateStream("quotes", 8));

    endHandover(ClusterRole.PRIMARY, 1);

    assertThat(state.findResult(creation)).contains(new Result.StreamCreated(1));
    assertThat(state.findResult(other)).contains(Failure.createStandbyRefusal());
  }

  @Test
  void ignoresDelayedCopyOfACreationThatItRefusedDuringACancelledHandover() {
    var refused = new CreateStreamInOrder(getVersion(), new CreateStream("quotes", 8));

    endHandover(ClusterRole.STANDBY, 2);

    assertThat(state.getMetadata().getTerm().isPrimary()).isTrue();
    assertThat(state.isEffective(new ApplyCommandInOrder(refused))).isFalse();
    applyCommand(new CreateStreamInOrder(getVersion(), new CreateStream("quotes", 9)));
  }

  @Test
  void confirmsRepeatedSnapshotChangesAsAStandby() {
    RecordSnapshot kept = storeSnapshot("matcher");
    RecordSnapshot deleted = storeSnapshot("auditor");
    var deletion = new RemoveSnapshot(getVersion(), 1, deleted.snapshot().getId(), true);
    applyCommand(deletion);

    endHandover(ClusterRole.PRIMARY, 1);

    assertThat(state.findResult(kept)).contains(new Result.Done());
    assertThat(state.findResult(deletion)).contains(new Result.Done());
    assertThat(state.findResult(new RemoveSnapshot(getVersion(), 1, kept.snapshot().getId(), true)))
        .contains(Failure.createStandbyRefusal());
  }

  /** The new primary has the first zone at the switchover, and then changes to the second. */
  @ParameterizedTest
  @CsvSource({
    "west-b, west-c, b",
    "west-b, '',     b",
    "'',     west-b, b",
    "c,      west-b, b",
    "west-b, a,      a",
    "c,      a,      a",
    "b,      '',     ''"
  })
  void keepsPreferredZoneUntilThePrimaryChangesOneThatItHas(
      String firstZone, String secondZone, String expectedZone) {
    applyCommand(new SetPreferredZone(getVersion(), 1, "b"));
    endHandover(ClusterRole.PRIMARY, 1);

    applyCommand(new PutMirror(0, 1, "orders", 1, /* settingsVersion= */ 100, 0, firstZone, 0));
    assertThat(getStream().getPreferredZone()).isEqualTo("b");
    applyCommand(new PutMirror(0, 1, "orders", 1, /* settingsVersion= */ 101, 0, secondZone, 0));

    assertThat(getStream().getPreferredZone()).isEqualTo(expectedZone);
  }

  /** A mark vouches for copies of pages, which can follow the cut. */
  @Test
  void failbackDropsTheRetentionMarks() {
    endHandover(ClusterRole.PRIMARY, 1);
    var mark = new Retention.Mark(new LogPosition(5, 3), /* clockMillis= */ 10);
    StreamMetadata marked =
        getStream().withAttribute(new Retention(1000, 20, List.of(mark)), getVersion());
    List<Origin> origins = List.of(new Origin("venue", new LogPosition(9, 6)));

    assertThat(
            MirrorTransitions.orderTruncation(state.getMetadata(), marked, origins, getVersion())
                .getRetention())
        .isEqualTo(new Retention(1000, 20, List.of()));
  }

  /** Offers term 1, and reports the peer's answer. */
  private void endHandover(ClusterRole peerRole, long peerNumber) {
    applyCommand(new StartHandover(0, PEER_INCARNATION, List.of()));
    ClusterTerm peerTerm =
        state
            .getMetadata()
            .getTerm()
            .withRole(peerNumber, peerRole, /* newVersion= */ 99)
            .withPeer(INCARNATION, List.of());
    applyCommand(new ReportPeerTerm(PEER_INCARNATION, peerTerm, List.of()));
  }

  private RecordSnapshot storeSnapshot(String producerName) {
    applyCommand(
        new RecordSnapshotUpload(
            getVersion(), 1, new SnapshotUpload(producerName, 0, 1, 1, 0, 1, 0)));
    SnapshotUpload upload = getStream().getSnapshots().uploads().getFirst();
    var commit = new RecordSnapshot(getVersion(), 1, new Snapshot(upload, "venue", 1, 0));
    applyCommand(commit);
    return commit;
  }

  private void applyCommand(OperatorCommand command) {
    assertThat(state.isEffective(new ApplyCommandInOrder(command))).as("%s", command).isTrue();
    state.applyChange(new ApplyCommandInOrder(command));
  }

  private StreamMetadata getStream() {
    return state.getMetadata().findStream(1).orElseThrow();
  }

  private long getVersion() {
    return state.getMetadata().getVersion();
  }
}
